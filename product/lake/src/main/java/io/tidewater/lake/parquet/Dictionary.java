package io.tidewater.lake.parquet;

import static io.tidewater.api.rows.LittleEndian.getInt;
import static io.tidewater.api.rows.LittleEndian.getLong;

import java.util.Arrays;

/**
 * The distinct values of one column chunk, for as long as the data shows that a dictionary pays. Each is found by a key
 * of two words. For a short value those are its first and last bytes, which are all of it. For a long one they are its
 * first bytes and a hash.
 */
final class Dictionary {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MIN_SAMPLE = 256;
    private static final int SHORT_BYTES = 2 * Long.BYTES;
    private static final int LEAST_SLOTS = 64;

    /** A table that starts larger is slow to clear, for what may be a few distinct values. */
    private static final int MOST_FIRST_SLOTS = 16 << 10;

    /** Values made to collide must not turn a merge quadratic: past this many probes, the chunk goes plain. */
    private static final int MAX_PROBES = 128;

    private static final long MIX = 0x9E3779B97F4A7C15L;
    private static final long OTHER_MIX = 0xC2B2AE3D27D4EB4FL;

    /** The dictionary page: the entries in the plain encoding. */
    private final ByteSink entries = new ByteSink(16 << 10);

    private int[] starts = new int[1024];
    private long[] keys = new long[2 * 1024];

    /** Open addressing. A slot holds an entry's number plus one. */
    private int[] slots = new int[MOST_FIRST_SLOTS];

    private int mask;
    private int size;

    /** Makes ready for about so many values. */
    void clear(long values) {
        entries.truncate(0);
        size = 0;
        resize(Integer.highestOneBit(Math.clamp(16 * values, LEAST_SLOTS, MOST_FIRST_SLOTS)));
    }

    ByteSink entries() {
        return entries;
    }

    int size() {
        return size;
    }

    /** What its tables have grown to. */
    long tableBytes() {
        return 4L * slots.length + 8L * keys.length;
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
        int sample = Math.min(count, Math.max(MIN_SAMPLE, count / 16));
        int rest = lookUp(values.array(), 0, width, indexes, 0, sample);
        return rest >= 0
                && (sample == count
                        || (!isHopeless(size, sample)
                                && lookUp(values.array(), rest, width, indexes, sample, count) >= 0));
    }

    /** Gives each of the plain values that start at {@code from} its entry, adding new ones. False if there is no room. */
    boolean lookUp(byte[] values, int from, int count, int width, int[] indexes) {
        return lookUp(values, from, width, indexes, 0, count) >= 0;
    }

    /** Gives where the values end, or -1. No plain value is shorter than four bytes. */
    private int lookUp(byte[] values, int from, int width, int[] indexes, int firstIndex, int endIndex) {
        int at = from;
        for (int i = firstIndex; i < endIndex; i++) {
            int length = Leaf.lengthAt(values, at, width);
            long head;
            long tail;
            if (length < Long.BYTES) {
                head = getInt(values, at);
                tail = getInt(values, at + length - Integer.BYTES);
            } else {
                head = getLong(values, at);
                tail = length <= SHORT_BYTES ? getLong(values, at + length - Long.BYTES) : hash(values, at, length);
            }
            int slot = slotOf(head, tail);
            int entry = slots[slot] - 1;
            for (int probes = 0; entry >= 0 && !isEntry(entry, head, tail, values, at, length); probes++) {
                if (probes == MAX_PROBES) {
                    return -1;
                }
                slot = (slot + 1) & mask;
                entry = slots[slot] - 1;
            }
            if (entry < 0) {
                if (length > MAX_BYTES - entries.size()) {
                    return -1;
                }
                entry = size;
                entries.write(values, at, length);
                add(slot, head, tail);
            }
            indexes[i] = entry;
            at += length;
        }
        return at;
    }

    /** A value whose length varies starts with it, so equal heads mean equal lengths. */
    private boolean isEntry(int entry, long head, long tail, byte[] values, int at, int length) {
        return ((keys[2 * entry] ^ head) | (keys[2 * entry + 1] ^ tail)) == 0
                && (length <= SHORT_BYTES
                        || Arrays.equals(entries.array(), starts[entry], starts[entry + 1], values, at, at + length));
    }

    private void add(int slot, long head, long tail) {
        keys[2 * size] = head;
        keys[2 * size + 1] = tail;
        slots[slot] = ++size;
        starts[size] = entries.size();
        if (size + 1 == starts.length || 4 * size > mask) {
            grow();
        }
    }

    /** The table stays sparse, since each collision is a branch that the processor cannot foresee. */
    private void grow() {
        if (size + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
            keys = Arrays.copyOf(keys, 2 * starts.length);
        }
        if (4 * size > mask) {
            resize(4 * (mask + 1));
        }
    }

    private void resize(int capacity) {
        if (slots.length < capacity) {
            slots = new int[capacity];
        } else {
            Arrays.fill(slots, 0, capacity, 0);
        }
        mask = capacity - 1;
        for (int entry = 0; entry < size; entry++) {
            int slot = slotOf(keys[2 * entry], keys[2 * entry + 1]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = entry + 1;
        }
    }

    private int slotOf(long head, long tail) {
        return (int) (mix(head, tail) >>> 32) & mask;
    }

    /** Of a long value's bytes after its head, 32 at a time. Words that would pass its end overlap the last instead. */
    private static long hash(byte[] bytes, int from, int length) {
        int last = from + length - Long.BYTES;
        long hash = 0;
        int at = from + Long.BYTES;
        do {
            hash = mix(getLong(bytes, Math.min(at, last)) ^ hash, getLong(bytes, Math.min(at + 8, last)))
                    + 3 * mix(getLong(bytes, Math.min(at + 16, last)), getLong(bytes, Math.min(at + 24, last)));
            at += 32;
        } while (at < from + length);
        return hash;
    }

    private static long mix(long one, long other) {
        return ((one ^ MIX) * (other ^ OTHER_MIX)) ^ Math.multiplyHigh(one ^ MIX, other ^ OTHER_MIX);
    }
}
