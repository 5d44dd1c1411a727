package io.tidewater.core.shard.publish;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.state.Tablet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Requests that are waiting for a tablet to be published further. They are open connections, not checkpoint state. */
public final class PublishWaiters {
    private record Waiter(BooleanSupplier ready, CompletableFuture<Void> woken) {}

    private final ShardLog log;
    private final Map<Tablet, Set<Waiter>> byTablet = new LinkedHashMap<>();

    public PublishWaiters(ShardLog log) {
        this.log = log;
        log.onClose(() -> {
            TidewaterException moved = log.moved();
            byTablet.values().stream()
                    .flatMap(Set::stream)
                    .toList()
                    .forEach(waiter -> waiter.woken().completeExceptionally(moved));
        });
    }

    /** Completes once the condition holds or the table is dropped. Completing it sooner, on the loop, ends the wait. */
    public CompletableFuture<Void> until(Tablet tablet, BooleanSupplier condition) {
        var waiter = new Waiter(() -> tablet.isDropped() || condition.getAsBoolean(), Futures.pending());
        if (log.isClosed()) {
            return Futures.failed(log.moved());
        }
        if (waiter.ready().getAsBoolean()) {
            return Futures.done();
        }
        Set<Waiter> waiters = byTablet.computeIfAbsent(tablet, _ -> new LinkedHashSet<>());
        waiters.add(waiter);
        waiter.woken().whenComplete((_, _) -> {
            waiters.remove(waiter);
            if (waiters.isEmpty()) {
                byTablet.remove(tablet, waiters);
            }
        });
        return waiter.woken();
    }

    public void changed(Tablet tablet) {
        Set<Waiter> waiters = byTablet.get(tablet);
        if (waiters != null) {
            waiters.stream()
                    .filter(waiter -> waiter.ready().getAsBoolean())
                    .toList()
                    .forEach(waiter -> waiter.woken().complete(null));
        }
    }

    /** A record that somebody is waiting for does not wait out the gathering time. */
    public ShardLog.Pace paceFor(Tablet tablet) {
        return byTablet.containsKey(tablet) ? ShardLog.Pace.NOW : ShardLog.Pace.GATHER;
    }
}
