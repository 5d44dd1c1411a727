package io.tidewater.core.runtime;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts since the node started. Thread-safe. */
public final class Counters {
    /** What is counted. */
    public enum Count {
        APPENDS("Batches acknowledged, repeats included"),
        ROWS("Rows stored in the log"),
        APPENDS_DELAYED("Batches that had to wait for room in the node"),
        APPENDS_REFUSED("Batches answered with busy, because no room came free"),
        LARGE_BATCHES("Batches stored as packs of their own, beside the log"),
        LOG_OBJECTS("Log objects written"),
        LOG_OBJECTS_ON_FULL_LINK("Log objects compressed harder, because the link to the store was full"),
        LOG_MOVES("Logs moved to another bucket"),
        SEALS("Seal calls"),
        TRIGGERS("Triggers, repeats included"),
        PASSES_QUEUED("Passes put on the queue"),
        PASSES("Passes whose merge committed"),
        PASSES_COPIED("Passes that left values uncompressed, because checkpoints queued for the cores"),
        PASSES_FAILED("Passes that failed and will be tried again"),
        MERGED_ROWS("Rows added to base tables"),
        EXPIRED_ROWS("Rows removed from base tables by their retention"),
        PUBLISHES("Versions of base tables published"),
        REWRITES("Rounds of base-table maintenance committed"),
        PACKS("Packs written"),
        PACKS_MIRRORED("Other nodes' packs copied into the cache, in case their shards must be taken"),
        SNAPSHOTS("Snapshots written"),
        DELETED_OBJECTS("Objects deleted"),
        DELETED_ORPHANS("Uploads deleted because they were never committed"),
        TAKEOVERS("Shards that this node began to serve"),
        HANDOVERS("Shards handed to another node"),
        SHEDS("Shards handed over because this node was much slower than the others"),
        SPLITS("Shards split"),
        CLAIMS_LOST("Shards taken from this node");

        private final String help;

        Count(String help) {
            this.help = help;
        }

        public String help() {
            return help;
        }
    }

    private final UsageMeter usage = new UsageMeter();
    private final AtomicLongArray counts = new AtomicLongArray(Count.values().length);
    private final AtomicLongArray phaseNanos = new AtomicLongArray(TakeoverPhase.values().length);

    public UsageMeter usage() {
        return usage;
    }

    public void increment(Count count) {
        add(count, 1);
    }

    @SuppressWarnings("EnumOrdinal")
    public void add(Count count, long amount) {
        counts.addAndGet(count.ordinal(), amount);
    }

    @SuppressWarnings("EnumOrdinal")
    public long get(Count count) {
        return counts.get(count.ordinal());
    }

    @SuppressWarnings("EnumOrdinal")
    public void add(TakeoverPhase phase, Duration took) {
        phaseNanos.addAndGet(phase.ordinal(), took.toNanos());
    }

    /** The time that all takeovers have spent in the phase, whether or not they won. */
    @SuppressWarnings("EnumOrdinal")
    public Duration timeIn(TakeoverPhase phase) {
        return Duration.ofNanos(phaseNanos.get(phase.ordinal()));
    }
}
