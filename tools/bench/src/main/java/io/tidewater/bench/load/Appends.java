package io.tidewater.bench.load;

import io.tidewater.bench.plan.Stream;

/** A position among a stream's appends. The plan fixes where each begins, so one that is sent again is unchanged. */
final class Appends {
    private final Stream stream;
    private final int maxBatchRows;
    private final long totalRows;
    private int flush = -1;
    private long flushEnd;
    private long start;

    Appends(Stream stream, int maxBatchRows, long start) {
        this.stream = stream;
        this.maxBatchRows = maxBatchRows;
        this.totalRows = stream.totalRows();
        moveTo(start);
    }

    boolean atEnd() {
        return start >= totalRows;
    }

    int flush() {
        return flush;
    }

    long start() {
        return start;
    }

    long end() {
        return Math.min(flushEnd, start + maxBatchRows);
    }

    void advance() {
        moveTo(end());
    }

    private void moveTo(long row) {
        start = row;
        while (!atEnd() && flushEnd <= start) {
            flushEnd = stream.rowsBefore(++flush + 1);
        }
    }
}
