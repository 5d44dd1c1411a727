package io.tidewater.client.routing;

import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import java.time.Duration;

/**
 * Stretches a router's waits while answers are slow. Silence is a sign of a frozen node only if answers have been quick.
 * In an overloaded cluster, every client that acted on it would add requests and connections, and keep it overloaded.
 */
final class Patience {
    private static final double HALF_LIFE_NANOS = 5e9;
    private static final double MOST_STRETCH = 8;

    private final Scheduler scheduler;
    private final Duration doubtAfter;
    private double slowestNanos;
    private long notedNanos;

    Patience(Scheduler scheduler, Duration doubtAfter) {
        this.scheduler = scheduler;
        this.doubtAfter = doubtAfter;
        this.notedNanos = scheduler.nanoTime();
    }

    /** Notes the answer to a request of calls like this one. An offer is held until it is published, so it tells nothing. */
    void answered(long sentNanos, Call<?> call) {
        if (call instanceof Call.Offer) {
            return;
        }
        long now = scheduler.nanoTime();
        slowestNanos = Math.max(slowest(now), now - sentNanos - Requests.waitMillis(call) * 1e6);
        notedNanos = now;
    }

    /** Longer by the factor that puts doubt at twice the slowest recent answer. */
    Duration stretch(Duration usual) {
        double factor = 2 * slowest(scheduler.nanoTime()) / doubtAfter.toNanos();
        return factor <= 1 ? usual : Duration.ofNanos((long) (usual.toNanos() * Math.min(factor, MOST_STRETCH)));
    }

    Duration doubtAfter() {
        return stretch(doubtAfter);
    }

    private double slowest(long now) {
        return slowestNanos * StrictMath.pow(0.5, (now - notedNanos) / HALF_LIFE_NANOS);
    }
}
