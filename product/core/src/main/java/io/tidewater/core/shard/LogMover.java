package io.tidewater.core.shard;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.log.BucketChoice;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Moves a shard's log to the bucket of {@link BucketChoice}, once that choice has lasted. Runs on the loop. */
final class LogMover {
    private static final Duration TICK = Duration.ofMillis(500);

    /** Time for a hiccup to pass, and for the chosen bucket to become slow too. */
    private static final Duration SECOND_THOUGHT = Duration.ofSeconds(1);

    /** A bucket that cannot bear a load looks well without it, so the rest doubles for as long as a log keeps moving. */
    private static final Duration FIRST_REST = Duration.ofSeconds(30);

    private static final Duration LONGEST_REST = Duration.ofMinutes(16);

    private static final Duration AFTER_A_FAILED_TRIAL = Duration.ofSeconds(2);
    private static final int MOST_TRIAL_BYTES = 4 << 20;

    private final ShardContext context;
    private final ShardLog log;
    private final ObjectStore store;
    private final Scheduler loop;
    private final int turn;
    private Duration rest = FIRST_REST;
    private long restedNanos;
    private int movesWithoutRest;

    LogMover(ShardContext context) {
        this.context = context;
        this.log = context.log();
        this.store = context.env().store();
        this.loop = context.env().loop();
        this.turn = BucketChoice.turnOf(context.state().shard().toString());
    }

    void start() {
        beginRest();
        log.onMove(this::moved);
        context.chores().after(TICK, this::tick);
    }

    private void tick() {
        int chosen = choose(Duration.ZERO);
        if (chosen == log.bucket()) {
            context.chores().after(TICK, this::tick);
            return;
        }
        Duration thought = SECOND_THOUGHT.multipliedBy(1L << restlessMoves());
        tryOut(chosen)
                .thenCompose(_ -> context.resume(loop.sleep(thought)))
                .thenCompose(_ -> tryOut(chosen))
                .whenComplete((_, failure) -> {
                    if (failure == null && choose(BucketChoice.SLOW) == chosen) {
                        log.moveTo(chosen);
                    }
                    context.chores().after(failure == null ? TICK : AFTER_A_FAILED_TRIAL, this::tick);
                });
    }

    /** Fails unless the bucket is quick with a write like the log's own. A small one would pass even if this node's link were full. */
    private CompletableFuture<Void> tryOut(int bucket) {
        LogFolder folder = context.state().folder().in(bucket, store.buckets());
        var zeros = new byte[(int) Math.min(log.writeBytes(), MOST_TRIAL_BYTES)];
        return context.resume(loop.cancelAfter(BucketChoice.SLOW, store.overwrite(folder.trial(), zeros)))
                .whenComplete(
                        (_, _) -> loop.schedule(AFTER_A_FAILED_TRIAL, () -> store.delete(List.of(folder.trial()))));
    }

    /** @param unknown what to assume of a bucket that this node has not written to lately */
    private int choose(Duration unknown) {
        int current = log.bucket();
        if (!log.canMove() || store.buckets().known() == 1) {
            return current;
        }
        return BucketChoice.choose(
                turn,
                current,
                // A bucket also seems slow if it refuses one kind of upload, as every other then may.
                log.hasBeenLate() ? store.writeDelay(current).orElse(Duration.ZERO) : Duration.ZERO,
                loop.nanoTime() - restedNanos >= 0,
                IntStream.range(0, store.buckets().inUse())
                        .mapToObj(bucket -> store.writeDelay(bucket).orElse(unknown))
                        .toList());
    }

    /** Each shows that the one before did not help, so the next is thought over for twice as long. */
    private int restlessMoves() {
        return loop.nanoTime() - restedNanos >= 0 ? 0 : movesWithoutRest;
    }

    private void moved() {
        movesWithoutRest = restlessMoves() + 1;
        if (loop.nanoTime() - restedNanos > LONGEST_REST.toNanos()) {
            rest = FIRST_REST;
        } else if (log.bucket() == turn % store.buckets().inUse() && rest.compareTo(LONGEST_REST) < 0) {
            rest = rest.multipliedBy(2);
        }
        beginRest();
    }

    private void beginRest() {
        restedNanos = loop.nanoTime() + rest.plus(context.chores().spread(rest)).toNanos();
    }
}
