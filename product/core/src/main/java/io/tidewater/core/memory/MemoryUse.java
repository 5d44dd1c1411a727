package io.tidewater.core.memory;

import java.util.Locale;

/** What a node spends its heap on. Each use has a {@link MemoryPool}, with a limit and a part of it that is sure. */
public enum MemoryUse {
    /** Packing starts at half, so the rest is needed only while packing is behind. */
    ROWS(1 / 2.0),
    PACKING(1),
    SMALL_PASSES(1 / 4.0),
    LARGE_PASSES(1 / 4.0),
    MAINTENANCE(1 / 4.0),
    /** The rounds of deletes and of commits that replace rows. */
    REMOVALS(0),
    /** Rows that passes have decoded, for all buckets together. */
    DECODING(1 / 16.0),
    /** The same, of passes that have long waited for their bucket. */
    HELD_UP(0),
    READ_AHEAD(0),
    /** Tables, schemas and streams. Their quotas are logged, so they do not follow a passing shortage. */
    STATE(1 / 4.0),
    STANDBY(0),
    REPLAYS(0),
    REQUESTS(1),
    ALLOWANCES(1 / 4.0),
    RELAYED(1 / 4.0),
    PEER_CALLS(1 / 4.0),
    /** What connections keep between calls. */
    BINDINGS(1 / 4.0),
    /** A reply is held with its encoding and a copy or two of that, so the limit is low. */
    REPLIES(1 / 4.0),
    SCANS(1 / 4.0),
    /** The hash tables of commits to tables with a primary key, and the keys that they are scanning. */
    KEYS(1 / 4.0),
    /** The caches of those tables' keys and delete files. They count as full from the node's first such table. */
    KEY_CACHES(0),
    /** The caches of metadata and of new files. They count as full from the start. */
    CACHES(0),
    METADATA_WORK(1 / 4.0);

    private final double sureShare;

    MemoryUse(double sureShare) {
        this.sureShare = sureShare;
    }

    /** The heap, and the settings that the limits follow from, in bytes. */
    public record Sizes(long heap, long rows, long requests, long metadata) {
        /** Enough for the uses whose limits follow from this process's heap alone. */
        public static Sizes ofTheHeap() {
            return new Sizes(Runtime.getRuntime().maxMemory(), 0, 0, 0);
        }
    }

    public long mostBytes(Sizes sizes) {
        return switch (this) {
            case ROWS, REPLAYS, DECODING -> sizes.rows();
            case STANDBY -> sizes.rows() / 2;
            case SMALL_PASSES -> sizes.rows() / 8 * 3;
            case HELD_UP -> sizes.rows() / 3;
            case LARGE_PASSES, MAINTENANCE, REMOVALS -> sizes.rows() / 4;
            // The standby of a dead node holds twice this, and each snapshot is a copy.
            case STATE -> Math.max(16 << 20, sizes.rows() / 4);
            case PACKING -> sizes.rows() / 8;
            case READ_AHEAD -> sizes.rows() / 16;
            case REQUESTS, ALLOWANCES, RELAYED -> sizes.requests();
            case CACHES -> 2 * sizes.metadata();
            case KEY_CACHES -> sizes.metadata();
            case SCANS -> sizes.heap() / 4;
            case PEER_CALLS -> Math.min(256 << 20, sizes.heap() / 4);
            case BINDINGS, KEYS -> sizes.heap() / 8;
            case METADATA_WORK -> sizes.heap() / 16;
            case REPLIES -> Math.min(256 << 20, sizes.heap() / 24);
        };
    }

    long sureBytes(Sizes sizes) {
        return (long) (sureShare * (double) mostBytes(sizes));
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
