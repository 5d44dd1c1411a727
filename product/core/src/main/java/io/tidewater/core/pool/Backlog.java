package io.tidewater.core.pool;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.runtime.Turn;
import io.tidewater.core.workers.WorkerPool;
import io.tidewater.store.Due;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node's writers must wait, and who goes next, so that memory is bounded by settings whatever the store or
 * the pool do. The more a table has lately been let in, the more memory it must leave free. So the greedy ones level out
 * at equal shares, and the others still find room while packing pauses (journal/decisions/shard/the-node-pulls.md).
 */
final class Backlog {
    /** Past half the budget, a tablet that holds this fraction of it waits, and leaves the rest to the others. */
    private static final int GREEDY_DIVISOR = 16;

    /**
     * Past this fraction of the budget, the shard with the most logged rows packs them. A standby holds those rows too, and a heap
     * that is fuller keeps the collector marking all the time (journal/decisions/shard/packing-in-turns.md).
     */
    private static final int EARLY_PACKING_DIVISOR = 4;

    /** Shards have this fraction of the memory, on top if need be, whatever another bucket's are stuck with. */
    private static final int RESERVE_DIVISOR = 4;

    /** What the greediest table leaves free. Packing starts at half, so it is under way before anybody waits. */
    private static final double MOST_LEFT_FREE = 3 / 8.0;

    /** So a flood pauses when checkpoints begin, and leaves them the cores, but goes on if they never end. */
    private static final double MOST_LEFT_FREE_FOR_CHECKPOINTS = 1 / 2.0;

    /** A table with a backlog has this much once it has lately had a third of what the greediest has. */
    private static final double GREED_OF_A_FLOOD = 2 / 3.0;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    /** A round of packs frees so much at once that nobody waits for a while, though the flood is still there. */
    private static final Duration FLOOD_LINGERS = Duration.ofSeconds(10);

    /** Lines come and go with every pack. */
    private static final Duration MAJORITY_LINGERS = Duration.ofSeconds(2);

    /** Rows on their way fill the sockets ahead of quiet tables' appends, so freed memory is granted a part at a time. */
    private static final double WEIGHT_OF_COMING = 4;

    /** Or rows that are stuck on their way would keep quiet tables out too. */
    private static final double MOST_FOR_COMING = 1 / 4.0;

    private record Ranked(RowMemory.Line line, double greed) {}

    private final Scheduler loop;
    private final Supplier<WorkerPool> workers;
    private final CatchUp catchUp;
    private final RecentUsage recentUsage;
    private final FloodWindow window = new FloodWindow();
    private final Set<RowMemory.Line> lines = new LinkedHashSet<>();
    private final Settings settings;
    private final MemoryPool memory;
    private final ObjectStore store;
    private final Duration logStall;
    private final List<Lease> leases = new ArrayList<>();

    private final Map<Integer, Lease> forFiles = new HashMap<>();
    /** Of the tables that have several tablets. */
    private final Map<TableName, Long> unmergedByTable = new HashMap<>();

    private long comingBytes;
    private long queuedBytes;
    private long promisedBytes;
    private long unmergedBytes;
    private long floodedUntilNanos;
    private long mostWaitUntilNanos;
    private long unrivalledNanos;
    private boolean floodPauses;

    /** Worked out at most once a tick, and only for a flood that would be held back, since that walks every table. */
    private @Nullable Boolean floodIsConfined;

    private boolean behind;
    private boolean lookDue;
    private volatile boolean wanted;

    Backlog(
            Settings settings,
            MemoryPool memory,
            ObjectStore store,
            Scheduler loop,
            Supplier<WorkerPool> workers,
            CatchUp catchUp) {
        this.catchUp = catchUp;
        this.workers = workers;
        this.loop = loop;
        this.floodedUntilNanos = loop.nanoTime();
        this.mostWaitUntilNanos = loop.nanoTime();
        this.unrivalledNanos = loop.nanoTime();
        this.recentUsage = new RecentUsage(memory.mostBytes() / 16);
        this.settings = settings;
        this.memory = memory;
        this.store = store;
        this.logStall = new Timing(settings.failureTimeout()).logStall();
    }

    RowMemory leaseTo(ShardId shard) {
        String log = Keys.logOf(shard);
        var lease = new Lease(log, store.buckets().numberOf(log).orElseThrow());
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

    /** Whether most tables wait for packs and passes, or soon will. Any thread may ask. */
    boolean isMemoryWanted() {
        return wanted;
    }

    private boolean isShort() {
        return memory.heldBytes() > memory.limitBytes() / 2;
    }

    private boolean isNearlyFull() {
        return memory.heldBytes() > memory.limitBytes() / 4 * 3;
    }

    void tick(boolean queueing, boolean isBehind) {
        behind = isBehind || catchUp.isOn();
        // What writers had waiting during a takeover is no flood.
        window.tick(queueing && !catchUp.isOn());
        floodIsConfined = null;
    }

    /** If most tables are busy, holding them back would spare few and slow the rest. */
    private boolean isFloodConfined() {
        if (floodIsConfined == null) {
            floodIsConfined = recentUsage.areFewBusy();
        }
        return floodIsConfined;
    }

    private boolean isOfFlood(RowMemory.Writer writer) {
        return greedOf(writer, Turn.BYTES) > GREED_OF_A_FLOOD;
    }

    boolean isFlooded() {
        return loop.nanoTime() - floodedUntilNanos < 0;
    }

    private double greedOf(RowMemory.Writer writer, long waitingBytes) {
        return recentUsage.greedOf(writer, (double) waitingBytes / Turn.BYTES);
    }

    private void lookSoon() {
        if (!lines.isEmpty()) {
            floodedUntilNanos = loop.nanoTime() + FLOOD_LINGERS.toNanos();
            if (recentUsage.areMost(lines.size())) {
                mostWaitUntilNanos = loop.nanoTime() + MAJORITY_LINGERS.toNanos();
            }
        }
        wanted = isNearlyFull() || loop.nanoTime() - mostWaitUntilNanos < 0;
        // While workers have a queue they have packs to make, so the pause leaves no core idle. What writers had
        // waiting
        // during a takeover is no flood, and does not pause.
        boolean rivalled = isFlooded()
                && !catchUp.isOn()
                && !wanted
                && workers.get().hasCheckpoints()
                && workers.get().isBehind();
        unrivalledNanos = rivalled ? unrivalledNanos : loop.nanoTime();
        floodPauses = rivalled && loop.nanoTime() - unrivalledNanos < Due.UNHURRIED.toNanos();
        if (!lookDue && !lines.isEmpty()) {
            lookDue = true;
            loop.schedule(BETWEEN_LOOKS, this::giveTurns);
        }
    }

    private void giveTurns() {
        lookDue = false;
        List<Ranked> moving = lines.stream()
                .map(line -> new Ranked(line, greedOf(line.writer(), line.waitingBytes())))
                .sorted(Comparator.comparingDouble(Ranked::greed))
                .collect(Collectors.toCollection(ArrayList::new));
        while (!moving.isEmpty()) {
            moving.removeIf(next -> !next.line().takeTurn());
        }
        lines.removeIf(RowMemory.Line::isEmpty);
        lookSoon();
    }

    private final class Lease implements RowMemory {
        private final String log;
        private int bucket;
        private final Map<TabletRef, Long> unmergedByTablet = new HashMap<>();
        private long waiting;
        private long queued;
        private long logged;
        private long unmerged;
        private boolean closed;

        // As of the last survey.
        private boolean stranded;
        private long othersHold;
        private long surveyDueNanos = loop.nanoTime();

        Lease(String log, int bucket) {
            this.log = log;
            this.bucket = bucket;
        }

        @Override
        public void liesIn(int number) {
            bucket = number;
        }

        @Override
        public RowMemory boundFor(int number) {
            return forFiles.computeIfAbsent(number, _ -> {
                var lease = new Lease("the table's files", number);
                leases.add(lease);
                return lease;
            });
        }

        @Override
        public void queued(long bytes) {
            if (!closed) {
                memory.add(bytes - queued);
                queuedBytes += bytes - queued;
                queued = bytes;
            }
        }

        @Override
        public void stored(long nowUnmerged, long nowLogged) {
            if (!closed) {
                unmergedBytes += nowUnmerged - unmerged;
                memory.add(nowLogged - logged);
                unmerged = nowUnmerged;
                logged = nowLogged;
                lookSoon();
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
            comingBytes += moreBytes;
            memory.add(moreBytes);
        }

        @Override
        public void countPromised(long moreBytes) {
            promisedBytes += moreBytes;
            countWaiting(moreBytes);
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
            return Backlog.this.isShort();
        }

        @Override
        public boolean isNextToPack() {
            var all = leases.stream().mapToLong(lease -> lease.logged).summaryStatistics();
            return all.getSum() > memory.mostBytes() / EARLY_PACKING_DIVISOR && logged == all.getMax();
        }

        @Override
        public boolean shouldPutOffPacking() {
            return behind && !isShort();
        }

        @Override
        public boolean isNearlyFull() {
            return Backlog.this.isNearlyFull();
        }

        @Override
        public @Nullable String lackOfMemory() {
            if (!isShort()) {
                return null;
            }
            view();
            if (stranded) {
                return "this node holds " + memory.heldBytes() + " bytes of rows, and the bucket of " + log
                        + " does not answer";
            }
            return fractionFree() < 0
                    ? "this node holds " + memory.heldBytes()
                            + " bytes of rows that the store has not taken or that are not packed yet"
                    : null;
        }

        @Override
        public long mostForATablet() {
            return memory.limitBytes() / GREEDY_DIVISOR;
        }

        @Override
        public boolean isKeptForOthers(Writer writer, long waitingBytes) {
            if (window.isFull(comingBytes + queuedBytes) && isOfFlood(writer) && isFloodConfined()) {
                window.heldBack();
                return true;
            }
            if (floodPauses && waitingBytes >= Turn.BYTES && greedOf(writer, waitingBytes) > GREED_OF_A_FLOOD) {
                return true;
            }
            if (!isShort()) {
                return false;
            }
            view();
            double free = fractionFree();
            double most = workers.get().hasCheckpoints() ? MOST_LEFT_FREE_FOR_CHECKPOINTS : MOST_LEFT_FREE;
            // A few rows fill no socket, and must not wait for a large batch that is stuck on its way.
            double ofATurn = Math.min(1, (double) waitingBytes / Turn.BYTES);
            most += ofATurn * Math.min(MOST_FOR_COMING, WEIGHT_OF_COMING * comingBytes / memory.limitBytes());
            double uploading = (double) (comingBytes - promisedBytes) / memory.limitBytes();
            return !stranded && free >= 0 && free + (1 - ofATurn) * uploading < most * greedOf(writer, waitingBytes);
        }

        /** While there is plenty, nobody's share matters, and an append is spared the look-ups. */
        @Override
        public void letIn(Writer writer, int rowBytes) {
            if (isShort() || window.isOn()) {
                recentUsage.add(writer, Turn.costOf(rowBytes));
            }
            if (window.isOn()) {
                window.letIn(Turn.costOf(rowBytes), isOfFlood(writer));
            }
        }

        @Override
        public void await(Line line) {
            lines.add(line);
            lookSoon();
        }

        /** Of the room that other buckets' shards leave to those of this one's. */
        private double fractionFree() {
            long room = Math.max(memory.limitBytes() - othersHold, memory.limitBytes() / RESERVE_DIVISOR);
            return 1 - (double) (memory.heldBytes() - othersHold) / room;
        }

        /** It walks all shards, so it is not done for every append. */
        private void view() {
            if (loop.nanoTime() - surveyDueNanos < 0) {
                return;
            }
            surveyDueNanos = loop.nanoTime() + BETWEEN_LOOKS.toNanos();
            List<Duration> silences = store.silences();
            stranded = isStranded(silences);
            long allStranded = leases.stream()
                    .filter(each -> each.isStranded(silences))
                    .mapToLong(Lease::heldBytes)
                    .sum();
            othersHold = Math.max(allStranded, mostHeldInAnotherBucket());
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
            long[] held = new long[store.buckets().known()];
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
