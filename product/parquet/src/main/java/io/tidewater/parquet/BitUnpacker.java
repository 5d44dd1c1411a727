package io.tidewater.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.Varint;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads Parquet's hybrid of run lengths and bit packing, any number of values at a time. */
public final class BitUnpacker {
    private final byte[] bytes;
    private final int end;
    private final int bits;
    private int at;
    private long leftInRun;
    private boolean packed;
    private int repeated;
    private long pending;
    private int pendingBits;

    public BitUnpacker(byte[] bytes, int from, int to, int bits) {
        if (bits < 0 || bits > Integer.SIZE || to > bytes.length) {
            throw new IllegalStateException("a page's packed values are malformed");
        }
        this.bytes = bytes;
        this.at = from;
        this.end = to;
        this.bits = bits;
    }

    public static int bitsFor(int maxValue) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
    }

    /** For numbers up to {@code most} that follow their length at the buffer's position, which moves past them. */
    public static BitUnpacker behindLength(ByteBuffer in, int most) {
        int length = Integer.reverseBytes(in.getInt());
        int from = in.arrayOffset() + in.position();
        in.position(in.position() + length);
        return new BitUnpacker(in.array(), from, from + length, bitsFor(most));
    }

    /** How many of the next values, up to {@code most}, are in one run. */
    public int nextRun(int most) {
        while (leftInRun == 0) {
            startRun();
        }
        return (int) Math.min(most, leftInRun);
    }

    /** Whether that run is of one value. */
    public boolean isRepeating() {
        return !packed;
    }

    /** Passes over some of such a run, and gives its value. */
    public int skipRepeats(int count) {
        leftInRun -= count;
        return repeated;
    }

    public void read(int[] out, int count) {
        for (int done = 0; done < count; ) {
            if (leftInRun == 0) {
                startRun();
            }
            int stop = (int) Math.min(count, done + leftInRun);
            if (packed) {
                unpack(out, done, stop);
            } else {
                Arrays.fill(out, done, stop, repeated);
            }
            leftInRun -= stop - done;
            done = stop;
        }
    }

    private void startRun() {
        var rest = ByteBuffer.wrap(bytes, at, end - at);
        long header = Varint.read(rest);
        at = rest.position();
        packed = (header & 1) == 1;
        leftInRun = packed ? (header >>> 1) * 8 : header >>> 1;
        repeated = 0;
        for (int shift = 0; !packed && shift < bits; shift += Byte.SIZE) {
            repeated |= nextByte() << shift;
        }
    }

    private void unpack(int[] out, int from, int to) {
        long mask = (1L << bits) - 1;
        for (int i = unpackWords(out, from, to); i < to; i++) {
            for (; pendingBits < bits; pendingBits += Byte.SIZE) {
                pending |= (long) nextByte() << pendingBits;
            }
            out[i] = (int) (pending & mask);
            pending >>>= bits;
            pendingBits -= bits;
        }
    }

    /** Takes each value with one load, as far as eight bytes can be read, and says where it stopped. */
    private int unpackWords(int[] out, int from, int to) {
        long mask = (1L << bits) - 1;
        long bit = (long) at * Byte.SIZE - pendingBits;
        int stop = bits == 0
                ? from
                : from + (int) Math.max(0, Math.min(((end - (long) Long.BYTES) * Byte.SIZE - bit) / bits, to - from));
        if (stop == from) {
            return from;
        }
        for (int i = from; i < stop; i++, bit += bits) {
            out[i] = (int) (LittleEndian.getLong(bytes, (int) (bit >>> 3)) >>> (bit & 7) & mask);
        }
        at = (int) ((bit + 7) >>> 3);
        pendingBits = (int) (-bit & 7);
        pending = (bytes[at - 1] & 0xFFL) >>> (Byte.SIZE - pendingBits);
        return stop;
    }

    private int nextByte() {
        if (at >= end) {
            throw new IllegalStateException("a page ends before its values do");
        }
        return bytes[at++] & 0xFF;
    }
}
