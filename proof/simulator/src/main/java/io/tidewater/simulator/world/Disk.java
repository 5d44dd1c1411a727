package io.tidewater.simulator.world;

import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.port.PackCache;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A node's disk. It outlives the process, and may come back empty, from an old backup, or with torn files. */
public final class Disk implements PackCache {
    private final World world;
    private Map<String, byte[]> packs = new HashMap<>();
    private Map<String, byte[]> backup = new HashMap<>();
    private double tearRate;
    private int misses;

    public Disk(World world) {
        this.world = world;
    }

    public void wipe() {
        packs.clear();
    }

    /** Swaps the contents for those at the time of the previous swap. */
    public void restoreBackup() {
        Map<String, byte[]> current = packs;
        packs = backup;
        backup = current;
    }

    /** What a real node reports as its cache's misses. */
    public int misses() {
        return misses;
    }

    public void setTearRate(double rate) {
        tearRate = rate;
    }

    @Override
    public void put(String key, byte[] pack) {
        byte[] written = pack;
        if (world.dice().chance(tearRate)) {
            world.coverage().count("torn cache file");
            written = pack.clone();
            Arrays.fill(written, world.dice().between(0, pack.length), pack.length, (byte) 0);
        }
        packs.put(key, written);
    }

    @Override
    public boolean holds(String key) {
        return packs.containsKey(key);
    }

    @Override
    public List<String> keys() {
        return List.copyOf(packs.keySet());
    }

    @Override
    public boolean wantsSpare(String key, long sizeBytes) {
        return !holds(key);
    }

    @Override
    public boolean putSpare(String key, List<byte[]> pieces) {
        world.coverage().count("mirrored pack");
        var pack = new ByteArrayOutputStream();
        pieces.forEach(pack::writeBytes);
        put(key, pack.toByteArray());
        return true;
    }

    @Override
    public Optional<byte[]> read(String key, long offset, int length) {
        misses += holds(key) ? 0 : 1;
        return Optional.ofNullable(packs.get(key))
                .map(pack -> Arrays.copyOfRange(pack, (int) offset, (int) offset + length));
    }

    /** One range in eight is taken to be only on the disk. */
    @Override
    public boolean readFromMemory(PackRange range, byte[] target, int at) {
        byte[] pack = packs.get(range.key());
        if (pack == null || range.length() % 8 == 0) {
            return false;
        }
        System.arraycopy(pack, (int) range.offset(), target, at, range.length());
        return true;
    }

    @Override
    public void evict(String key) {
        packs.remove(key);
    }
}
