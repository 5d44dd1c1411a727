package io.tidewater.formats.arrow;

import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Decompresses one LZ4 frame of known length, the default of Feather files. pyarrow and Polars link its blocks, which
 * lz4-java refuses and Commons Compress reads very slowly. In one flat output array, linked blocks need no extra care.
 */
final class Lz4Frame {
    private static final int MAGIC = 0x184D2204;
    private static final int HAS_BLOCK_CHECKSUMS = 0x10;
    private static final int HAS_CONTENT_SIZE = 0x08;
    private static final int SHORTEST_MATCH = 4;

    /** One byte of input adds at most this much to a match. */
    private static final int BEST_RATIO = 255;

    private final ByteBuffer in;
    private final byte[] out;
    private int written;

    private Lz4Frame(ByteBuffer in, int length) {
        this.in = in;
        this.out = new byte[length];
    }

    /** The buffer must be little-endian. Checksums are passed over, as Arrow has none for its other buffers. */
    static byte[] decompress(ByteBuffer in, int length) {
        if (in.getInt() != MAGIC || length / BEST_RATIO > in.remaining()) {
            throw ArrowMessages.malformed("a buffer is not an LZ4 frame of its stated length");
        }
        return new Lz4Frame(in, length).readBlocks();
    }

    private byte[] readBlocks() {
        int flags = in.get();
        skip((flags & HAS_CONTENT_SIZE) == 0 ? 2 : 10);
        for (int size = in.getInt(); size != 0; size = in.getInt()) {
            if (size < 0) {
                copyLiterals(size & Integer.MAX_VALUE);
            } else {
                readSequences(Math.addExact(in.position(), size));
            }
            skip((flags & HAS_BLOCK_CHECKSUMS) == 0 ? 0 : 4);
        }
        if (written != out.length) {
            throw ArrowMessages.malformed("a buffer decompresses to less than its stated length");
        }
        return out;
    }

    /** A sequence is some literal bytes and then, except at the block's end, a match with earlier output. */
    private void readSequences(int end) {
        while (in.position() < end) {
            int token = in.get() & 0xFF;
            copyLiterals(readLength(token >>> 4));
            if (in.position() < end) {
                int distance = in.getChar();
                copyMatch(distance, readLength(token & 0xF) + SHORTEST_MATCH);
            }
        }
    }

    private int readLength(int start) {
        int length = start;
        for (int more = start == 0xF ? 0xFF : 0; more == 0xFF; length = Math.addExact(length, more)) {
            more = in.get() & 0xFF;
        }
        return length;
    }

    private void copyLiterals(int length) {
        in.get(out, written, length);
        written += length;
    }

    /** A match may overlap its own output, so it is copied in steps no longer than what is already there. */
    private void copyMatch(int distance, int length) {
        Objects.checkIndex(distance - 1, written);
        Objects.checkFromIndexSize(written, length, out.length);
        int source = written - distance;
        for (int end = written + length; written < end; ) {
            int step = Math.min(end - written, written - source);
            System.arraycopy(out, source, out, written, step);
            written += step;
        }
    }

    private void skip(int length) {
        in.position(in.position() + length);
    }
}
