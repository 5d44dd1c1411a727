package io.tidewater.simulator.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Simulated time, and everything that is going to happen in it. It runs on the calling thread, one step at a time. */
public final class World {
    /** Far more than any burst needs, so reaching it means that something spins without waiting. */
    private static final int MOST_STEPS_IN_AN_INSTANT = 2_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Dice dice;
    private final Coverage coverage = new Coverage();
    private final @Nullable Consumer<String> trace;
    private long nowNanos;
    private Duration leapt = Duration.ZERO;
    private long scheduled;
    private long steps;
    private int stepsInThisInstant;
    private long digest;
    private @Nullable Throwable failure;
    private String actor = "world";
    private @Nullable Work measured;

    /** What one task of a {@link Processor} cost, and what it set off, which waits until that time has been spent. */
    static final class Work {
        private final List<Runnable> effects = new ArrayList<>();
        private long nanos = Cost.TASK.nanos;

        long nanos() {
            return nanos;
        }

        void release() {
            effects.forEach(Runnable::run);
        }
    }

    private record Event(long dueNanos, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(order, other.order);
        }
    }

    public World(long seed, @Nullable Consumer<String> trace) {
        this.dice = new Dice(seed);
        this.trace = trace;
    }

    public Dice dice() {
        return dice;
    }

    public Coverage coverage() {
        return coverage;
    }

    public long nowNanos() {
        return nowNanos;
    }

    /** How many steps have run. It orders any two moments of a history, even within one instant. */
    public long steps() {
        return steps;
    }

    /** A hash of the history so far: when each step ran, and all that was given to {@link #remember}. */
    public long digest() {
        return digest;
    }

    public void remember(long fact) {
        digest = digest * 1_000_003 + fact;
    }

    public void after(Duration delay, Runnable action) {
        if (measured == null) {
            events.add(new Event(nowNanos + Math.max(0, delay.toNanos()), scheduled++, action));
        } else {
            measured.effects.add(() -> after(delay, action));
        }
    }

    /** Charges the task that is running, if its host has {@link Hardware}. */
    public void spend(Cost cost, long times) {
        if (measured != null) {
            measured.nanos += cost.nanos * times;
        }
    }

    Work measure(Runnable task) {
        var work = new Work();
        measured = work;
        try {
            task.run();
        } finally {
            measured = null;
        }
        return work;
    }

    void whenPaidFor(Runnable effect) {
        if (measured == null) {
            effect.run();
        } else {
            measured.effects.add(effect);
        }
    }

    /** Lets time pass with nothing running, as if every machine had been suspended. */
    public void leap(Duration length) {
        nowNanos += length.toNanos();
        leapt = leapt.plus(length);
    }

    /** The time that has passed, leaps apart. */
    public Duration lived() {
        return Duration.ofNanos(nowNanos).minus(leapt);
    }

    public void runFor(Duration length) {
        runUntil(() -> false, length);
    }

    /** Runs until the condition holds, and returns false if the time ran out first. Throws the first failure. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        LogBridge.directTo(this);
        while (failure == null && !condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.dueNanos > endNanos) {
                nowNanos = Math.max(nowNanos, endNanos);
                return false;
            }
            step(events.remove());
        }
        if (failure != null) {
            throw failure instanceof AssertionError known ? known : new AssertionError(failure.toString(), failure);
        }
        return true;
    }

    private void step(Event event) {
        if (event.dueNanos > nowNanos) {
            nowNanos = event.dueNanos;
            stepsInThisInstant = 0;
        } else if (++stepsInThisInstant > MOST_STEPS_IN_AN_INSTANT) {
            fail(new AssertionError(actor + " spins without letting time pass"));
        }
        steps++;
        remember(nowNanos);
        actor = "world";
        try {
            event.action.run();
        } catch (RuntimeException | AssertionError thrown) {
            fail(thrown);
        }
    }

    /** Ends the run after this step. Checks report here, because a future's callback would swallow what they threw. */
    public void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
            note(() -> "FAILED: " + cause.getMessage());
        }
    }

    void actAs(String process) {
        actor = process;
    }

    /** Adds a line to the trace, if one is being kept. */
    public void note(Supplier<String> line) {
        if (trace != null) {
            trace.accept("%11.6f %-10s %s".formatted(nowNanos / 1e9, actor, line.get()));
        }
    }
}
