package io.tidewater.core.log;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the objects of one segment, several at a time, and says in order which of them <i>count</i>. An object counts once it
 * and all before it are stored, and the {@link LossGuard} has found those still there. Runs on the loop.
 */
final class SegmentWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLog.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    interface Listener {
        /** The oldest object that was given to {@link #send} is part of the log. It comes back as a replay would read it. */
        void counted(LogObject object, Duration took);

        /** The segment ends with this link of {@link #leave}. What has not counted by now never will. */
        void left(LogObject link);

        /** Nothing more will count here, though it may be part of the log. */
        void lost(String why);

        void broke(Throwable cause);
    }

    private record Write(LogObject object, CompletableFuture<LogObject.Encoded> encoded, boolean leaves) {
        boolean has(byte[] bytes) {
            return encoded.isDone() && Arrays.equals(encoded.join().bytes(), bytes);
        }
    }

    /** A position that has been sent, and has not counted. */
    private static final class Slot {
        final long position;
        final long sentNanos;

        /** At most one object of {@link #send} (rule R1), and one link that races it. */
        final List<Write> writes = new ArrayList<>();

        /** Done once it is known what the position holds, or no longer matters. */
        final CompletableFuture<Void> settled = Futures.pending();

        /** Absent from a settled slot if another node has the position. */
        @Nullable
        Write stored;

        /** When the last check began that found the earlier positions whole. */
        @Nullable
        Long checkedNanos;

        boolean checkedSinceStored;

        Slot(long position, long sentNanos) {
            this.position = position;
            this.sentNanos = sentNanos;
        }
    }

    private final Environment env;
    private final Counters counters;
    private final LogFolder folder;
    private final LossGuard.OfSegment checks;
    private final Listener listener;
    private final Deque<Slot> slots = new ArrayDeque<>();
    private long nextUnsent;

    /** Every position through this one holds an object of {@link #send}. */
    private long storedThrough;

    private boolean checking;
    private boolean leaving;
    private boolean looking;
    private boolean looked;
    private boolean stopped;

    /** The state ends with the link to this segment. */
    SegmentWriter(Environment env, LogState state, LossGuard guard, Counters counters, Listener listener) {
        this.env = env;
        this.counters = counters;
        this.folder = state.folder();
        this.checks = guard.beginSegment(state);
        this.listener = listener;
        this.storedThrough = state.position();
        this.nextUnsent = storedThrough + 1;
    }

    long nextUnsent() {
        return nextUnsent;
    }

    boolean isLeaving() {
        return leaving;
    }

    /** How long ago the oldest position was sent that has not counted. */
    Duration waited() {
        return slots.isEmpty() ? Duration.ZERO : Duration.ofNanos(env.loop().nanoTime() - slots.element().sentNanos);
    }

    /** The object is for position {@link #nextUnsent}. */
    void send(LogObject object) {
        write(open(), object, false);
        checkIfNeeded();
    }

    /**
     * Sends a link to every position that is still in flight, since a small write may pass a large one, and to the next, in
     * case none does. The first that is stored ends the segment. Nothing may be sent afterwards.
     */
    void leave(LongFunction<LogObject> linkAt) {
        leaving = true;
        open();
        for (Slot slot : slots) {
            if (!slot.settled.isDone()) {
                write(slot, linkAt.apply(slot.position), true);
            }
        }
    }

    /** With nothing in flight: whether this key of the next position is free, and the positions before it are whole. Never fails. */
    CompletableFuture<Boolean> endsBefore(String key) {
        return env.loop()
                .resume(env.store().peek(key, 0, 1))
                .thenCombine(checks.check(0), (next, _) -> next.isEmpty())
                .exceptionally(_ -> false);
    }

    /** Sends nothing more, and tells the listener nothing more. */
    void stop() {
        stopped = true;
        slots.forEach(slot -> slot.settled.complete(null));
    }

    private Slot open() {
        slots.add(new Slot(nextUnsent++, env.loop().nanoTime()));
        return slots.getLast();
    }

    private void write(Slot slot, LogObject object, boolean leaves) {
        CompletableFuture<LogObject.Encoded> encoded = Futures.supplyAsync(() -> encode(object), env.background())
                .thenCompose(made -> LevelGate.pass(env, made.bytes()).thenApply(_ -> made));
        slot.writes.add(new Write(object, encoded, leaves));
        encoded.thenAccept(made -> store(slot, object.key(), made.bytes())).exceptionallyAsync(this::broke, env.loop());
    }

    /** Until the cluster's level has risen, nodes of the last release read the log too. */
    private LogObject.Encoded encode(LogObject object) {
        int newest = env.level().newest();
        if (env.level().current() < Envelope.FLAT_LOG_LEVEL) {
            return new LogObject.Encoded(object, object.encode(newest));
        }
        boolean linkIsFull = env.store().isLinkFull();
        counters.add(Counters.Count.LOG_OBJECTS_ON_FULL_LINK, linkIsFull ? 1 : 0);
        return object.encodeFlat(newest, linkIsFull);
    }

    /** A position is never skipped: after an unknown outcome the same bytes go again. Any thread may call this. */
    private void store(Slot slot, String key, byte[] bytes) {
        if (slot.settled.isDone()) {
            return;
        }
        CompletableFuture<Optional<byte[]>> created = env.store().create(key, bytes);
        slot.settled.thenRun(() -> created.cancel(false));
        after(created, rival -> settle(slot, rival.orElse(bytes)), () -> store(slot, key, bytes));
    }

    private void settle(Slot slot, byte[] held) {
        if (slot.settled.isDone()) {
            return;
        }
        slot.stored =
                slot.writes.stream().filter(write -> write.has(held)).findAny().orElse(null);
        slot.settled.complete(null);
        for (Slot each : slots) {
            if (each.position == storedThrough + 1 && each.stored != null) {
                if (each.stored.leaves()) {
                    look();
                } else {
                    checks.stored(
                            each.stored.object(),
                            each.stored.encoded().resultNow().bytes());
                    storedThrough++;
                }
            }
        }
        count();
    }

    /**
     * Rule R4. The link may have lost its position, and landed only after a later owner's trim had freed that again. What it
     * raced is then part of the log, and must not be sent again.
     */
    private void look() {
        if (!looking) {
            looking = true;
            after(
                    LaterOwner.requireNone(env.store(), folder, storedThrough),
                    _ -> {
                        looked = true;
                        count();
                    },
                    () -> {
                        looking = false;
                        look();
                    });
        }
    }

    private void count() {
        while (!stopped && !slots.isEmpty() && slots.element().settled.isDone()) {
            Slot oldest = slots.element();
            Write stored = oldest.stored;
            if (stored == null) {
                listener.lost("another node claimed it at position " + oldest.position);
                return;
            }
            if (needsCheck(oldest) || (stored.leaves() && !looked)) {
                break;
            }
            Duration took = waited();
            slots.remove();
            if (stored.leaves()) {
                stop();
                listener.left(stored.object());
            } else {
                listener.counted(stored.encoded().resultNow().object(), took);
            }
        }
        checkIfNeeded();
    }

    private boolean needsCheck(Slot slot) {
        Write write = slot.stored == null ? slot.writes.getFirst() : slot.stored;
        if (write.leaves()) {
            return slot.stored != null && !slot.checkedSinceStored;
        }
        // A successor's link acknowledges nothing, and the successor lists the log itself. A node that is giving a
        // shard up because its reads fail must still be able to write it.
        if (write.object().holdsClaim() || slot.checkedSinceStored) {
            return false;
        }
        // A write that was slow may have waited out the very outage in which the bucket was put back.
        return slot.checkedNanos == null
                || (slot.stored != null
                        && env.loop().nanoTime() - slot.checkedNanos >= LossGuard.OfSegment.INTERVAL.toNanos());
    }

    /** One check serves every position that has been sent, and has only stored ones before it. */
    private void checkIfNeeded() {
        if (checking || stopped) {
            return;
        }
        List<Slot> served = slots.stream()
                .filter(slot -> slot.position <= storedThrough + 1)
                .toList();
        if (served.stream().noneMatch(this::needsCheck)) {
            return;
        }
        List<Slot> stored = served.stream().filter(slot -> slot.stored != null).toList();
        long began = env.loop().nanoTime();
        checking = true;
        Runnable goOn = () -> {
            checking = false;
            count();
        };
        checks.check(served.getLast().writes.getFirst().object().countedWhenSent())
                .handle((_, failure) -> conclude(
                        failure,
                        () -> {
                            served.forEach(slot -> slot.checkedNanos = began);
                            stored.forEach(slot -> slot.checkedSinceStored = true);
                            goOn.run();
                        },
                        goOn))
                .exceptionally(this::broke);
    }

    private <T> void after(CompletableFuture<T> request, Consumer<T> then, Runnable again) {
        request.handleAsync(
                        (value, failure) ->
                                request.isCancelled() ? null : conclude(failure, () -> then.accept(value), again),
                        env.loop())
                .exceptionally(this::broke);
    }

    private @Nullable Void conclude(@Nullable Throwable failure, Runnable then, Runnable again) {
        if (stopped) {
            return null;
        }
        if (failure == null) {
            then.run();
        } else if (TidewaterException.from(failure) instanceof BrokenLog broken) {
            listener.lost(String.valueOf(broken.getMessage()));
        } else {
            LOG.warn(
                    "shard {} cannot write its log: {}",
                    folder.shard(),
                    TidewaterException.from(failure).getMessage());
            env.loop().schedule(RETRY_PAUSE, again);
        }
        return null;
    }

    private @Nullable Void broke(Throwable cause) {
        listener.broke(cause);
        return null;
    }
}
