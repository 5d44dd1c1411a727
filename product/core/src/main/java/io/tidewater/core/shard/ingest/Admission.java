package io.tidewater.core.shard.ingest;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.rows.RowChecker;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Sender;
import io.tidewater.core.runtime.Turn;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a shard's appends into the node's memory. An append that finds no room waits in a queue. So does a request for credit, whose
 * rows stay with the client meanwhile. A tablet has one queue for each access token that writes to it. The queues take turns, and so
 * do the streams within a queue, so that one writer's flood does not hold up the others. Runs on the loop.
 */
public final class Admission {
    /** A backfill waits all the time, briefly, and that is no problem. */
    private static final Duration WORTH_TELLING = Duration.ofSeconds(5);

    /** A line that has not moved for this long is refused, so that its writers hear why before their calls' deadline. */
    private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(15);

    /** Longer than a client waits between tries, so that the status does not flicker while one is being refused. */
    private static final Duration REFUSAL_LINGERS = Duration.ofSeconds(5);

    private static final Duration BEFORE_PROVING_CLAIM = Duration.ofSeconds(1);
    private static final Duration BETWEEN_SEARCHES = Duration.ofSeconds(1);
    private static final Reply LET_IN = new Reply.Done();
    private static final String AT_THE_PORT = "other calls leave no room in the node (request-memory)";

    /** A table whose appends are waiting. {@code letIn} rises whenever one of them gets in. */
    public record Wait(TableName table, long letIn, String cause) {}

    private record LineKey(TabletRef tablet, @Nullable String bearer) {
        static LineKey of(Call.Append call) {
            return new LineKey(RowChecker.refOf(call), call.bearer());
        }
    }

    private final ShardContext context;
    private final RowMemory memory;
    private final Backpressure backpressure;
    private final OfferedLoad load;
    private final Throttles throttles;
    private final Map<LineKey, TabletLine> lines = new LinkedHashMap<>();
    private boolean provingClaim;
    private @Nullable String lastRefusal;
    private @Nullable TabletLine waitedLong;
    private long searchDueNanos;
    private long refusedAtNanos;
    private long letIn;

    public Admission(
            ShardContext context, RowMemory memory, Backpressure backpressure, OfferedLoad load, Throttles throttles) {
        this.context = context;
        this.memory = memory;
        this.backpressure = backpressure;
        this.load = load;
        this.throttles = throttles;
        this.searchDueNanos = now();
        context.log().onClose(() -> List.copyOf(lines.values()).forEach(TabletLine::sendOn));
    }

    /** Memory that was set aside for an append which has now come. It is either used by {@link #enter}, or given back. */
    public static final class Credit {
        private final TabletLine line;
        private final int bytes;
        private boolean held = true;

        private Credit(TabletLine line, int bytes) {
            this.line = line;
            this.bytes = bytes;
            line.claimed++;
        }

        /** Does nothing the second time. */
        public void giveBack() {
            if (held) {
                held = false;
                line.claimed--;
                line.promise(-bytes);
            }
        }
    }

    /** Gives an append that has just come the credit that its stream was granted, if there is any. */
    public @Nullable Credit claim(Call.Append call) {
        TabletLine line = lines.isEmpty() ? null : lines.get(LineKey.of(call));
        return line == null ? null : line.claim(call);
    }

    /** Counts an append towards the shard's load, unless its ask has been counted for it. */
    public void countOffered(long position, int bytes, @Nullable Credit credit) {
        if (credit != null) {
            load.countedAlready(credit.bytes);
        }
        load.offered(position, bytes);
    }

    /**
     * Gives nothing if the append may go on at once, as it always may with credit. Otherwise it may once the result completes, unless
     * that is with a failure to answer it with.
     *
     * @param bytes what its rows take in memory
     */
    public @Nullable CompletableFuture<Reply> enter(
            Call.Append call, int bytes, Tablet tablet, Sender sender, @Nullable Credit credit) {
        if (credit != null) {
            credit.line.redeem(call, bytes, credit);
            return null;
        }
        TabletLine line = lines.isEmpty() ? null : lines.get(new LineKey(tablet.ref(), call.bearer()));
        if ((line == null || line.waiting.isEmpty())
                && closedThrottleOf(call.table()) == null
                && backpressure.obstacleFor(tablet, call.bearer(), bytes) == null) {
            count(tablet.ref(), call.bearer(), bytes, call.rows().length);
            return null;
        }
        return lineOf(new LineKey(tablet.ref(), call.bearer()))
                .join(new Waiter(call.stream(), bytes, false, sender::hasLeft));
    }

    /** Completes once memory is set aside for the append, which is until {@code over} completes, or with a failure. */
    public CompletableFuture<Reply> ask(Call.Append stream, int bytes, CompletableFuture<?> over) {
        load.offered(stream.position(), bytes);
        var ask = new Waiter(stream.stream(), bytes, true, over::isDone);
        TabletLine line = lineOf(LineKey.of(stream));
        CompletableFuture<Reply> outcome = line.join(ask);
        over.thenRun(() -> line.withdraw(ask));
        return outcome;
    }

    /** Counts a batch against its namespace's limit, now that its rows are known. */
    public void decoded(Call.Append call, LogRecord.Append batch) {
        Throttle throttle = throttles.of(call.table());
        if (throttle != null) {
            throttle.decoded(call.rows().length, batch.rows(), batch.batch().length);
        }
    }

    /** For a batch that was let in by its size as sent, and is about to grow: its refusal, if the room has gone since. */
    public Optional<Reply.Failure> refusalToGrow(Tablet tablet, @Nullable String bearer) {
        return Optional.ofNullable(backpressure.refusalFor(tablet, bearer)).map(this::refuse);
    }

    /** Answers an append that cannot wait. */
    public Reply.Failure refuse(String why) {
        proveClaim();
        lastRefusal = why;
        refusedAtNanos = now();
        context.counters().increment(Counters.Count.APPENDS_REFUSED);
        return Reply.Failure.of(ErrorCode.BUSY, why);
    }

    /** Why appends are held up, if any have been for long. */
    public Optional<String> problem() {
        boolean recent = now() - refusedAtNanos < REFUSAL_LINGERS.toNanos();
        return Optional.ofNullable(backpressure.stall())
                .or(() -> Optional.ofNullable(recent ? lastRefusal : null))
                .map("appends are told to wait, because "::concat)
                .or(() -> Optional.ofNullable(lineThatWaitedLong())
                        .map(line -> "appends to " + line.table() + " have waited over " + WORTH_TELLING.toSeconds()
                                + " s, because " + line.cause()));
    }

    /** Every ping asks, and after an outage every tablet has a line. So they are searched only now and then. */
    private @Nullable TabletLine lineThatWaitedLong() {
        boolean isOver = waitedLong != null && !waitedLong.isWorthTelling();
        if (isOver || now() - searchDueNanos >= 0) {
            searchDueNanos = now() + BETWEEN_SEARCHES.toNanos();
            waitedLong = lines.values().stream()
                    .filter(TabletLine::isWorthTelling)
                    .findFirst()
                    .orElse(null);
        }
        return waitedLong;
    }

    public List<Wait> waits() {
        List.copyOf(lines.values()).forEach(TabletLine::forgetIfIdle);
        var byTable = new LinkedHashMap<TableName, Wait>();
        lines.values().stream()
                .filter(line -> !line.waitsOnPurpose())
                .forEach(line ->
                        byTable.putIfAbsent(line.table(), new Wait(line.table(), line.lastLetIn, line.cause())));
        return List.copyOf(byTable.values());
    }

    private void count(TabletRef tablet, @Nullable String bearer, int bytes, int sentBytes) {
        memory.letIn(new RowMemory.Writer(tablet.table(), bearer), bytes);
        backpressure.letIn(tablet, bearer, bytes);
        Throttle throttle = throttles.of(tablet.table());
        if (throttle != null) {
            throttle.letIn(sentBytes);
        }
    }

    private @Nullable Throttle closedThrottleOf(TableName table) {
        Throttle throttle = throttles.of(table);
        return throttle != null && throttle.isClosed() ? throttle : null;
    }

    private TabletLine lineOf(LineKey key) {
        return lines.computeIfAbsent(key, TabletLine::new);
    }

    /** A node that let nothing in would never write, and so never learn that it has lost its claim (rule R6). */
    private void proveClaim() {
        if (!provingClaim) {
            provingClaim = true;
            context.log().barrier(Pace.GATHER).whenComplete((_, _) -> provingClaim = false);
        }
    }

    private long now() {
        return context.env().loop().nanoTime();
    }

    private final class Waiter {
        final String stream;
        final int bytes;
        final boolean isAsk;
        final BooleanSupplier hasLeft;
        final long sinceNanos = now();
        final CompletableFuture<Reply> outcome = Futures.pending();

        Waiter(String stream, int bytes, boolean isAsk, BooleanSupplier hasLeft) {
            this.stream = stream;
            this.bytes = bytes;
            this.isAsk = isAsk;
            this.hasLeft = hasLeft;
        }

        boolean hasWaitedLong() {
            return now() - sinceNanos > WORTH_TELLING.toNanos();
        }

        void addTo(Map<String, SequencedSet<Waiter>> byStream) {
            byStream.computeIfAbsent(stream, _ -> new LinkedHashSet<>()).add(this);
        }

        boolean removeFrom(Map<String, SequencedSet<Waiter>> byStream) {
            SequencedSet<Waiter> own = byStream.get(stream);
            boolean removed = own != null && own.remove(this);
            if (own != null && own.isEmpty()) {
                byStream.remove(stream);
            }
            return removed;
        }
    }

    private final class TabletLine implements RowMemory.Line {
        private final TabletRef ref;
        private final @Nullable String bearer;

        /** The first stream has the next turn. */
        private final SequencedMap<String, SequencedSet<Waiter>> waiting = new LinkedHashMap<>();

        /** The asks that have been granted, and whose appends have yet to come. */
        private final Map<String, SequencedSet<Waiter>> promised = new HashMap<>();

        private long waitingBytes;
        private long promisedBytes;

        /** How many appends have come for their credit, and have yet to use it. */
        private int claimed;

        private @Nullable String obstacle;
        private boolean refusing;
        /** It waits for its namespace's limit, and meanwhile not for memory. */
        private boolean throttled;

        private boolean watchingThrottle;
        private long movedNanos;
        private long keptUntilNanos = now();
        private long lastLetIn = letIn;

        TabletLine(LineKey key) {
            this.ref = key.tablet;
            this.bearer = key.bearer;
        }

        @Override
        public RowMemory.Writer writer() {
            return new RowMemory.Writer(table(), bearer);
        }

        TableName table() {
            return ref.table();
        }

        @Override
        public boolean isEmpty() {
            return waiting.isEmpty() || throttled;
        }

        @Override
        public long waitingBytes() {
            return waitingBytes;
        }

        CompletableFuture<Reply> join(Waiter waiter) {
            boolean first = waiting.isEmpty();
            waiter.addTo(waiting);
            waitingBytes += waiter.bytes;
            if (first) {
                movedNanos = refusing ? movedNanos : now();
                if (!takeTurn() && !throttled) {
                    memory.await(this);
                }
            }
            if (!waiter.outcome.isDone()) {
                context.counters().increment(Counters.Count.APPENDS_DELAYED);
            }
            return waiter.outcome;
        }

        @Override
        public boolean takeTurn() {
            if (isEmpty() || awaitsThrottle()) {
                return false;
            }
            // It is left to the append to find out what has become of a tablet that is not here.
            Tablet tablet = context.state().find(ref);
            obstacle = tablet == null ? null : backpressure.obstacleFor(tablet, bearer, waitingBytes);
            if (tablet != null && obstacle != null) {
                standStill(tablet, obstacle);
                return false;
            }
            refusing = false;
            movedNanos = now();
            if (promisedBytes > memory.mostForATablet()) {
                return false;
            }
            var turn = waiting.firstEntry();
            waiting.putLast(turn.getKey(), turn.getValue());
            long left = Math.min(Turn.BYTES, memory.mostForATablet());
            while (left >= 0 && !turn.getValue().isEmpty() && closedThrottleOf(table()) == null) {
                left -= Turn.costOf(turn.getValue().getFirst().bytes);
                admit(turn.getValue().getFirst());
            }
            return true;
        }

        private boolean awaitsThrottle() {
            Throttle closed = closedThrottleOf(table());
            if (closed != null) {
                throttled = true;
                obstacle = null;
                closed.await(this::resume);
                watchThrottle();
            }
            return throttled;
        }

        private void resume() {
            throttled = false;
            movedNanos = now();
            boolean moved = true;
            while (moved) {
                moved = takeTurn();
            }
            if (!isEmpty()) {
                memory.await(this);
            }
        }

        /** Its writers hear why they wait before their calls' deadline. It keeps its place for when they come again. */
        private void watchThrottle() {
            if (throttled && !watchingThrottle) {
                watchingThrottle = true;
                context.chores().after(WORTH_TELLING, () -> {
                    watchingThrottle = false;
                    if (throttled && now() - movedNanos > LONGEST_STANDSTILL.toNanos()) {
                        var busy = Reply.Failure.of(
                                ErrorCode.BUSY,
                                "namespace " + table().namespace() + " is being written faster than its limit");
                        takeAll().forEach(waiter -> waiter.outcome.complete(busy));
                    }
                    watchThrottle();
                });
            }
        }

        /** An admin's limit is no fault, and no stall. */
        boolean waitsOnPurpose() {
            return obstacle == null && throttles.of(table()) != null;
        }

        /** Nobody is kept waiting for what has failed: its writers should hear why. */
        private void standStill(Tablet tablet, String why) {
            long stood = now() - movedNanos;
            if (backpressure.isBroken(tablet) || stood > LONGEST_STANDSTILL.toNanos()) {
                refusing = true;
                keptUntilNanos = now() + REFUSAL_LINGERS.toNanos();
                takeAll().forEach(waiter -> waiter.outcome.complete(refuse(why)));
            } else if (stood > BEFORE_PROVING_CLAIM.toNanos()) {
                proveClaim();
            }
        }

        private void admit(Waiter waiter) {
            leave(waiter);
            if (waiter.hasLeft.getAsBoolean()) {
                waiter.outcome.complete(Reply.Failure.of(ErrorCode.UNAVAILABLE, "the sender has stopped waiting"));
                return;
            }
            count(ref, bearer, waiter.bytes, waiter.bytes);
            if (waiter.isAsk) {
                waiter.addTo(promised);
                promise(waiter.bytes);
            } else {
                lastLetIn = ++letIn;
            }
            waiter.outcome.complete(LET_IN);
        }

        @Nullable
        Credit claim(Call.Append call) {
            SequencedSet<Waiter> granted = promised.get(call.stream());
            if (granted == null || granted.getFirst().bytes < call.rows().length) {
                return null;
            }
            Waiter ask = granted.getFirst();
            ask.removeFrom(promised);
            return new Credit(this, ask.bytes);
        }

        /** The stream's earlier appends are let in too. This one would otherwise hold its memory while it waits behind them. */
        void redeem(Call.Append call, int bytes, Credit credit) {
            credit.giveBack();
            if (bytes > credit.bytes) {
                memory.letIn(writer(), bytes - credit.bytes);
            }
            lastLetIn = ++letIn;
            SequencedSet<Waiter> earlier = waiting.get(call.stream());
            if (earlier != null) {
                earlier.stream().filter(waiter -> !waiter.isAsk).toList().forEach(this::admit);
            }
            takeTurn();
            forgetIfIdle();
        }

        void withdraw(Waiter ask) {
            boolean granted = ask.removeFrom(promised);
            if (granted) {
                promise(-ask.bytes);
            }
            // After a long wait its client is about to ask again, and the table is as stuck as before.
            if ((granted || leave(ask)) && ask.hasWaitedLong()) {
                keptUntilNanos = now() + REFUSAL_LINGERS.toNanos();
            }
        }

        /** The shard is served elsewhere now, or by its children. */
        void sendOn() {
            var moved = new TidewaterException(ErrorCode.MOVED, context.log().whyClosed());
            takeAll().forEach(waiter -> waiter.outcome.completeExceptionally(moved));
        }

        private boolean leave(Waiter waiter) {
            boolean waited = waiter.removeFrom(waiting);
            waitingBytes -= waited ? waiter.bytes : 0;
            return waited;
        }

        private List<Waiter> takeAll() {
            List<Waiter> all =
                    waiting.values().stream().flatMap(SequencedSet::stream).toList();
            waiting.values().forEach(SequencedSet::clear);
            waiting.clear();
            waitingBytes = 0;
            return all;
        }

        private void promise(long moreBytes) {
            promisedBytes += moreBytes;
            memory.countPromised(moreBytes);
        }

        void forgetIfIdle() {
            if (waiting.isEmpty() && promised.isEmpty() && claimed == 0 && !throttled && now() - keptUntilNanos >= 0) {
                lines.remove(new LineKey(ref, bearer), this);
            }
        }

        boolean isWorthTelling() {
            return !waitsOnPurpose()
                    && Stream.concat(waiting.values().stream(), promised.values().stream())
                            .anyMatch(stream -> stream.getFirst().hasWaitedLong());
        }

        String cause() {
            return obstacle == null ? AT_THE_PORT : obstacle;
        }
    }
}
