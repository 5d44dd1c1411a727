package io.tidewater.core.scan;

import io.tidewater.core.layout.MergeTag;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * For each of some rows, the sequence number of the version that added it to the base table. A row keeps that number
 * however often its file is rewritten, which is what lets a scan give the rows since a position. It keeps the tag of
 * its merge too, which is what lets a delete spare later rows. Immutable.
 */
public final class Lineage {
    /** Run {@code i} is the rows from {@code ends[i - 1]} up to {@code ends[i]}. No run is empty. */
    private final long[] ends;

    private final long[] sequences;
    private final MergeTag[] merges;

    private Lineage(long[] ends, long[] sequences, MergeTag[] merges) {
        this.ends = ends;
        this.sequences = sequences;
        this.merges = merges;
    }

    /** Rows of one merge, which one version added. */
    public static Lineage of(long sequence, MergeTag merge, long rows) {
        return new Runs().add(sequence, merge, rows).finish();
    }

    public static Lineage concat(List<Lineage> parts) {
        var runs = new Runs();
        for (Lineage part : parts) {
            for (int run = 0; run < part.ends.length; run++) {
                runs.add(part.sequences[run], part.merges[run], part.ends[run] - part.start(run));
            }
        }
        return runs.finish();
    }

    /** Reads what {@link #toString} gives. */
    public static Lineage parse(String text) {
        var runs = new Runs();
        long sequence = 0;
        for (String run : text.isEmpty() ? new String[0] : text.split(",", -1)) {
            String[] parts = run.split(":", -1);
            sequence += Long.parseLong(parts[0]);
            runs.add(
                    sequence,
                    new MergeTag(Integer.parseInt(parts[2]), Long.parseLong(parts[3])),
                    Long.parseLong(parts[1]));
        }
        return runs.finish();
    }

    public long rows() {
        return start(ends.length);
    }

    /** The highest sequence number, or 0 if there are no rows. */
    public long newest() {
        return Arrays.stream(sequences).max().orElse(0);
    }

    /** Of rows {@code from} up to, but not including, {@code to}. */
    public Lineage slice(long from, long to) {
        if (from < 0 || to > rows()) {
            throw new IllegalArgumentException("rows " + from + " to " + to + " of the lineage of " + rows());
        }
        var runs = new Runs();
        for (int run = runOf(from); run < ends.length && start(run) < to; run++) {
            runs.add(sequences[run], merges[run], Math.min(to, ends[run]) - Math.max(from, start(run)));
        }
        return runs.finish();
    }

    /** Of these rows, in this order. */
    public Lineage select(int[] rows) {
        var runs = new Runs();
        for (int row : rows) {
            int run = runOf(row);
            runs.add(sequences[run], merges[run], 1);
        }
        return runs.finish();
    }

    /** The indexes of the rows that versions after this one added, in order. */
    public int[] rowsAfter(long sequence) {
        return IntStream.range(0, ends.length)
                .filter(run -> sequences[run] > sequence)
                .flatMap(run -> IntStream.range(Math.toIntExact(start(run)), Math.toIntExact(ends[run])))
                .toArray();
    }

    public MergeTag mergeOf(int row) {
        return merges[runOf(row)];
    }

    private long start(int run) {
        return run == 0 ? 0 : ends[run - 1];
    }

    private int runOf(long row) {
        int found = Arrays.binarySearch(ends, row);
        return found < 0 ? -found - 1 : found + 1;
    }

    /** Each run as {@code step:rows:tablet:generation}, where the step is from the last run's sequence number, or from 0. */
    @Override
    public String toString() {
        var text = new StringJoiner(",");
        for (int run = 0; run < ends.length; run++) {
            text.add((sequences[run] - (run == 0 ? 0 : sequences[run - 1])) + ":" + (ends[run] - start(run)) + ":"
                    + merges[run].tablet() + ":" + merges[run].generation());
        }
        return text.toString();
    }

    private static final class Runs {
        private long[] ends = new long[1];
        private long[] sequences = new long[1];
        private MergeTag[] merges = new MergeTag[1];
        private int count;
        private long rows;

        Runs add(long sequence, MergeTag merge, long more) {
            if (more > 0) {
                if (count == 0 || sequences[count - 1] != sequence || !merges[count - 1].equals(merge)) {
                    open(sequence, merge);
                }
                rows += more;
                ends[count - 1] = rows;
            }
            return this;
        }

        private void open(long sequence, MergeTag merge) {
            if (count == ends.length) {
                ends = Arrays.copyOf(ends, 2 * count);
                sequences = Arrays.copyOf(sequences, 2 * count);
                merges = Arrays.copyOf(merges, 2 * count);
            }
            merges[count] = merge;
            sequences[count++] = sequence;
        }

        Lineage finish() {
            return new Lineage(
                    Arrays.copyOf(ends, count), Arrays.copyOf(sequences, count), Arrays.copyOf(merges, count));
        }
    }
}
