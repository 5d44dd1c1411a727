package io.tidewater.lake.keys;

import io.tidewater.api.table.PrimaryKey;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hash table with one row for each key among a commit's new rows, against which the older files are scanned. One thread fills it.
 * Any number may then scan files, since only one older row stands for a key (rule K1), and so no two of them touch one slot.
 */
final class KeyTable {

    /** Which of two rows of a key stands. */
    enum Rule {
        LAST,
        FIRST,
        /** The higher version, and of equal ones the later. */
        HIGHEST;

        static Rule of(PrimaryKey key) {
            return key.keepFirst() ? FIRST : key.versionFieldId() != null ? HIGHEST : LAST;
        }
    }

    /** Is told of a row of the new file with this index. */
    interface Rows {
        void add(int file, int row);
    }

    /** Writers choose their keys, and must not be able to choose their slots. */
    private static final long SALT = new SecureRandom().nextLong();

    /** So one older key in 32 passes the filter in vain, and a filter for 300,000 keys stays in a core's cache. */
    private static final int FILTER_BITS_FOR_A_KEY = 32;

    /** A few new keys get a larger filter if there are many older ones, since each that passes in vain costs ten that do not. */
    private static final int AMPLE_FILTER_BITS = 1 << 21;

    /** A file with fewer rows is scanned, since that takes less time than sorting the new keys may. */
    private static final int LEAST_SEARCHED_ROWS = 1 << 16;

    private static final long EMPTY = 0;

    private final Rule rule;
    private final boolean isHashed;
    private final long[] low;
    private final long[] high;
    private final long[] versions;

    /** The file's index plus 1 in the upper half, and the row in the lower. */
    private final long[] places;

    private final boolean[] lost;
    private final long[] filter;
    private final int filterShift;
    private int size;
    private long @Nullable [] sorted;

    /** @param olderRows how many keys will be scanned against it */
    KeyTable(Rule rule, boolean isHashed, int mostKeys, long olderRows) {
        int slots = slotsFor(mostKeys);
        this.rule = rule;
        this.isHashed = isHashed;
        this.low = new long[slots];
        this.high = new long[isHashed ? slots : 0];
        this.versions = new long[rule == Rule.HIGHEST ? slots : 0];
        this.places = new long[slots];
        this.lost = new boolean[slots];
        this.filter = new long
                [(int) Math.max(
                                slots / 2L * FILTER_BITS_FOR_A_KEY,
                                Math.min(AMPLE_FILTER_BITS, Long.highestOneBit(olderRows / 8)))
                        / Long.SIZE];
        this.filterShift = Long.SIZE - Integer.numberOfTrailingZeros(filter.length * Long.SIZE);
    }

    /** @param rowBytes as {@link KeyColumns#rowBytes} */
    static long bytesFor(int mostKeys, int rowBytes) {
        return (long) slotsFor(mostKeys) * (rowBytes + Long.BYTES + 1 + FILTER_BITS_FOR_A_KEY / 2 / Byte.SIZE);
    }

    private static int slotsFor(int mostKeys) {
        return Integer.highestOneBit(3 * Math.max(mostKeys, 16));
    }

    /** Which of so many sweeps takes this key. */
    static int sweepOf(long identity, int sweeps) {
        return sweeps == 1 ? 0 : (int) (((mix(identity) >>> Integer.SIZE) * sweeps) >>> Integer.SIZE);
    }

    /** Takes a row that comes after all that it has taken, and tells of whichever row loses if it has the key already. */
    void add(FileKeys keys, int file, int row, Rows superseded) {
        int slot = slotOf(keys, row);
        long held = places[slot];
        if (held == EMPTY) {
            if (++size == places.length) {
                throw new IllegalStateException("a table of " + size + " keys is full");
            }
            low[slot] = keys.low()[row];
            if (isHashed) {
                high[slot] = keys.high()[row];
            }
            long bit = filterBitOf(low[slot], filterShift);
            filter[(int) (bit / Long.SIZE)] |= 1L << bit;
        } else if (rule == Rule.FIRST || (rule == Rule.HIGHEST && keys.versions()[row] < versions[slot])) {
            superseded.add(file, row);
            return;
        } else {
            tell(superseded, held);
        }
        places[slot] = ((file + 1L) << Integer.SIZE) | row;
        if (rule == Rule.HIGHEST) {
            versions[slot] = keys.versions()[row];
        }
    }

    /**
     * Returns the standing rows of an older file that new rows supersede. Where the older row stays, the new one is noted for {@link
     * #forEachLoser}.
     */
    BitSet scan(FileKeys older, BitSet supersededAlready) {
        var hit = new BitSet();
        if (older.ascends() && older.rows() >= LEAST_SEARCHED_ROWS) {
            search(older, supersededAlready, hit);
            return hit;
        }
        long[] identities = older.low();
        long[] bits = filter;
        int shift = filterShift;
        for (int row = 0; row < identities.length; row++) {
            long bit = filterBitOf(identities[row], shift);
            if ((bits[(int) (bit >>> 6)] & (1L << bit)) != 0 && !supersededAlready.get(row)) {
                judge(older, row, hit);
            }
        }
        return hit;
    }

    /** Looks the new keys up in a file whose keys ascend, so that the time hardly depends on its size. */
    private void search(FileKeys older, BitSet supersededAlready, BitSet hit) {
        long[] own = sorted();
        long[] stored = older.low();
        int row = 0;
        for (int at = firstFrom(own, 0, stored[0]); at < own.length && own[at] <= stored[stored.length - 1]; at++) {
            row = firstFrom(stored, row, own[at]);
            if (stored[row] == own[at] && !supersededAlready.get(row)) {
                judge(older, row, hit);
            }
        }
    }

    private void judge(FileKeys older, int row, BitSet hit) {
        int slot = slotOf(older, row);
        if (places[slot] == EMPTY) {
            return;
        }
        if (rule == Rule.FIRST || (rule == Rule.HIGHEST && older.versions()[row] > versions[slot])) {
            lost[slot] = true;
        } else {
            hit.set(row);
        }
    }

    /** The new rows that lost to older ones. */
    void forEachLoser(Rows superseded) {
        for (int slot = 0; slot < lost.length; slot++) {
            if (lost[slot]) {
                tell(superseded, places[slot]);
            }
        }
    }

    /** For keys that are not hashed. Both ends count. */
    boolean hasAnyBetween(long least, long greatest) {
        long[] own = sorted();
        int first = firstFrom(own, 0, least);
        return first < own.length && own[first] <= greatest;
    }

    int size() {
        return size;
    }

    private synchronized long[] sorted() {
        if (sorted == null) {
            sorted = IntStream.range(0, low.length)
                    .filter(slot -> places[slot] != EMPTY)
                    .mapToLong(slot -> low[slot])
                    .toArray();
            Arrays.sort(sorted);
        }
        return sorted;
    }

    /** The index, from {@code start} on, of the first of these ascending numbers that is at least {@code number}. It looks near the start first. */
    private static int firstFrom(long[] ascending, int start, long number) {
        int from = start;
        int step = 16;
        for (; step < ascending.length - from && ascending[from + step] < number; step *= 2) {
            from += step;
        }
        int found = Arrays.binarySearch(ascending, from, from + Math.min(step, ascending.length - from), number);
        return found >= 0 ? found : ~found;
    }

    private static void tell(Rows rows, long place) {
        rows.add((int) (place >>> Integer.SIZE) - 1, (int) place);
    }

    /** The key's slot, or the empty one where it would go. */
    private int slotOf(FileKeys keys, int row) {
        long identity = keys.low()[row];
        int mask = places.length - 1;
        int slot = (int) mix(identity) & mask;
        while (places[slot] != EMPTY && (low[slot] != identity || (isHashed && high[slot] != keys.high()[row]))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    /** One multiplication, since every older key takes this step. A bad spread would only let more keys pass. */
    private static long filterBitOf(long identity, int shift) {
        return (identity * 0x9E3779B97F4A7C15L) >>> shift;
    }

    /** The finishing steps of SplitMix64. */
    private static long mix(long identity) {
        long mixed = identity + SALT;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
