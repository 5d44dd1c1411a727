package io.tidewater.core.shard.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tablets that were written lately or have rows on their way to the base table, with their rates. It goes by the times in
 * the log, so a standby has the same rates as the owner. An idle tablet costs nothing.
 */
public final class ActiveTablets {
    private static final long WINDOW_MILLIS = 30_000;

    private final List<Meter> meters = new ArrayList<>();
    private final Map<String, Written> byNamespace = new HashMap<>();
    private final List<Written> untaken = new ArrayList<>();
    private long prunedInWindow;

    /** What a namespace has been given since that was last taken. Its tablets' meters point to it, so an append looks nothing up. */
    private static final class Written {
        final String namespace;
        long rows;
        long bytes;

        Written(String namespace) {
            this.namespace = namespace;
        }
    }

    /** Told what a namespace has been given. */
    public interface Taker {
        void wrote(String namespace, long rows, long bytes);
    }

    /** What one tablet was given in its latest window of time, and in the one before. */
    public static final class Meter {
        private final Tablet tablet;
        private final Written ofNamespace;
        private long window;
        private long rows;
        private long bytes;
        private long rowsBefore;
        private long bytesBefore;

        private Meter(Tablet tablet, Written ofNamespace) {
            this.ofNamespace = ofNamespace;
            this.tablet = tablet;
        }

        public double rowsPerSecond(long nowMillis) {
            return rate(rows, rowsBefore, nowMillis);
        }

        public double bytesPerSecond(long nowMillis) {
            return rate(bytes, bytesBefore, nowMillis);
        }

        /** A window that has ended counts by how much of it lies within one window's length of now. */
        private double rate(long latest, long before, long nowMillis) {
            double windowsPassed = (double) (nowMillis - window * WINDOW_MILLIS) / WINDOW_MILLIS;
            double amount = latest * Math.clamp(2 - windowsPassed, 0, 1) + before * Math.clamp(1 - windowsPassed, 0, 1);
            return amount * 1000 / WINDOW_MILLIS;
        }

        private void moveTo(long next) {
            rowsBefore = next == window + 1 ? rows : 0;
            bytesBefore = next == window + 1 ? bytes : 0;
            rows = 0;
            bytes = 0;
            window = next;
        }
    }

    void count(Tablet tablet, long rows, long bytes, long atMillis) {
        long window = atMillis / WINDOW_MILLIS;
        if (window != prunedInWindow) {
            prune(window);
        }
        Meter meter = include(tablet);
        if (meter.window != window) {
            meter.moveTo(window);
        }
        meter.rows += rows;
        meter.bytes += bytes;
        tablet.lastWriteMillis = atMillis;
        Written written = meter.ofNamespace;
        if (written.rows == 0 && rows > 0) {
            untaken.add(written);
        }
        written.rows += rows;
        written.bytes += bytes;
    }

    /** Tells of each namespace that has been given rows since the last call. */
    public void takeWritten(Taker taker) {
        for (Written written : untaken) {
            taker.wrote(written.namespace, written.rows, written.bytes);
            written.rows = 0;
            written.bytes = 0;
        }
        untaken.clear();
    }

    /** For a tablet that comes from a snapshot. */
    void includeIfPending(Tablet tablet) {
        if (hasPendingRows(tablet)) {
            include(tablet);
        }
    }

    public List<Tablet> at(long nowMillis) {
        prune(nowMillis / WINDOW_MILLIS);
        return meters.stream().map(meter -> meter.tablet).toList();
    }

    private Meter include(Tablet tablet) {
        if (tablet.meter == null) {
            tablet.meter = new Meter(
                    tablet, byNamespace.computeIfAbsent(tablet.ref().table().namespace(), Written::new));
            meters.add(tablet.meter);
        }
        return tablet.meter;
    }

    private void prune(long window) {
        prunedInWindow = window;
        for (Meter meter : meters) {
            if (meter.tablet.isDropped() || (Math.abs(window - meter.window) > 1 && !hasPendingRows(meter.tablet))) {
                meter.tablet.meter = null;
            }
        }
        meters.removeIf(meter -> meter.tablet.meter == null);
    }

    private static boolean hasPendingRows(Tablet tablet) {
        return tablet.generations().unmergedBytes() > 0
                || !tablet.generations().merges().isEmpty();
    }
}
