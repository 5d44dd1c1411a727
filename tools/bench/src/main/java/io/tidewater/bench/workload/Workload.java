package io.tidewater.bench.workload;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A validated workload file. Every time is in microseconds from time 0. {@code workloads/FORMAT.md} gives the meanings. */
public record Workload(
        String name,
        long seed,
        long durationMicros,
        long warmupMicros,
        long drainMicros,
        int nodes,
        int workers,
        String blobProfile,
        double rowsPerSecond,
        List<Group> groups,
        List<RateChange> rateChanges,
        List<Burst> checkpoints,
        List<BackgroundRead> reads,
        List<Fault> faults) {

    /** When whatever is still outstanding counts as unfinished. */
    public long deadlineMicros() {
        return durationMicros + drainMicros;
    }

    public record Group(
            String name,
            int tables,
            int tablets,
            double share,
            double skew,
            List<ColumnSpec> columns,
            List<String> partitionBy,
            @Nullable Jobs jobs,
            @Nullable Past past,
            @Nullable Key key) {}

    /**
     * Gives one in so many of a group's tables a primary key.
     *
     * @param count how many different keys each of them has
     * @param deletes the share of rows that delete their key
     */
    public record Key(int oneIn, int count, double deletes) {}

    /**
     * What a group's tables hold before time 0: a first commit with a row for each of so many days and any others on the last, and then
     * commits of one row on that day. The rows have the ids -1, -2 and so on.
     *
     * @param rows those of the first commit
     * @param commits the fewest that a table has after its first
     */
    public record Past(int days, int rows, int commits) {
        /** The usual number of commits between two rounds of maintenance. Tables start at every stage between them. */
        public static final int STAGES = 13;

        public int leastRows() {
            return rows + commits;
        }

        public static long rowId(int row) {
            return -1L - row;
        }

        public long dueMicros(long rowId) {
            return -TimeUnit.DAYS.toMicros(Math.max(1, days + 1 + rowId));
        }
    }

    public record Jobs(
            int count,
            long flushMicros,
            int writersPerTable,
            boolean aligned,
            int maxBatchRows,
            List<Preempt> preempt) {}

    public record Preempt(Schedule schedule, double share, Range downMicros, long spreadMicros, long replayMicros) {}

    /**
     * A change of rate.
     *
     * @param group absent for every group
     */
    public record RateChange(
            Schedule schedule,
            long forMicros,
            double factor,
            @Nullable String group) {}

    public enum Pick {
        UNIFORM,
        TRAFFIC,
        DISTINCT
    }

    /**
     * A burst of checkpoint clients.
     *
     * @param group absent when every table is a candidate
     */
    public record Burst(
            Schedule schedule,
            int count,
            long spreadMicros,
            Pick pick,
            @Nullable String group,
            Range tablesEach,
            @Nullable Abandon abandon,
            @Nullable BaseRead read,
            @Nullable Commit commit) {}

    /** Makes a burst's clients whole batch jobs, which keep one in so many of their new rows. */
    public record Commit(int oneIn) {
        public boolean keeps(long rowId) {
            return rowId % oneIn == 0;
        }
    }

    public record Abandon(double share, Range afterMicros, double retryShare, Range retryAfterMicros) {}

    public record BaseRead(double share, Scope scope) {}

    /**
     * A steady series of reads.
     *
     * @param group absent when every table is a candidate
     */
    public record BackgroundRead(
            double perSecond, Pick pick, @Nullable String group, Scope scope) {}

    /**
     * What a read fetches.
     *
     * @param lastMicros absent for every row
     */
    public record Scope(@Nullable Long lastMicros, boolean allColumns) {
        public static final Scope EVERYTHING = new Scope(null, true);

        /** The earliest flush that a read which fell due at {@code dueMicros} must cover. */
        public long sinceMicros(long dueMicros) {
            return lastMicros == null ? 0 : Math.max(0, dueMicros - lastMicros);
        }
    }
}
