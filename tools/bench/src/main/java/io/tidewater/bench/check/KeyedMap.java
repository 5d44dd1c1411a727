package io.tidewater.bench.check;

import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.plan.Keys;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.workload.Workload.Past;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A plain map from each key to its standing row, beside the rows that one read found. */
final class KeyedMap {
    private static final long NONE = Long.MIN_VALUE;

    private final Keys keys;
    private final long[] found;
    private final long[] expected;
    private long doubled;
    private int differences;

    KeyedMap(Keys keys, RowIds ids) {
        this.keys = keys;
        this.found = new long[keys.spec().count()];
        Arrays.fill(found, NONE);
        this.expected = found.clone();
        ids.stream().forEach(id -> {
            int key = keys.keyOf(id);
            doubled += found[key] == NONE ? 0 : 1;
            differences += found[key] == NONE ? 1 : 0;
            found[key] = id;
        });
    }

    void applyPast(int rows) {
        IntStream.range(0, rows).forEach(row -> apply(Past.rowId(row), true));
    }

    /**
     * Applies as many of the stream's rows as suit the read best. A read does not show how long its prefix is, since that may end
     * in deletes.
     *
     * @param firstInScope the read's filter leaves out the rows before this one
     */
    void applyPrefix(Stream stream, long firstInScope, long least, long most) {
        long row = 0;
        for (; row < least; row++) {
            apply(stream.rowId(row), row >= firstInScope);
        }
        // The stream's keys are its own, so the count of differences changes by them alone.
        long[] before = expected.clone();
        int differencesBefore = differences;
        long best = row;
        for (int fewest = differences; row < most && fewest > 0; row++) {
            apply(stream.rowId(row), row >= firstInScope);
            if (differences < fewest) {
                fewest = differences;
                best = row + 1;
            }
        }
        System.arraycopy(before, 0, expected, 0, before.length);
        differences = differencesBefore;
        for (row = least; row < best; row++) {
            apply(stream.rowId(row), row >= firstInScope);
        }
    }

    private void apply(long rowId, boolean inScope) {
        int key = keys.keyOf(rowId);
        differences -= expected[key] == found[key] ? 0 : 1;
        expected[key] = inScope && !keys.deletes(rowId) ? rowId : NONE;
        differences += expected[key] == found[key] ? 0 : 1;
    }

    /** How many rows the read has beyond one for a key. */
    long doubled() {
        return doubled;
    }

    /** How many keys have another row in the read than in the map, or have one in only one of them. */
    int differences() {
        return differences;
    }

    String firstDifference() {
        int key = Arrays.mismatch(found, expected);
        return key < 0
                ? "none"
                : "key " + key + ", which has " + describe(found[key]) + " and not " + describe(expected[key]);
    }

    private static String describe(long rowId) {
        return rowId == NONE ? "no row" : "row " + Stream.rowOf(rowId) + " of stream " + Stream.numberOf(rowId);
    }
}
