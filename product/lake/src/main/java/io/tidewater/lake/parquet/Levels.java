package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.parquet.BitUnpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A page's repetition or definition levels: a byte for each, except that a long run is only counted. A list that is null
 * has a level in every leaf below it, so a few rows' bytes can stand for billions of levels.
 */
final class Levels {
    /** Shorter runs are packed with their neighbours. A run must be able to lend seven levels to fill their last group. */
    private static final int LONG_RUN = 32;

    private static final class Run {
        /** How many of the single levels come before it. */
        final int after;

        final int level;
        int count;

        Run(int after, int level, int count) {
            this.after = after;
            this.level = level;
            this.count = count;
        }
    }

    private final ByteSink singles = new ByteSink(1024);
    private final List<Run> runs = new ArrayList<>();

    void add(int level, int count) {
        int floor = runs.isEmpty() ? 0 : runs.getLast().after;
        if (!runs.isEmpty() && floor == singles.size() && runs.getLast().level == level) {
            runs.getLast().count += count;
        } else if (count == 1) {
            singles.write(level);
        } else if (count < LONG_RUN) {
            singles.fill(level, count);
        } else {
            int start = singles.size();
            while (start > floor && singles.array()[start - 1] == level) {
                start--;
            }
            runs.add(new Run(start, level, count + singles.size() - start));
            singles.truncate(start);
        }
    }

    /** The levels of an optional column that has no parent. */
    void addUnless(boolean[] nulls, int from, int to) {
        int at = singles.extend(to - from) - from;
        byte[] levels = singles.array();
        for (int slot = from; slot < to; slot++) {
            levels[at + slot] = (byte) (nulls[slot] ? 0 : 1);
        }
    }

    /** The same from a bitmap, which has a bit set for each null. */
    void addUnless(byte[] bytes, int bitmap, int count) {
        int at = singles.extend(count);
        byte[] levels = singles.array();
        for (int slot = 0; slot < count; slot++) {
            levels[at + slot] = (byte) (~bytes[bitmap + (slot >>> 3)] >> (slot & 7) & 1);
        }
    }

    /** Adds the levels that {@link #write} put at the segment's position, and moves past them. */
    void read(ByteBuffer segment, int count, int most, Workspace work) {
        BitUnpacker in = BitUnpacker.behindLength(segment, most);
        for (int left = count, some; left > 0; left -= some) {
            some = in.nextRun(left);
            if (in.isRepeating()) {
                add(in.skipRepeats(some), some);
            } else {
                work.unpackBytes(in, some, singles);
            }
        }
    }

    /** Writes Parquet's hybrid of runs and packed bits, behind its length. */
    void write(int most, Workspace work, ByteSink out) {
        int lengthAt = out.extend(Integer.BYTES);
        int bits = BitUnpacker.bitsFor(most);
        int from = 0;
        for (Run run : runs) {
            int before = run.after - from;
            int lent = Math.floorMod(-before, BitPacker.GROUP);
            if (before > 0) {
                int[] levels = singles.widen(from, run.after, work.integers(before + lent));
                Arrays.fill(levels, before, before + lent, run.level);
                BitPacker.writeHybrid(levels, before + lent, bits, out);
            }
            BitPacker.writeRun(run.level, run.count - lent, bits, out);
            from = run.after;
        }
        int rest = singles.size() - from;
        if (rest > 0) {
            BitPacker.writeHybrid(singles.widen(from, singles.size(), work.integers(rest)), rest, bits, out);
        }
        LittleEndian.putInt(out.array(), lengthAt, out.size() - lengthAt - Integer.BYTES);
    }

    /** How many single levels and runs it holds. Adding, writing and reading take a step for each. */
    int entries() {
        return singles.size() + runs.size();
    }

    void clear() {
        singles.truncate(0);
        runs.clear();
    }
}
