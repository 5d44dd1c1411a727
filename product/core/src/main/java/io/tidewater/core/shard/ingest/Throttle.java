package io.tidewater.core.shard.ingest;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.shard.context.ShardContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Holds one shard's appends to a namespace's limit. Rows cost time: a second's worth of them costs a second. The shard lets them in
 * on a small debt, and reports that to the one shard that keeps the namespace's pace, which says how long to pause before the debt
 * counts as paid. So one table can have the whole limit, and a thousand share it (journal/decisions/shard/a-limit-for-the-cluster.md).
 */
final class Throttle {
    /** While the namespace is below its limit. It is ample, so that a slow report holds nobody up. */
    private static final long AMPLE_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** So all shards together report about 20 times a second. */
    private static final long WORTH_REPORTING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final ShardContext context;
    private final String namespace;
    private final int revision;
    private final RateLimit limit;
    private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
    private long debtNanos;
    private long mostDebtNanos = WORTH_REPORTING_NANOS;
    private boolean paying;

    // A batch's rows are not known when it is let in, so it is charged a guess, which is taken back when it comes.
    private double nanosPerByte = Double.MAX_VALUE;
    private long guessedNanos;
    private long guesses;

    Throttle(ShardContext context, String namespace, int revision, RateLimit limit) {
        this.context = context;
        this.namespace = namespace;
        this.revision = revision;
        this.limit = limit;
    }

    int revision() {
        return revision;
    }

    boolean isClosed() {
        return debtNanos >= mostDebtNanos;
    }

    /** Runs the turn once appends may go on, after those that waited before it. */
    void await(Runnable turn) {
        turns.add(turn);
    }

    void letIn(int sentBytes) {
        long guess = (long) Math.min(sentBytes * nanosPerByte, (double) mostDebtNanos);
        guessedNanos += guess;
        guesses++;
        charge(guess);
    }

    void decoded(int sentBytes, int rows, int bytes) {
        long cost = limit.nanosFor(rows, bytes);
        long guess = guessedNanos / Math.max(1, guesses);
        guessedNanos -= guess;
        guesses = Math.max(0, guesses - 1);
        nanosPerByte = rows == 0 ? nanosPerByte : (double) cost / sentBytes;
        charge(cost - guess);
        if (!isClosed() && !turns.isEmpty()) {
            context.chores().after(Duration.ZERO, this::giveTurns);
        }
    }

    /** The limit has changed or gone. */
    void lift() {
        while (!turns.isEmpty()) {
            turns.removeFirst().run();
        }
    }

    private void charge(long nanos) {
        debtNanos += nanos;
        if (!paying && debtNanos >= WORTH_REPORTING_NANOS) {
            paying = true;
            // By then most guesses have been put right.
            context.chores().after(Duration.ZERO, this::report);
        }
    }

    private void report() {
        long nanos = Math.max(0, debtNanos);
        context.call(new Call.Spend(namespace, revision, nanos), PATIENCE).whenComplete((pause, _) -> {
            mostDebtNanos = pause != null && pause.nanos() == 0 ? AMPLE_DEBT_NANOS : WORTH_REPORTING_NANOS;
            if (pause != null) {
                context.chores().after(Duration.ofNanos(pause.nanos()), () -> paid(nanos));
            } else {
                // Without an answer, each shard takes at most its even share of the time that passes, so the limit
                // still holds.
                ShardId shard = context.state().shard();
                double share = (double) (shard.end() - shard.start()) / HashSpace.SIZE;
                context.chores().after(PATIENCE, () -> paid(Math.min(nanos, (long) (share * PATIENCE.toNanos()))));
            }
        });
    }

    private void paid(long nanos) {
        paying = false;
        charge(-nanos);
        giveTurns();
    }

    private void giveTurns() {
        while (!isClosed() && !turns.isEmpty()) {
            turns.removeFirst().run();
        }
    }
}
