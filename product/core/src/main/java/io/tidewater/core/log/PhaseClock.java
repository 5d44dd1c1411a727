package io.tidewater.core.log;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.TakeoverPhase;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Times the phases of one takeover, and adds them to the node's counters. A phase may be entered many times. Runs on the loop. */
public final class PhaseClock {
    private final Scheduler loop;
    private final Counters counters;
    private final Map<TakeoverPhase, Duration> spent = new EnumMap<>(TakeoverPhase.class);
    private TakeoverPhase phase = TakeoverPhase.LOAD;
    private long sinceNanos;

    /** It starts at once, in the first phase. */
    public PhaseClock(Scheduler loop, Counters counters) {
        this.loop = loop;
        this.counters = counters;
        this.sinceNanos = loop.nanoTime();
    }

    public void enter(TakeoverPhase next) {
        stop();
        phase = next;
    }

    /** Counts the time since the present phase was entered. */
    public void stop() {
        Duration took = Duration.ofNanos(loop.nanoTime() - sinceNanos);
        sinceNanos += took.toNanos();
        spent.merge(phase, took, Duration::plus);
        counters.add(phase, took);
    }

    public Duration total() {
        return spent.values().stream().reduce(Duration.ZERO, Duration::plus);
    }

    /** For the node's log, such as "load 40 ms, judge 0 ms, claim 31 ms". */
    public String describe() {
        return spent.entrySet().stream()
                .map(each -> each.getKey().label() + " " + each.getValue().toMillis() + " ms")
                .collect(Collectors.joining(", "));
    }
}
