package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload;

/**
 * Which key each row of a table with a primary key has. Each stream has keys of its own, so the streams' lengths alone decide which
 * rows stand.
 */
public record Keys(Table table, Workload.Key spec, Dice dice) {
    public static final String COLUMN = "key";

    /** The rows of the past take the keys in turn. A stream draws its own evenly. */
    public int keyOf(long rowId) {
        if (rowId < 0) {
            return (int) ((-1 - rowId) % spec.count());
        }
        int streams = Math.max(1, table.streams());
        long drawn = Dice.below(Dice.derive(dice.hash(), rowId), spec.count() / streams);
        return (int) drawn * streams + Math.floorMod(Stream.numberOf(rowId) - table.firstStream(), streams);
    }

    public boolean deletes(long rowId) {
        return rowId >= 0 && Dice.unit(Dice.derive(~dice.hash(), rowId)) < spec.deletes();
    }
}
