package io.tidewater.core.shard.calls;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** How long each tablet's latest checkpoint has waited here. It is only shown to people, and decides nothing. */
public final class CheckpointWaits {
    /** Longer than the usual ten minutes between a job's checkpoints. */
    private static final Duration REMEMBERED = Duration.ofMinutes(15);

    private final Scheduler loop;
    /** The one that was watched last comes last. */
    private final SequencedMap<Tablet, Wait> waits = new LinkedHashMap<>();

    private static final class Wait {
        final long sinceNanos;
        final BooleanSupplier isOver;
        long untilNanos;
        int watches;

        Wait(long sinceNanos, BooleanSupplier isOver) {
            this.sinceNanos = sinceNanos;
            this.isOver = isOver;
        }
    }

    public CheckpointWaits(Scheduler loop) {
        this.loop = loop;
    }

    /** A long wait is a row of watches, which count as one until what the first of them wanted is published. */
    void watching(Tablet tablet, BooleanSupplier isPublished, CompletableFuture<?> watch) {
        Wait last = waits.get(tablet);
        Wait wait = last == null || last.isOver.getAsBoolean() ? new Wait(loop.nanoTime(), isPublished) : last;
        wait.watches++;
        waits.putLast(tablet, wait);
        watch.whenComplete((_, _) -> {
            wait.watches--;
            wait.untilNanos = loop.nanoTime();
        });
        forgetOld();
    }

    boolean isWaiting(Tablet tablet) {
        Wait wait = waits.get(tablet);
        return wait != null && wait.watches > 0;
    }

    long millisOf(Tablet tablet) {
        forgetOld();
        Wait wait = waits.get(tablet);
        return wait == null
                ? 0
                : Duration.ofNanos(endOf(wait) - wait.sinceNanos).toMillis();
    }

    List<Tablet> tablets() {
        forgetOld();
        return waits.keySet().stream().filter(tablet -> !tablet.isDropped()).toList();
    }

    private long endOf(Wait wait) {
        return wait.watches > 0 ? loop.nanoTime() : wait.untilNanos;
    }

    private void forgetOld() {
        while (!waits.isEmpty() && loop.nanoTime() - endOf(waits.firstEntry().getValue()) > REMEMBERED.toNanos()) {
            waits.pollFirstEntry();
        }
    }
}
