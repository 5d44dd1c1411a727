package io.tidewater.core.node;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.shard.OfferedLoad;
import java.util.List;

/**
 * Decides when a node states its shards' loads anew. The placement is a pure function of what is stated, so it can rest
 * only if that does: a figure that followed every wobble would sooner or later set off each move that had just failed
 * the test. Periods end by the wall clock, so that all nodes' figures are of the same half minute. Runs on the loop.
 */
final class StatedLoad {
    /** A node's load has changed once it is this far from what it stated. */
    private static final double CHANGE = 0.2;

    /** The first may hold only the start of a new load, or writers who are catching up after a stall. */
    private static final int PERIODS_OF_A_RISE = 2;

    /** A peak stands for five minutes, so that a load that comes and goes moves shards once and not each time. */
    private static final int PERIODS_OF_A_PEAK = 10;

    private final Scheduler loop;
    private long period;
    private int highPeriods;
    private int lowPeriods;

    StatedLoad(Scheduler loop) {
        this.loop = loop;
        this.period = periodNow();
        // After a restart the backlog may last into a second period.
        this.highPeriods = -1;
    }

    /** Gives true if it has stated new loads. */
    boolean tick(List<OfferedLoad> shards) {
        if (period == periodNow()) {
            return false;
        }
        period = periodNow();
        List<Long> rates = shards.stream().map(OfferedLoad::endPeriod).toList();
        long measured = rates.stream().mapToLong(rate -> rate).sum();
        long stated = shards.stream().mapToLong(OfferedLoad::stated).sum();
        highPeriods = measured > stated * (1 + CHANGE) ? highPeriods + 1 : 0;
        lowPeriods = measured < stated * (1 - CHANGE) ? lowPeriods + 1 : 0;
        if (highPeriods < PERIODS_OF_A_RISE && lowPeriods < PERIODS_OF_A_PEAK) {
            return false;
        }
        highPeriods = 0;
        lowPeriods = 0;
        for (int i = 0; i < shards.size(); i++) {
            shards.get(i).state(rates.get(i));
        }
        return true;
    }

    private long periodNow() {
        return loop.wallMillis() / OfferedLoad.PERIOD.toMillis();
    }
}
