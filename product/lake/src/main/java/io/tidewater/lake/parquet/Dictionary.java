package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import java.util.Arrays;

/**
 * The distinct values of one column chunk, for as long as the data shows that a dictionary pays.
 *
 * <p>Each value has a <em>key</em> of 64 bits, which is a number itself, or the hash of anything longer. A run of values gets
 * its keys, then its entries, and only then has its bytes copied or compared. Three plain loops are quicker than one that
 * does it all, and values that prove not to repeat are never copied.
 */
final class Dictionary {
    static final int MIN_SAMPLE = 256;
    static final long MIX = 0x9E3779B97F4A7C15L;

    /** Those of wyhash. With one for all, a value would collide with another that has its words in another order. */
    private static final long SALT_1 = 0x8BB84B93962EACC9L;

    private static final long SALT_2 = 0x4B33A62ED433D4A3L;
    private static final long SALT_3 = 0x4D5A2DA51DE1AA47L;

    private static final int MAX_BYTES = 1 << 20;
    private static final int RUN = 256;
    private static final int INITIAL_SLOTS = 1024;

    /** Values made to collide must not turn a merge quadratic: past this many probes in a run, the chunk goes plain. */
    private static final int MAX_PROBES = 16 * RUN;

    /** The dictionary page: the entries in the plain encoding. */
    private final ByteSink entries = new ByteSink(16 << 10);

    private final long[] runKeys = new long[RUN];
    private final int[] runStarts = new int[RUN + 1];

    /** Open addressing. A slot holds an entry's number plus one, or zero. */
    private int[] slots = new int[INITIAL_SLOTS];

    /** By what a slot holds. */
    private long[] keys = new long[INITIAL_SLOTS / 2 + 1];

    private int[] starts = new int[INITIAL_SLOTS / 2 + 1];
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
        out.gather(entries.array(), starts, indexes, count);
    }

    /** Ids and free text show themselves early, so they need waste only the hashing of a sample. */
    static boolean isHopeless(int distinct, int values) {
        return values >= MIN_SAMPLE && distinct > values * 0.9;
    }

    /**
     * Like {@link #lookUp} on an empty dictionary, but gives up if a sample of the values is {@link #isHopeless}, or if they
     * have so many distinct ones.
     */
    boolean lookUpIfRepeating(byte[] values, int from, int count, int width, int[] indexes, double tooMany) {
        return lookUp(values, from, count, width, indexes, Math.max(1, count / 16 / RUN) * RUN, tooMany);
    }

    /**
     * Gives each of the plain values that start at {@code from} its entry, adding new ones. False if there is no room, or two
     * values have one key. After that only the earlier entries are of use.
     */
    boolean lookUp(byte[] values, int from, int count, int width, int[] indexes) {
        return lookUp(values, from, count, width, indexes, count, Integer.MAX_VALUE);
    }

    private boolean lookUp(byte[] values, int from, int count, int width, int[] indexes, int sample, double tooMany) {
        boolean numbers = width == Integer.BYTES || width == Long.BYTES;
        for (int done = 0, at = from; done < count; done += RUN) {
            int some = Math.min(RUN, count - done);
            int known = size;
            if (2 * (size + some) > mask) {
                grow();
            }
            at = numbers ? readNumbers(values, at, some, width) : hashBytes(values, at, some, width);
            if (!findKeys(some, indexes, done)
                    || size >= tooMany
                    || (done + some == sample && sample < count && isHopeless(size, sample))
                    || !(numbers ? addNumbers(known, width) : addBytes(values, some, indexes, done, known))) {
                return false;
            }
        }
        return true;
    }

    private int readNumbers(byte[] values, int from, int count, int width) {
        for (int i = 0; i < count; i++) {
            runKeys[i] = width == Long.BYTES
                    ? LittleEndian.getLong(values, from + Long.BYTES * i)
                    : LittleEndian.getInt(values, from + Integer.BYTES * i);
        }
        return from + count * width;
    }

    private int hashBytes(byte[] values, int from, int count, int width) {
        int at = from;
        for (int i = 0; i < count; i++) {
            int end = at + Leaf.lengthAt(values, at, width);
            runStarts[i] = at;
            runKeys[i] = hash(values, at, end);
            at = end;
        }
        runStarts[count] = at;
        return at;
    }

    /** Whether a key is new is as good as random, so it is worked out, and no branch depends on it. */
    private boolean findKeys(int count, int[] indexes, int first) {
        int[] slots = this.slots;
        long[] keys = this.keys;
        int mask = this.mask;
        int size = this.size;
        int probes = 0;
        for (int i = 0; i < count; i++) {
            long key = runKeys[i];
            // An empty slot then ends the search as a match does.
            keys[0] = key;
            int slot = spread(key) & mask;
            while (keys[slots[slot]] != key) {
                slot = (slot + 1) & mask;
                if (++probes > MAX_PROBES) {
                    return false;
                }
            }
            int held = slots[slot];
            int ifNew = (held - 1) >> 31;
            size -= ifNew;
            held |= size & ifNew;
            slots[slot] = held;
            keys[held] = key;
            indexes[first + i] = held - 1;
        }
        this.size = size;
        return true;
    }

    private boolean addNumbers(int known, int width) {
        int at = entries.extend((size - known) * width + Long.BYTES);
        byte[] bytes = entries.array();
        for (int entry = known + 1; entry <= size; entry++) {
            LittleEndian.putLong(bytes, at, keys[entry]);
            at += width;
            starts[entry] = at;
        }
        entries.truncate(at);
        return at <= MAX_BYTES;
    }

    /** Copies the run's new values, and checks that the others are what their keys suggest. */
    private boolean addBytes(byte[] values, int count, int[] indexes, int first, int known) {
        for (int i = 0, next = known; i < count; i++) {
            int fresh = i;
            for (; i < count && indexes[first + i] == next; i++, next++) {
                starts[next + 1] = starts[next] + runStarts[i + 1] - runStarts[i];
            }
            if (i > fresh) {
                if (starts[next] > MAX_BYTES) {
                    return false;
                }
                int at = entries.extend(runStarts[i] - runStarts[fresh]);
                ByteSink.copy(values, runStarts[fresh], entries.array(), at, entries.size() - at);
            }
            if (i < count && !isEntry(indexes[first + i], values, runStarts[i], runStarts[i + 1])) {
                return false;
            }
        }
        return true;
    }

    /** {@code Arrays.equals} takes longer to set up than two words take to compare. */
    private boolean isEntry(int index, byte[] values, int at, int end) {
        byte[] entry = entries.array();
        int start = starts[index];
        int entryEnd = starts[index + 1];
        if (entryEnd - start != end - at) {
            return false;
        }
        return end - at > 2 * Long.BYTES
                ? Arrays.equals(entry, start, entryEnd, values, at, end)
                : firstWord(entry, start, entryEnd) == firstWord(values, at, end)
                        && lastWord(entry, start, entryEnd) == lastWord(values, at, end);
    }

    private void grow() {
        int capacity = 4 * (mask + 1);
        if (slots.length < capacity) {
            slots = new int[capacity];
            keys = Arrays.copyOf(keys, capacity / 2 + 1);
            starts = Arrays.copyOf(starts, capacity / 2 + 1);
        } else {
            Arrays.fill(slots, 0, capacity, 0);
        }
        mask = capacity - 1;
        for (int held = 1; held <= size; held++) {
            int slot = spread(keys[held]) & mask;
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = held;
        }
    }

    private static int spread(long key) {
        long mixed = key * MIX;
        return (int) (((mixed ^ (mixed >>> 29)) * MIX) >>> 32);
    }

    /** The words of a step overlap where the value is too short for them, since its length is as good as random too. */
    static long hash(byte[] bytes, int at, int end) {
        long hash = fold(firstWord(bytes, at, end) ^ MIX, lastWord(bytes, at, end) ^ SALT_1);
        int last = end - Long.BYTES;
        for (int word = at + Long.BYTES; word < last; word += 4 * Long.BYTES) {
            long a = LittleEndian.getLong(bytes, word);
            long b = LittleEndian.getLong(bytes, Math.min(word + Long.BYTES, last));
            long c = LittleEndian.getLong(bytes, Math.min(word + 2 * Long.BYTES, last));
            long d = LittleEndian.getLong(bytes, Math.min(word + 3 * Long.BYTES, last));
            hash = fold(a ^ SALT_2, b ^ hash) + fold(c ^ SALT_3, d ^ SALT_1);
        }
        return hash;
    }

    private static long fold(long a, long b) {
        return Math.multiplyHigh(a, b) ^ (a * b);
    }

    private static long firstWord(byte[] bytes, int at, int end) {
        return lastWord(bytes, at, Math.min(end, at + Long.BYTES));
    }

    /** A value's last eight bytes, or all of a shorter one. */
    private static long lastWord(byte[] bytes, int at, int end) {
        long word = end >= Long.BYTES
                ? LittleEndian.getLong(bytes, end - Long.BYTES)
                : LittleEndian.getLong(bytes, 0) << (Byte.SIZE * (Long.BYTES - end));
        return word >>> (Byte.SIZE * Math.max(0, Long.BYTES - (end - at)));
    }
}
