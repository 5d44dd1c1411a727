package io.tidewater.core.shard.context;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.runtime.Stalls;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** A shard's timers: pauses, retries and repeated chores. None runs once its log has ended. Runs on the loop. */
public final class Chores {
    private static final Duration FIRST_RETRY = Duration.ofMillis(250);
    private static final int MOST_DOUBLINGS = 6;
    private static final Duration FROZEN = Duration.ofSeconds(30);

    private final Scheduler loop;
    private final ShardLog log;
    private final Stalls stalls;
    private final Failures failures;
    private final String upkeep;
    private final Map<Integer, Stalls.Work> rounds = new LinkedHashMap<>();
    private int chores;

    Chores(ShardId shard, Scheduler loop, ShardLog log, Stalls stalls, Failures failures) {
        this.loop = loop;
        this.log = log;
        this.stalls = stalls;
        this.failures = failures;
        this.upkeep = "the upkeep of shard " + shard;
        log.onClose(() -> rounds.values().forEach(Stalls.Work::end));
    }

    /** A node that was frozen first checks its claim. It would otherwise upload rows that may since have been erased. */
    public void after(Duration delay, Runnable task) {
        long dueNanos = loop.nanoTime() + delay.toNanos();
        Runnable ifOpen = () -> {
            if (log.isOpen()) {
                task.run();
            }
        };
        loop.schedule(delay, () -> {
            if (log.isOpen() && loop.nanoTime() - dueNanos > FROZEN.toNanos()) {
                log.confirm().whenComplete((_, _) -> ifOpen.run());
            } else {
                ifOpen.run();
            }
        });
    }

    /** Runs the task after a pause that grows with the failures so far. */
    public void retry(int failed, Runnable task) {
        after(spread(FIRST_RETRY.multipliedBy(1L << Math.min(failed, MOST_DOUBLINGS))), task);
    }

    /**
     * Runs rounds of a chore, an interval apart, from a random start so that shards do not fall into step. A chore that
     * hangs, or keeps failing, shows as a stall.
     */
    public void repeat(Duration interval, Supplier<CompletableFuture<Void>> round) {
        repeatInSteps(interval, _ -> round.get());
    }

    /** The same for rounds that may be long. Each is given a task to run whenever it has got a step further. */
    public void repeatInSteps(Duration interval, Function<Runnable, CompletableFuture<Void>> round) {
        int chore = chores++;
        after(spread(interval), () -> runRound(chore, interval, round, 0));
    }

    /** @param oldSteps the most that a round took and then failed, since one last ended. So many may be the same steps again */
    private void runRound(
            int chore, Duration interval, Function<Runnable, CompletableFuture<Void>> round, long oldSteps) {
        Stalls.Work work = rounds.computeIfAbsent(chore, _ -> stalls.begin(upkeep));
        var steps = new AtomicLong();
        Runnable stepped = () -> {
            if (steps.incrementAndGet() > oldSteps) {
                work.progressed();
            }
        };
        Futures.done().thenCompose(_ -> round.apply(stepped)).whenComplete((_, failure) -> {
            if (failure == null) {
                rounds.remove(chore);
                work.end();
            } else {
                work.blame(failures.report("a chore", failure));
            }
            after(
                    interval,
                    () -> runRound(chore, interval, round, failure == null ? 0 : Math.max(oldSteps, steps.get())));
        });
    }

    /** A random time up to the given one. */
    public Duration spread(Duration most) {
        return Duration.ofNanos(loop.random().nextLong(most.toNanos() + 1));
    }
}
