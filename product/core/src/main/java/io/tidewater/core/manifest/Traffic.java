package io.tidewater.core.manifest;

import io.tidewater.core.record.LogRecord;

/**
 * A shard's recent appends as rates that decay. They are part of the manifest so that a new owner knows the shard's
 * load at once, and does not draw more shards to itself by seeming idle.
 *
 * @param load bytes a second, with each append counted as {@value #APPEND_COST_BYTES} more
 */
public record Traffic(double load, double rowsPerSecond, long atMillis) {
    static final Traffic NONE = new Traffic(0, 0, 0);

    private static final int APPEND_COST_BYTES = 6000;
    private static final double MEMORY_SECONDS = 10;

    public Traffic at(long millis) {
        double kept = StrictMath.exp(-Math.max(0, millis - atMillis) / 1000.0 / MEMORY_SECONDS);
        return new Traffic(load * kept, rowsPerSecond * kept, millis);
    }

    Traffic plus(LogRecord.Append append) {
        return new Traffic(
                load + (append.batch().length + APPEND_COST_BYTES) / MEMORY_SECONDS,
                rowsPerSecond + append.rows() / MEMORY_SECONDS,
                atMillis);
    }
}
