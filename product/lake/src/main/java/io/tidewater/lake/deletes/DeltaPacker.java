package io.tidewater.lake.deletes;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.Varint;
import java.util.Arrays;
import java.util.BitSet;

/** Writes ascending positions in Parquet's encoding {@code DELTA_BINARY_PACKED}. Used once. */
final class DeltaPacker {

    private static final int MINIBLOCKS = 4;
    private static final int MINIBLOCK_VALUES = 32;
    private static final int BLOCK_VALUES = MINIBLOCKS * MINIBLOCK_VALUES;
    private static final int LONGEST_BLOCK_BYTES = 1 + MINIBLOCKS + BLOCK_VALUES * Integer.BYTES;

    /** For each position of the open block, how many were skipped before it. */
    private final int[] gaps = new int[BLOCK_VALUES];

    private byte[] out;
    private int size;

    private DeltaPacker(int count) {
        out = new byte[count + LONGEST_BLOCK_BYTES];
    }

    /** @param count of the positions, which is at least 1 */
    static byte[] pack(BitSet positions, int count) {
        return new DeltaPacker(count).write(positions, count);
    }

    private byte[] write(BitSet positions, int count) {
        int last = positions.nextSetBit(0);
        writeNumber(BLOCK_VALUES);
        writeNumber(MINIBLOCKS);
        writeNumber(count);
        writeSigned(last);
        long[] words = positions.toLongArray();
        words[last / Long.SIZE] &= ~(1L << last);
        int open = 0;
        for (int at = 0; at < words.length; at++) {
            for (long word = words[at]; word != 0; word &= word - 1) {
                int position = at * Long.SIZE + Long.numberOfTrailingZeros(word);
                gaps[open++] = position - last - 1;
                last = position;
                if (open == BLOCK_VALUES) {
                    writeBlock(open);
                    open = 0;
                }
            }
        }
        if (open > 0) {
            Arrays.fill(gaps, open, BLOCK_VALUES, 0);
            writeBlock(open);
        }
        return Arrays.copyOf(out, size);
    }

    private void writeBlock(int values) {
        if (out.length - size < LONGEST_BLOCK_BYTES) {
            out = Arrays.copyOf(out, 2 * out.length);
        }
        // The block's least difference, which a reader adds to each gap.
        writeSigned(1);
        int widthsAt = size;
        size += MINIBLOCKS;
        for (int from = 0; from < values; from += MINIBLOCK_VALUES) {
            out[widthsAt + from / MINIBLOCK_VALUES] = (byte) writeMiniblock(from);
        }
    }

    /** Returns how many bits it gave to each value. */
    private int writeMiniblock(int from) {
        int any = 0;
        for (int i = from; i < from + MINIBLOCK_VALUES; i++) {
            any |= gaps[i];
        }
        int width = Integer.SIZE - Integer.numberOfLeadingZeros(any);
        long pending = 0;
        int bits = 0;
        for (int i = from; i < from + MINIBLOCK_VALUES; i++) {
            pending |= (long) gaps[i] << bits;
            bits += width;
            if (bits >= Integer.SIZE) {
                LittleEndian.putInt(out, size, (int) pending);
                size += Integer.BYTES;
                pending >>>= Integer.SIZE;
                bits -= Integer.SIZE;
            }
        }
        return width;
    }

    /** In zigzag form, which doubles a number that is not negative. */
    private void writeSigned(int number) {
        writeNumber(Math.multiplyExact(2, number));
    }

    private void writeNumber(int number) {
        Varint.write(number, out, size);
        size += Varint.sizeOf(number);
    }
}
