package io.tidewater.bench.history;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The row ids that a read met, as sorted runs that neither touch nor overlap. A correct read has one run a stream.
 *
 * @param ends one past each run's last id
 * @param repeats how many times an id was met again
 */
public record RowIds(long[] starts, long[] ends, long repeats) {
    /** How many of the ids from {@code from} up to {@code to} are here. */
    public long countIn(long from, long to) {
        long count = 0;
        for (int run = firstEndingAfter(from); from < to && run < starts.length && starts[run] < to; run++) {
            count += Math.min(to, ends[run]) - Math.max(from, starts[run]);
        }
        return count;
    }

    /** How many of the other's ids are here. */
    public long countIn(RowIds other) {
        return IntStream.range(0, other.starts.length)
                .mapToLong(run -> countIn(other.starts[run], other.ends[run]))
                .sum();
    }

    public RowIds where(LongPredicate wanted) {
        var kept = new Builder();
        stream().filter(wanted).forEach(kept::add);
        return kept.build();
    }

    public LongStream stream() {
        return IntStream.range(0, starts.length).boxed().flatMapToLong(run -> LongStream.range(starts[run], ends[run]));
    }

    public long count() {
        long count = 0;
        for (int run = 0; run < starts.length; run++) {
            count += ends[run] - starts[run];
        }
        return count;
    }

    public OptionalLong firstMissingIn(long from, long to) {
        int run = firstEndingAfter(from);
        long missing = run < starts.length && starts[run] <= from ? ends[run] : from;
        return missing < to ? OptionalLong.of(missing) : OptionalLong.empty();
    }

    private int firstEndingAfter(long id) {
        int found = Arrays.binarySearch(ends, id);
        return found >= 0 ? found + 1 : -found - 1;
    }

    /** Takes ids in any order. Not thread-safe. */
    public static final class Builder {
        private long[] starts = new long[8];
        private long[] ends = new long[8];
        private int runs;
        private long met;

        public void add(long id) {
            addRun(id, id + 1);
        }

        public void addAll(RowIds other) {
            for (int run = 0; run < other.starts.length; run++) {
                addRun(other.starts[run], other.ends[run]);
            }
            met += other.repeats;
        }

        public RowIds build() {
            coalesce();
            var distinct = new RowIds(Arrays.copyOf(starts, runs), Arrays.copyOf(ends, runs), 0);
            return new RowIds(distinct.starts, distinct.ends, met - distinct.count());
        }

        private void addRun(long start, long end) {
            met += end - start;
            if (runs > 0 && ends[runs - 1] == start) {
                ends[runs - 1] = end;
                return;
            }
            if (runs == starts.length) {
                coalesce();
                starts = Arrays.copyOf(starts, Math.max(starts.length, runs * 2));
                ends = Arrays.copyOf(ends, starts.length);
            }
            starts[runs] = start;
            ends[runs++] = end;
        }

        /** The union of runs does not depend on which start goes with which end, so each is sorted alone. */
        private void coalesce() {
            Arrays.sort(starts, 0, runs);
            Arrays.sort(ends, 0, runs);
            int kept = 0;
            for (int run = 0; run < runs; run++) {
                if (kept > 0 && starts[run] <= ends[kept - 1]) {
                    ends[kept - 1] = ends[run];
                } else {
                    starts[kept] = starts[run];
                    ends[kept++] = ends[run];
                }
            }
            runs = kept;
        }
    }
}
