package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;

/**
 * Writes Parquet's hybrid of run lengths and bit packing, as a single run of either kind. Looking for shorter runs
 * would cost a branch for each value, and zstd finds them anyway.
 */
final class BitPacker {
    private BitPacker() {}

    static int bitsFor(int maxValue) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
    }

    static void writeHybrid(int[] values, int count, int bits, ByteSink out) {
        int same = 1;
        while (same < count && values[same] == values[0]) {
            same++;
        }
        if (same == count) {
            out.writeVarint(count << 1);
            for (int shift = 0; shift < bits; shift += Byte.SIZE) {
                out.write(values[0] >>> shift);
            }
        } else {
            out.writeVarint(Math.ceilDiv(count, 8) << 1 | 1);
            pack(values, count, bits, out);
        }
    }

    /** Packs values from the lowest bit up, padded with zeros to a multiple of eight values. */
    static void pack(int[] values, int count, int bits, ByteSink out) {
        int end = out.size() + Math.ceilDiv(count, 8) * bits;
        int at = out.extend(end - out.size());
        byte[] bytes = out.array();
        long pending = 0;
        int pendingBits = 0;
        for (int i = 0; i < count; i++) {
            pending |= (long) values[i] << pendingBits;
            pendingBits += bits;
            if (pendingBits >= Integer.SIZE) {
                LittleEndian.putInt(bytes, at, (int) pending);
                at += Integer.BYTES;
                pending >>>= Integer.SIZE;
                pendingBits -= Integer.SIZE;
            }
        }
        for (; at < end; pending >>>= Byte.SIZE) {
            bytes[at++] = (byte) pending;
        }
    }
}
