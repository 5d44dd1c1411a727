package io.tidewater.lake.parquet;

import java.util.Arrays;

/** The page being filled: its levels, and the values that are present, plain or as indexes. */
final class OpenPage {
    /** Small enough that a page stays in the processor's cache from shredding to compression. */
    static final int FULL_BYTES = 256 << 10;

    static final int FULL_SLOTS = 1 << 16;

    final Levels repetitions = new Levels();
    final Levels definitions = new Levels();
    final ByteSink values = new ByteSink(16 << 10);
    int slots;
    int present;

    private int[] indexes = new int[1024];

    /** The values as entries of a dictionary, with room for at least this many. */
    int[] indexes(int room) {
        if (indexes.length < room) {
            indexes = Arrays.copyOf(indexes, room + room / 2);
        }
        return indexes;
    }

    boolean isFull() {
        return values.size() >= FULL_BYTES || slots >= FULL_SLOTS;
    }

    void clear() {
        repetitions.clear();
        definitions.clear();
        values.truncate(0);
        slots = 0;
        present = 0;
    }
}
