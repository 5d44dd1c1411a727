package io.tidewater.bench.plan;

/** The rows that one job writes to one table, and when each falls due. */
public final class Stream {
    private final int number;
    private final Table table;
    private final Flushes flushes;
    private final double rowsPerSecond;
    private final double headStart;
    private final RateCurve curve;

    Stream(int number, Table table, Flushes flushes, double headStart, RateCurve curve) {
        this.number = number;
        this.table = table;
        this.flushes = flushes;
        this.rowsPerSecond = table.rowsPerSecond() / table.streams();
        this.headStart = headStart;
        this.curve = curve;
    }

    public static int numberOf(long rowId) {
        return (int) (rowId >>> 32);
    }

    public static long rowOf(long rowId) {
        return rowId & 0xffff_ffffL;
    }

    public long rowId(long row) {
        return ((long) number << 32) + row;
    }

    public int number() {
        return number;
    }

    public String name() {
        return "stream-" + number;
    }

    public Table table() {
        return table;
    }

    public Flushes flushes() {
        return flushes;
    }

    /** How many rows the flushes before this one carry, which is the number of its first row. */
    public long rowsBefore(int flush) {
        return flush == 0 ? 0 : rowsAccruedBy(flushes.timeOf(flush - 1));
    }

    /** How many rows belong to flushes earlier than this time. */
    public long rowsDueBefore(long micros) {
        return rowsBefore(flushes.firstAtOrAfter(micros));
    }

    public long totalRows() {
        return rowsAccruedBy(flushes.endMicros());
    }

    /** The flush that carries a row, or the last flush for a row beyond the end. */
    public int flushOf(long row) {
        int low = 0;
        int high = flushes.count() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rowsBefore(middle + 1) > row) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private long rowsAccruedBy(long micros) {
        return (long) (headStart + rowsPerSecond * curve.secondsBy(micros));
    }
}
