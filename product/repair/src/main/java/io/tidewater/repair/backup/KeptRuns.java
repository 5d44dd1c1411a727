package io.tidewater.repair.backup;

import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.backup.RunResult;
import io.tidewater.repair.copy.Runs;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The finished runs that a backup still holds. The last run's entry lists the earlier ones, so the write that finishes a run also
 * decides which of them stay. An earlier run keeps only the tables that the cluster had then: dropped ones pass from run to run.
 */
final class KeptRuns {
    private KeptRuns() {}

    /** The last finished run and then those before it, newest first. */
    static List<Runs.Run> of(Runs.Run last) {
        return Stream.concat(Stream.of(last), before(last).stream()).toList();
    }

    /** Newest first. */
    static List<Runs.Run> before(Runs.Run last) {
        RunEntry entry = last.entry();
        return last.result().earlierRuns().stream()
                .map(earlier -> new Runs.Run(
                        earlier.run(),
                        new RunEntry(
                                "",
                                earlier.asOfMillis(),
                                entry.from(),
                                entry.source().asOf(earlier.asOfMillis()),
                                earlier.result())))
                .toList();
    }

    /**
     * The earlier runs for a new run to list, which began at {@code now} and replaces {@code last}. No run is dated after the one
     * that replaced it, so they always go oldest first, as {@link Stock} expects.
     */
    static List<RunResult.EarlierRun> stillKept(Runs.Run last, StoreTime now, Duration keep) {
        RunResult result = last.result();
        var replaced = new RunResult.EarlierRun(
                last.number(),
                last.entry().beganAtMillis(),
                now.latestMillis(),
                result.tables(),
                result.rows(),
                result.parts(),
                result.superseded());
        return Stream.concat(Stream.of(replaced), result.earlierRuns().stream())
                .map(earlier -> earlier.replacedBy(now.latestMillis()))
                .filter(earlier -> !hasPassed(keep, earlier.replacedAtMillis(), now))
                .toList();
    }

    /** Whether so much time has passed since then, by both this machine's clock and the store's. */
    static boolean hasPassed(Duration time, long sinceMillis, StoreTime now) {
        return Math.max(0, now.earliestMillis() - sinceMillis) >= time.toMillis();
    }
}
