package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;

/**
 * Writes Parquet's hybrid of run lengths and bit packing, as a single run of either kind. Looking for shorter runs
 * would cost a branch for each value, and zstd finds them anyway.
 */
final class BitPacker {
    /** Packed values come in groups of this many. */
    static final int GROUP = 8;

    private BitPacker() {}

    static void writeHybrid(int[] values, int count, int bits, ByteSink out) {
        int same = 1;
        while (same < count && values[same] == values[0]) {
            same++;
        }
        if (same == count) {
            writeRun(values[0], count, bits, out);
        } else {
            out.writeVarint(Math.ceilDiv(count, GROUP) << 1 | 1);
            pack(values, count, bits, out);
        }
    }

    static void writeRun(int value, int count, int bits, ByteSink out) {
        out.writeVarint(count << 1);
        for (int shift = 0; shift < bits; shift += Byte.SIZE) {
            out.write(value >>> shift);
        }
    }

    /** Packs values from the lowest bit up, padded with zeros to a multiple of eight values. */
    static void pack(int[] values, int count, int bits, ByteSink out) {
        int end = out.size() + Math.ceilDiv(count, GROUP) * bits;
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
