package io.tidewater.bench.report;

import io.tidewater.bench.history.Latencies;

/**
 * One firing of one checkpoint entry.
 *
 * @param appends those that fell due while its clients were waiting
 */
record Burst(int entry, int firing, long atMicros, Waits waits, Latencies appends) {
    boolean waitingBetween(long fromMicros, long toMicros) {
        return atMicros <= toMicros && fromMicros <= waits.lastEndMicros;
    }

    boolean waitingIn(int second) {
        return waitingBetween(second * 1_000_000L, second * 1_000_000L + 999_999);
    }

    Report.BurstFigures figures() {
        return new Report.BurstFigures(
                entry,
                firing,
                atMicros / 1e6,
                waits.whole.summary(),
                waits.seal.summary(),
                waits.watch.summary(),
                waits.replacements.summary(),
                waits.untilRead.summary(),
                waits.untilCommitted.summary(),
                appends.summary(),
                waits.requests);
    }
}
