package io.tidewater.simulator.check;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.port.PackCache;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyBlocks;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.store.ObjectStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A copy of every upload that was ever stored, from which the checks read rows without letting time pass. */
final class Archive implements PackCache {
    private final Map<String, byte[]> uploads = new HashMap<>();
    private final Map<String, Metadata> versions = new HashMap<>();
    private final GenerationReader reader;

    /** The reader turns to the {@code store} only for a pack that is damaged, which fails the run. */
    Archive(ObjectStore store) {
        this.reader = new GenerationReader(store, this, new ToyBlocks(), Runnable::run);
    }

    void keep(StoreRequest upload) {
        byte[] earlier = uploads.put(upload.key(), upload.bytes());
        if (earlier != null && !Arrays.equals(earlier, upload.bytes())) {
            throw Promise.AcknowledgedRowsAppearOnce.broken(upload + " reuses the name of another object");
        }
    }

    /** A command's requests pass no observer. */
    void keepUploadsAmong(Map<String, byte[]> stored) {
        stored.forEach((key, bytes) -> {
            if (key.startsWith(Keys.UPLOADS)) {
                uploads.putIfAbsent(key, bytes);
            }
        });
    }

    Metadata version(String key) {
        return versions.computeIfAbsent(key, _ -> Metadata.decode(bytesOf(key)));
    }

    List<DataFile> filesOf(StagedBatch staged) {
        return FileList.decode(staged.listKey(), bytesOf(staged.listKey()));
    }

    /** Those that it has removed too. */
    long[] idsIn(Metadata version) {
        return version.withRemoved(idsIn(version.files()));
    }

    long[] idsIn(List<String> dataFiles) {
        return dataFiles.stream()
                .flatMapToLong(key -> Arrays.stream(ToyLake.idsIn(bytesOf(key))))
                .toArray();
    }

    long[] idsIn(TableDefinition table, Generation generation) {
        generation.packed().forEach(range -> bytesOf(range.key()));
        return Rows.idsOf(reader.read(table, generation).resultNow());
    }

    private byte[] bytesOf(String key) {
        byte[] bytes = uploads.get(key);
        if (bytes == null) {
            throw Promise.AcknowledgedRowsAppearOnce.broken(key + " was committed without being stored");
        }
        return bytes;
    }

    @Override
    public Optional<byte[]> read(String key, long offset, int length) {
        return Optional.of(Arrays.copyOfRange(bytesOf(key), (int) offset, (int) offset + length));
    }

    @Override
    public void put(String key, byte[] pack) {}

    @Override
    public boolean holds(String key) {
        return true;
    }

    @Override
    public List<String> keys() {
        return List.of();
    }

    @Override
    public boolean wantsSpare(String key, long sizeBytes) {
        return false;
    }

    @Override
    public boolean putSpare(String key, List<byte[]> pieces) {
        return false;
    }

    @Override
    public void evict(String key) {}
}
