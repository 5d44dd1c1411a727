package io.tidewater.core.pool;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides when a node's writers must wait, so that memory is bounded by settings whatever the store or the pool do. */
final class Backlog {
    /** Past half the budget, a tablet that holds this fraction of it waits, and leaves the rest to the others. */
    private static final int GREEDY_DIVISOR = 16;

    /** Shards have this fraction of the memory, on top if need be, whatever another bucket's are stuck with. */
    private static final int RESERVE_DIVISOR = 4;

    private final Settings settings;
    private final ObjectStore store;
    private final Duration logStall;
    private final List<Lease> leases = new ArrayList<>();

    /** Of the tables that have several tablets. */
    private final Map<TableName, Long> unmergedByTable = new HashMap<>();

    private long memoryBytes;
    private long unmergedBytes;

    Backlog(Settings settings, ObjectStore store) {
        this.settings = settings;
        this.store = store;
        this.logStall = new Timing(settings.failureTimeout()).logStall();
    }

    RowMemory leaseTo(ShardId shard) {
        var lease = new Lease(Keys.logOf(shard));
        leases.add(lease);
        return lease;
    }

    /** The logged rows of the shards whose bucket answers. */
    long packableBytes() {
        List<Duration> silences = store.silences();
        return leases.stream()
                .filter(lease -> !lease.isStranded(silences))
                .mapToLong(lease -> lease.logged)
                .sum();
    }

    private final class Lease implements RowMemory {
        private final String log;
        private final int bucket;
        private final Map<TabletRef, Long> unmergedByTablet = new HashMap<>();
        private long waiting;
        private long queued;
        private long logged;
        private long unmerged;
        private boolean closed;

        Lease(String log) {
            this.log = log;
            this.bucket = store.buckets().numberOf(log).orElseThrow();
        }

        @Override
        public void queued(long bytes) {
            if (!closed) {
                memoryBytes += bytes - queued;
                queued = bytes;
            }
        }

        @Override
        public void stored(long nowUnmerged, long nowLogged) {
            if (!closed) {
                unmergedBytes += nowUnmerged - unmerged;
                memoryBytes += nowLogged - logged;
                unmerged = nowUnmerged;
                logged = nowLogged;
            }
        }

        @Override
        public void storedIn(TabletRef tablet, long bytes) {
            if (!closed) {
                Long before = bytes == 0 ? unmergedByTablet.remove(tablet) : unmergedByTablet.put(tablet, bytes);
                unmergedByTable.merge(tablet.table(), before == null ? bytes : bytes - before, Long::sum);
                unmergedByTable.remove(tablet.table(), 0L);
            }
        }

        @Override
        public void countWaiting(long moreBytes) {
            waiting += moreBytes;
            memoryBytes += moreBytes;
        }

        @Override
        public void close() {
            queued(0);
            stored(0, 0);
            List.copyOf(unmergedByTablet.keySet()).forEach(tablet -> storedIn(tablet, 0));
            closed = true;
            leases.remove(this);
        }

        @Override
        public boolean isShort() {
            return memoryBytes > settings.memoryBytes() / 2;
        }

        @Override
        public @Nullable String lackOfMemory() {
            if (!isShort()) {
                return null;
            }
            List<Duration> silences = store.silences();
            if (isStranded(silences)) {
                return "this node holds " + memoryBytes + " bytes of rows, and the bucket of " + log
                        + " does not answer";
            }
            long stranded = leases.stream()
                    .filter(each -> each.isStranded(silences))
                    .mapToLong(Lease::heldBytes)
                    .sum();
            long othersHold = Math.max(stranded, mostHeldInAnotherBucket());
            long budget = settings.memoryBytes();
            return memoryBytes - Math.max(0, othersHold - (budget - budget / RESERVE_DIVISOR)) > budget
                    ? "this node holds " + memoryBytes
                            + " bytes of rows that the store has not taken or that are not packed yet"
                    : null;
        }

        @Override
        public long mostLoggedByATablet() {
            return isShort() ? settings.memoryBytes() / GREEDY_DIVISOR : Long.MAX_VALUE;
        }

        /** Past half the budget, a table waits if it cannot be merged, or holds more than is left for all the others. */
        @Override
        public @Nullable String excessBacklog(TableName table, long tabletBytes, boolean cannotMerge) {
            // A tablet that has merged all its rows goes on. That adds one round of batches at most.
            if (unmergedBytes <= settings.backlogBytes() / 2 || tabletBytes == 0) {
                return null;
            }
            long own = Math.max(tabletBytes, unmergedByTable.getOrDefault(table, 0L));
            return cannotMerge || own > settings.backlogBytes() - unmergedBytes
                    ? "this node has " + unmergedBytes + " bytes unmerged, of which " + table + " has " + own
                    : null;
        }

        /** A bucket that answers may still take its packs more slowly than its rows come. */
        private long mostHeldInAnotherBucket() {
            long[] held = new long[store.buckets().first()];
            for (Lease each : leases) {
                held[each.bucket] += each.heldBytes();
            }
            held[bucket] = 0;
            return Arrays.stream(held).max().orElseThrow();
        }

        /** A shard's log and packs are in one bucket, and its rows cannot leave memory while that is silent. */
        private boolean isStranded(List<Duration> silences) {
            return silences.get(bucket).compareTo(logStall) > 0;
        }

        private long heldBytes() {
            return waiting + queued + logged;
        }
    }
}
