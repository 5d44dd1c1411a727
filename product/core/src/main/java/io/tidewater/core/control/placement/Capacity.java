package io.tidewater.core.control.placement;

import io.tidewater.core.runtime.ProcessorTime;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The load that would keep this node busy, by the cores that it really gets. A machine that is half starved keeps up with a steady
 * load and answers promptly, so no wait shows it until a burst takes twice as long there. Runs on the loop.
 */
public final class Capacity {
    private static final Logger LOG = LoggerFactory.getLogger(Capacity.class);

    /** It forgets by work and not by time, so a node that has been emptied does not soon pass for a sound one. */
    private static final double MEMORY_NANOS_OF_WORK = 8e9;

    /**
     * The figure halves or doubles, and only once it is out by this factor, since each change moves shards. A busy host withholds
     * up to a third from every guest, by fits.
     */
    private static final double MOST_ERROR = 1.6;

    private static final double LEAST_SHARE = 0.25;

    private final long rating;
    private volatile Supplier<ProcessorTime> gauge = () -> ProcessorTime.NONE;
    private ProcessorTime last = ProcessorTime.NONE;
    private double measuredShare = 1;
    private double share = 1;

    public Capacity(int cores) {
        this.rating = Placement.capacityFor(cores);
    }

    /** May be called from any thread, unlike the rest. */
    public void watch(Supplier<ProcessorTime> processors) {
        gauge = processors;
    }

    public long load() {
        return (long) (share * rating);
    }

    public void measure() {
        ProcessorTime before = last;
        last = gauge.get();
        long worked = last.worked().minus(before.worked()).toNanos();
        long withheld = last.withheld().minus(before.withheld()).toNanos();
        if (before.equals(ProcessorTime.NONE) || worked < 0 || withheld < 0 || worked + withheld == 0) {
            return;
        }
        double wanted = (double) worked + withheld;
        measuredShare += (worked / wanted - measuredShare) * (1 - StrictMath.exp(-wanted / MEMORY_NANOS_OF_WORK));
        boolean rises = measuredShare > share * MOST_ERROR;
        if (rises || (measuredShare < share / MOST_ERROR && share > LEAST_SHARE)) {
            share = rises ? share * 2 : share / 2;
            LOG.info(
                    "this machine gets about {}% of its cores from its host, and asks for shards to match",
                    Math.round(100 * share));
        }
    }
}
