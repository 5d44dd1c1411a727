package io.tidewater.bench.data;

import io.tidewater.bench.plan.Dice;
import java.util.Arrays;

/**
 * The places for which a column needs values: rows, or the elements of their lists.
 *
 * @param identities what each slot's random choices hash: a row's id, or that mixed with an element's position
 * @param dueMicros the time of each slot's row's flush
 */
record Slots(long[] identities, long[] rowIds, long[] dueMicros) {
    int size() {
        return identities.length;
    }

    /** The slots of these slots' elements. */
    Slots elements(int[] offsets) {
        int count = offsets[size()];
        var elements = new Slots(new long[count], new long[count], new long[count]);
        for (int slot = 0; slot < size(); slot++) {
            for (int element = offsets[slot]; element < offsets[slot + 1]; element++) {
                elements.identities[element] = Dice.derive(Dice.derive(0, identities[slot]), element - offsets[slot]);
                elements.rowIds[element] = rowIds[slot];
                elements.dueMicros[element] = dueMicros[slot];
            }
        }
        return elements;
    }

    Slots select(int[] slots) {
        return new Slots(select(identities, slots), select(rowIds, slots), select(dueMicros, slots));
    }

    private static long[] select(long[] values, int[] slots) {
        return Arrays.stream(slots).mapToLong(slot -> values[slot]).toArray();
    }
}
