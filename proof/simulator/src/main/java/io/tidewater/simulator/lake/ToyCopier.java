package io.tidewater.simulator.lake;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.BaseCopier;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Copies the versions of a {@link ToyLake}. */
public final class ToyCopier implements BaseCopier {
    @Override
    public CompletableFuture<Outline> outline(String metadataKey, Origin origin) {
        return origin.fetch(metadataKey).thenApply(Metadata::decode).thenApply(version -> {
            var generations = new TreeMap<Integer, Long>();
            version.added().forEach(added -> generations.put(added.tablet(), added.to()));
            return new Outline(
                    new BaseTable(metadataKey, null, 1L, false),
                    version.sequence(),
                    Optional.empty(),
                    generations,
                    List.of(),
                    List.of(),
                    filesOf(version));
        });
    }

    /** A toy version does not count its rows. */
    private static List<File> filesOf(Metadata version) {
        return version.files().stream().map(key -> new File(key, 0, 0)).toList();
    }

    @Override
    public CompletableFuture<BaseTable> relocate(BaseTable base, Origin origin, TableDefinition table, Target target) {
        return origin.fetch(base.metadataKey()).thenApply(Metadata::decode).thenCompose(old -> {
            return Futures.all(filesOf(old).stream().map(target::copy).toList()).thenCompose(copied -> {
                List<Integer> kept = IntStream.range(0, copied.size())
                        .filter(copied::get)
                        .boxed()
                        .toList();
                byte[] version = new Metadata(
                                table.id(),
                                old.schemaId(),
                                kept.stream()
                                        .map(old.files()::get)
                                        .map(target::keyFor)
                                        .toList(),
                                old.added(),
                                old.sequence(),
                                kept.stream().map(old.stamps()::get).toList(),
                                old.removed(),
                                List.of(),
                                old.position(),
                                old.keys())
                        .encode();
                String key = target.keyFor(base.metadataKey())
                        .replace(
                                ToyLake.METADATA_SUFFIX,
                                "-" + Integer.toHexString(Arrays.hashCode(version)) + ToyLake.METADATA_SUFFIX);
                return target.store(key, version)
                        .thenApply(_ ->
                                new BaseTable(key, null, base.snapshotId(), base.wantsMaintenance(), base.timeline()));
            });
        });
    }

    @Override
    public void check(String key, byte[] bytes) {
        // The simulated store damages nothing.
    }

    @Override
    public BitSet standingIn(File data, byte[] deleteFile) {
        throw new UnsupportedOperationException("a toy table has no delete files");
    }

    @Override
    public boolean isVersion(String key) {
        return key.endsWith(ToyLake.METADATA_SUFFIX);
    }
}
