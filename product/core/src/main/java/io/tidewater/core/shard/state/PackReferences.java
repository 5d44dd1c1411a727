package io.tidewater.core.shard.state;

import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.snapshot.Snapshot.Pack;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a shard's unmerged rows occupy: memory and packs. A pack that holds no more of them becomes garbage. */
public final class PackReferences {
    private static final class Use {
        final Pack pack;
        long liveBytes;

        Use(Pack pack) {
            this.pack = pack;
        }
    }

    private final String ownUploads;
    private final Garbage garbage;
    private final Map<String, Use> packs = new LinkedHashMap<>();
    private final Slabs slabs;
    private long unmergedBytes;
    private long loggedBytes;

    PackReferences(ShardId shard, Garbage garbage, SlabPool pool) {
        this.slabs = new Slabs(pool);
        this.ownUploads = Keys.uploadsOf(shard);
        this.garbage = garbage;
    }

    public long unmergedBytes() {
        return unmergedBytes;
    }

    public long loggedBytes() {
        return loggedBytes;
    }

    /** The packs in use, in the order in which they were written. */
    public List<Pack> packs() {
        return packs.values().stream().map(use -> use.pack).toList();
    }

    public long liveBytesIn(Pack pack) {
        return useOf(pack.key()).liveBytes;
    }

    Garbage garbage() {
        return garbage;
    }

    /** A pack inherited in a split is shared with other shards, and is not this one's to discard. */
    boolean owns(Pack pack) {
        return pack.key().startsWith(ownUploads);
    }

    void add(Pack pack) {
        packs.put(pack.key(), new Use(pack));
    }

    /** Gives the range back with the pack's one copy of its key. */
    PackRange use(PackRange range) {
        Use use = useOf(range.key());
        use.liveBytes += range.length();
        return new PackRange(use.pack.key(), range.offset(), range.length());
    }

    void release(PackRange range) {
        Use use = useOf(range.key());
        use.liveBytes -= range.length();
        dropIfUnused(use.pack);
    }

    void dropIfUnused(Pack pack) {
        if (liveBytesIn(pack) == 0) {
            packs.remove(pack.key());
            if (owns(pack)) {
                garbage.addPack(pack.key());
            }
        }
    }

    void account(long moreUnmergedBytes, long moreLoggedBytes) {
        unmergedBytes += moreUnmergedBytes;
        loggedBytes += moreLoggedBytes;
        if (loggedBytes == 0) {
            slabs.release();
        }
    }

    /** Finds room for a batch, and adds it to a generation's. */
    void keep(ByteBuffer batch, LoggedBatches batches, long position, int schemaId, int rows) {
        slabs.keep(batch, loggedBytes, batches, position, schemaId, rows);
    }

    private Use useOf(String key) {
        return Objects.requireNonNull(packs.get(key), key);
    }
}
