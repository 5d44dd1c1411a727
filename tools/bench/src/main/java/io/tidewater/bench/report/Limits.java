package io.tidewater.bench.report;

import io.tidewater.bench.history.Latencies.Summary;
import io.tidewater.bench.history.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/** Says when a wait was the doing of the load or the blob service, and so is no measure of the nodes. */
final class Limits {
    /** The harness may account for this much of a wait. */
    private static final double TOLERATED_SHARE = 0.25;

    /** Any shorter delay is within a busy machine's noise. */
    private static final double NOISE_MS = 100;

    /** More late answers than this would move a p99, since a checkpoint waits for several in a row. */
    private static final double TOLERATED_LATE_SHARE = 0.02;

    private final List<List<Sample>> machines;
    private final List<String> found = new ArrayList<>();

    /** @param machines each load machine's samples */
    Limits(List<List<Sample>> machines) {
        this.machines = machines;
    }

    /**
     * Judges one stretch of the run.
     *
     * @param when names it, such as "in the burst at 62 s"
     * @param lengthMs how long it took
     * @param lateness how late the load began the work whose waits are {@code waits}
     */
    void judge(String when, IntPredicate seconds, double lengthMs, Summary waits, Summary lateness) {
        if (matters(lateness.p99(), waits.p99())) {
            add("load: %s it began work %.0f ms late, of a p99 of %.0f ms", when, lateness.p99(), waits.p99());
        }
        long loadFull = fullMillis(seconds, Sample.Strain::loadFullMs);
        if (matters((double) loadFull, lengthMs)) {
            add("load: %s its cores were full for %d of %.0f ms", when, loadFull, lengthMs);
        }
        long blobFull = fullMillis(seconds, Sample.Strain::blobFullMs);
        if (matters((double) blobFull, lengthMs)) {
            add("blob: %s its cores were full for %d of %.0f ms", when, blobFull, lengthMs);
        }
        double late = Costs.of(machines.getFirst()).during(seconds).lateShare();
        if (late > TOLERATED_LATE_SHARE) {
            add("blob: %s %.0f%% of its answers came over 100 ms after they were due", when, 100 * late);
        }
    }

    List<String> found() {
        return List.copyOf(found);
    }

    private static boolean matters(double partMs, double wholeMs) {
        return partMs > Math.max(NOISE_MS, TOLERATED_SHARE * wholeMs);
    }

    /** On the machine that was full for longest. */
    private long fullMillis(IntPredicate seconds, ToLongFunction<Sample.Strain> total) {
        long most = 0;
        for (List<Sample> samples : machines) {
            long sum = 0;
            for (int i = 1; i < samples.size(); i++) {
                if (seconds.test(samples.get(i - 1).second())) {
                    sum += total.applyAsLong(samples.get(i).strain())
                            - total.applyAsLong(samples.get(i - 1).strain());
                }
            }
            most = Math.max(most, sum);
        }
        return most;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... figures) {
        found.add(String.format(Locale.ROOT, format, figures));
    }
}
