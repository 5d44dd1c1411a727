package io.tidewater.bench.rig;

import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.plan.Strike;
import io.tidewater.bench.workload.Fault;
import io.tidewater.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Carries out a workload's faults on schedule. */
final class Faults {
    private final Workload workload;
    private final List<Victim> nodes;
    private final ToIntFunction<String> ownerOfGroup;
    private final BiConsumer<Long, String> narration;
    private final CountDownLatch over = new CountDownLatch(1);
    private final List<FaultEvent> events = new CopyOnWriteArrayList<>();
    private final List<CompletableFuture<Void>> running = new CopyOnWriteArrayList<>();

    Faults(
            Workload workload,
            List<Victim> nodes,
            ToIntFunction<String> ownerOfGroup,
            BiConsumer<Long, String> narration) {
        this.workload = workload;
        this.nodes = nodes;
        this.ownerOfGroup = ownerOfGroup;
        this.narration = narration;
    }

    static FaultEvent event(Strike strike, @Nullable Integer node, long atMicros, @Nullable String skipped) {
        Fault fault = strike.fault();
        return new FaultEvent(
                strike.entry(),
                strike.firing(),
                fault.kind().label(),
                node,
                Math.round(atMicros / 1e3) / 1e3,
                fault.forMicros() / 1e6,
                skipped);
    }

    void start(RunClock clock) {
        spawn(() -> {
            for (Strike strike : Strike.all(workload)) {
                if (!waitFor(clock.until(strike.atMicros()))) {
                    return;
                }
                strike.nodes(workload, ownerOfGroup).forEach(node -> hit(strike, node, clock));
            }
        });
    }

    /** Cuts short the faults that are still on, and waits for their nodes to be started again. */
    List<FaultEvent> finish() {
        over.countDown();
        for (int i = 0; i < running.size(); i++) {
            running.get(i).join();
        }
        return List.copyOf(events);
    }

    private void hit(Strike strike, int node, RunClock clock) {
        Victim victim = nodes.get(node);
        Fault fault = strike.fault();
        String what = fault.kind().label() + " of node " + node;
        if (!victim.claim()) {
            events.add(event(strike, node, clock.micros(), "the node is already under a fault"));
            narrate(clock, "skipping the " + what + ", which is already under a fault");
            return;
        }
        events.add(event(strike, node, clock.micros(), null));
        narrate(clock, what + " for " + fault.forMicros() / 1e6 + " s");
        spawn(() -> {
            victim.suffer(fault.kind(), () -> waitFor(Duration.ofNanos(fault.forMicros() * 1000)));
            narrate(clock, "the " + what + " is over");
        });
    }

    /** False if the run ended first. */
    private boolean waitFor(Duration time) {
        try {
            return !over.await(time.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private void spawn(Runnable task) {
        running.add(CompletableFuture.runAsync(
                task, thread -> Thread.ofPlatform().name("bench-fault").daemon().start(thread)));
    }

    private void narrate(RunClock clock, String text) {
        narration.accept(clock.micros(), text);
    }
}
