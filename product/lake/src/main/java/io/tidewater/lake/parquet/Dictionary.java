package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import java.util.Arrays;

/** The distinct values of one column chunk, for as long as the data shows that a dictionary pays. */
final class Dictionary {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MIN_SAMPLE = 256;
    private static final int INITIAL_SLOTS = 1024;
    private static final long MIX = 0x9E3779B97F4A7C15L;

    /** Values made to collide must not turn a merge quadratic: past this many probes, the chunk goes plain. */
    private static final int MAX_PROBES = 128;

    /** The dictionary page: the entries in the plain encoding. */
    private final ByteSink entries = new ByteSink(16 << 10);

    private int[] starts = new int[INITIAL_SLOTS];

    /** Open addressing. A slot holds a hash in its high half and an entry's number plus one in its low half. */
    private long[] slots = new long[INITIAL_SLOTS];

    private int mask;
    private int size;

    void clear() {
        entries.truncate(0);
        size = 0;
        mask = INITIAL_SLOTS - 1;
        Arrays.fill(slots, 0, INITIAL_SLOTS, 0);
    }

    ByteSink entries() {
        return entries;
    }

    int size() {
        return size;
    }

    int lengthOf(int entry) {
        return starts[entry + 1] - starts[entry];
    }

    /** The bytes of this entry and those after it. */
    int bytesFrom(int entry) {
        return entries.size() - starts[entry];
    }

    /** Keeps only the first entries. Nothing may be looked up afterwards. */
    void truncate(int count) {
        size = count;
        entries.truncate(starts[count]);
    }

    /** Writes these entries in the plain encoding. */
    void expand(int[] indexes, int count, ByteSink out) {
        for (int i = 0; i < count; i++) {
            out.write(entries.array(), starts[indexes[i]], lengthOf(indexes[i]));
        }
    }

    /** Ids and free text show themselves early, so they need waste only the hashing of a sample. */
    static boolean isHopeless(int distinct, int values) {
        return values >= MIN_SAMPLE && distinct > values * 0.9;
    }

    /** Like {@link #lookUp} on an empty dictionary, but gives up if a sample of the values is {@link #isHopeless}. */
    boolean lookUpIfRepeating(ByteSink values, int count, int width, int[] indexes) {
        return lookUp(values.array(), 0, count, width, indexes, Math.max(MIN_SAMPLE, count / 16));
    }

    /** Gives each of the plain values that start at {@code from} its entry, adding new ones. False if there is no room. */
    boolean lookUp(byte[] values, int from, int count, int width, int[] indexes) {
        return lookUp(values, from, count, width, indexes, count);
    }

    private boolean lookUp(byte[] values, int from, int count, int width, int[] indexes, int sample) {
        for (int i = 0, at = from; i < count; i++) {
            if (i == sample && isHopeless(size, sample)) {
                return false;
            }
            int length = Leaf.lengthAt(values, at, width);
            indexes[i] = indexOf(values, at, length);
            if (indexes[i] < 0) {
                return false;
            }
            at += length;
        }
        return true;
    }

    /** The value's entry, which is added if need be, or -1 if there is no room for it. */
    private int indexOf(byte[] values, int at, int length) {
        int hash = hash(values, at, length);
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int slot = (hash + probe) & mask;
            long held = slots[slot];
            if (held == 0) {
                return add(slot, hash, values, at, length);
            }
            int index = (int) held - 1;
            if ((int) (held >>> 32) == hash && isEntry(index, values, at, length)) {
                return index;
            }
        }
        return -1;
    }

    /** {@code Arrays.equals} takes longer to set up than most of these values take to compare. */
    private boolean isEntry(int index, byte[] values, int at, int length) {
        byte[] entry = entries.array();
        int start = starts[index];
        if (starts[index + 1] - start != length) {
            return false;
        }
        long difference = lastWord(entry, start, length) ^ lastWord(values, at, length);
        for (int word = 0; word < length - Long.BYTES; word += Long.BYTES) {
            difference |= LittleEndian.getLong(entry, start + word) ^ LittleEndian.getLong(values, at + word);
        }
        return difference == 0;
    }

    private int add(int slot, int hash, byte[] values, int at, int length) {
        if (length > MAX_BYTES - entries.size()) {
            return -1;
        }
        entries.write(values, at, length);
        size++;
        starts[size] = entries.size();
        slots[slot] = (long) hash << 32 | size;
        if (size * 2 > mask) {
            grow();
        }
        return size - 1;
    }

    private void grow() {
        long[] old = Arrays.copyOf(slots, mask + 1);
        int capacity = old.length * 4;
        if (slots.length < capacity) {
            slots = new long[capacity];
            starts = Arrays.copyOf(starts, capacity / 2 + 1);
        } else {
            Arrays.fill(slots, 0, capacity, 0);
        }
        mask = capacity - 1;
        for (long held : old) {
            if (held != 0) {
                int slot = (int) (held >>> 32) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = held;
            }
        }
    }

    private static int hash(byte[] bytes, int at, int length) {
        long hash = 0;
        for (int word = 0; word < length - Long.BYTES; word += Long.BYTES) {
            hash = Long.rotateLeft((hash ^ LittleEndian.getLong(bytes, at + word)) * MIX, 29);
        }
        hash = (hash ^ lastWord(bytes, at, length)) * MIX;
        return (int) (((hash ^ (hash >>> 29)) * MIX) >>> 32);
    }

    /** A value's last eight bytes, or all of a shorter one. No plain value is shorter than four. */
    private static long lastWord(byte[] bytes, int at, int length) {
        if (length >= Long.BYTES) {
            return LittleEndian.getLong(bytes, at + length - Long.BYTES);
        }
        return ((long) LittleEndian.getInt(bytes, at) << 32)
                | Integer.toUnsignedLong(LittleEndian.getInt(bytes, at + length - Integer.BYTES));
    }
}
