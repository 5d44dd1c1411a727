package io.tidewater.core.log;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a log that gets only a trickle of appends skip beats, since a write costs the same for one row as for ten thousand. Two kinds of
 * writers are spared that: those who write for only a short while, and those who wait for each acknowledgement before they go on.
 * The measurements are in journal/decisions/log/quiet-logs.md. Runs on the loop.
 */
final class QuietPace {
    /** So many appends, or bytes, are worth a write on the next beat. */
    private static final int ENOUGH_APPENDS = 16;

    private static final long ENOUGH_BYTES = 64 << 10;

    /** What a log can save up by writing less often than the quiet pace: half a minute of beats. */
    private static final int MOST_SAVED_WRITES = 240;

    private final long intervalNanos;

    /** Each write adds an interval to this. The log has saved nothing while it lies ahead. */
    private long paidThroughNanos;

    /** Of the last write, or the first few of them. */
    private Set<Writer> lastWriters = Set.of();

    private record Writer(TabletRef tablet, @Nullable String stream) {}

    QuietPace(Duration interval, long nowNanos) {
        this.intervalNanos = interval.toNanos();
        this.paidThroughNanos = nowNanos - MOST_SAVED_WRITES * intervalNanos;
    }

    void wrote(List<LogRecord> records, long nowNanos) {
        lastWriters = writersOf(records.subList(0, Math.min(ENOUGH_APPENDS, records.size())));
        paidThroughNanos = nowNanos
                + Math.clamp(paidThroughNanos - nowNanos, -MOST_SAVED_WRITES * intervalNanos, 0)
                + intervalNanos;
    }

    /** Whether so little is waiting that {@link #mayWait} is worth asking. */
    static boolean isLittle(int records, long bytes) {
        return records < ENOUGH_APPENDS && bytes < ENOUGH_BYTES;
    }

    /** A lone writer may be waiting for each acknowledgement, and so may several that are all back since the last write. */
    boolean mayWait(List<LogRecord> appends, long nowNanos) {
        return paidThroughNanos - nowNanos > 0
                && lastWriters.size() > 1
                && !writersOf(appends).containsAll(lastWriters);
    }

    private static Set<Writer> writersOf(List<LogRecord> records) {
        var writers = new HashSet<Writer>();
        for (LogRecord record : records) {
            if (record instanceof LogRecord.Append append) {
                writers.add(new Writer(append.tablet(), append.stream()));
            }
        }
        return writers;
    }
}
