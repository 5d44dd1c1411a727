package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * How much a table or a namespace is being written, and how far behind it is.
 *
 * @param rowsPerSecond over about the last half minute
 * @param bytesPerSecond the same, before compression
 * @param lastWriteMillis when rows were last stored; absent if that is not known
 * @param pendingRows acknowledged, and not in the base table yet
 * @param behindMillis the age of the oldest of those, or 0 if there is none
 * @param checkpointMillis how long the latest checkpoint waited or has been waiting, or 0 if there was none lately
 */
public record Activity(
        String name,
        double rowsPerSecond,
        double bytesPerSecond,
        @Nullable Long lastWriteMillis,
        long pendingRows,
        long pendingBytes,
        long behindMillis,
        long checkpointMillis) {

    public Activity named(String other) {
        return new Activity(
                other,
                rowsPerSecond,
                bytesPerSecond,
                lastWriteMillis,
                pendingRows,
                pendingBytes,
                behindMillis,
                checkpointMillis);
    }

    /** Of two parts together. Amounts add up, and of times the greater counts. */
    public Activity plus(Activity other) {
        boolean later =
                lastWriteMillis == null || (other.lastWriteMillis != null && other.lastWriteMillis > lastWriteMillis);
        return new Activity(
                name,
                rowsPerSecond + other.rowsPerSecond,
                bytesPerSecond + other.bytesPerSecond,
                later ? other.lastWriteMillis : lastWriteMillis,
                pendingRows + other.pendingRows,
                pendingBytes + other.pendingBytes,
                Math.max(behindMillis, other.behindMillis),
                Math.max(checkpointMillis, other.checkpointMillis));
    }
}
