package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.runtime.ProcessorTime;
import io.tidewater.core.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Measures how much processor time this node's machine denies it. A node that gets half of its cores still keeps up with a steady
 * load, so no wait shows the trouble until a burst takes several times as long there. Unlike a wait, this figure cannot be
 * caused by the node's own load, so the placer can act on it within a second. Runs on the loop.
 */
public final class Starvation {
    /** Past this loss, even two other nodes finish a burst sooner without the node than with it. */
    static final int STARVED_PERCENT = 40;

    /** They cover a second, or longer if the node is stopped so long that it misses ticks. */
    private static final int SAMPLES = 5;

    /** The kernel counts in hundredths of a second, so a machine that wants less than this share of its time shows only noise. */
    private static final double LEAST_WANTED = 0.02;

    /** A host counts the time that it takes to wake a sleeping core as stolen, so a machine that wants less than this loses little. */
    private static final double LEAST_BUSY = 0.25;

    /**
     * What was withheld over a short time.
     *
     * @param shareLost of the time that was wanted, however little that was
     * @param shareMissed the same, but as if the machine had wanted at least {@link #LEAST_BUSY}
     */
    private record Sample(double nanos, double shareLost, double shareMissed) {
        double lostNanos() {
            return nanos * shareMissed;
        }
    }

    private final long sampleNanos;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private volatile Supplier<ProcessorTime> gauge = () -> ProcessorTime.NONE;
    private ProcessorTime last = ProcessorTime.NONE;
    private NodeReport.Withheld withheld = NodeReport.Withheld.NOTHING;
    private long sampledNanos;

    public Starvation(Timing timing, long now) {
        // Every second tick takes a sample, even if that tick comes a little early.
        this.sampleNanos = timing.tick().toNanos() * 3 / 2;
        this.sampledNanos = now;
        samples.addAll(
                Collections.nCopies(SAMPLES, new Sample(2.0 * timing.tick().toNanos(), 0, 0)));
    }

    /** May be called from any thread, unlike the rest. */
    public void watch(Supplier<ProcessorTime> processors) {
        gauge = processors;
    }

    public void tick(long now) {
        double elapsed = (double) (now - sampledNanos);
        if (elapsed < sampleNanos) {
            return;
        }
        sampledNanos = now;
        ProcessorTime before = last;
        last = gauge.get();
        long stolen = last.withheld().minus(before.withheld()).toNanos();
        double wanted = (double) stolen + last.worked().minus(before.worked()).toNanos();
        double byHost = wanted < LEAST_WANTED * elapsed ? 0 : stolen / wanted;
        double missed = stolen / Math.max(wanted, LEAST_BUSY * elapsed);
        double byStops = last.stopped().minus(before.stopped()).toNanos() / elapsed;
        samples.removeFirst();
        // A host that withholds every core at once also stops the process, so the two are not added.
        samples.addLast(new Sample(
                elapsed, Math.clamp(Math.max(byHost, byStops), 0, 1), Math.clamp(Math.max(missed, byStops), 0, 1)));

        // A pause falls into one sample, however long it lasts. Without the worst sample, a single pause counts for
        // nothing.
        Sample worst = Collections.max(samples, Comparator.comparingDouble(Sample::lostNanos));
        double lost = samples.stream().mapToDouble(Sample::lostNanos).sum() - worst.lostNanos();
        double all = samples.stream().mapToDouble(Sample::nanos).sum() - worst.nanos();
        double high = samples.stream().mapToDouble(Sample::shareLost).max().orElseThrow();
        withheld = new NodeReport.Withheld((int) Math.round(100 * lost / all), (int) Math.round(100 * high));
    }

    public NodeReport.Withheld withheld() {
        return withheld;
    }

    /** It stays true for a second after the starvation has ended, and so until the placer's verdict has arrived. */
    public boolean wasStarvedLately() {
        return withheld.highPercent() > STARVED_PERCENT;
    }

    /** Whether tasks queue in the node, or its machine starves it. */
    public static boolean isShortOfCores(NodeStatus node) {
        return node.lagging() || Outliers.withheldFrom(node).lowPercent() > STARVED_PERCENT;
    }

    public boolean isStarved() {
        return withheld.lowPercent() > STARVED_PERCENT;
    }
}
