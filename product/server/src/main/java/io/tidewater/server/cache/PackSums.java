package io.tidewater.server.cache;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The checksums of a cached pack's chunks, which stay in memory. A pack's own checksums lie beside its bytes, so they cannot tell
 * it from another pack.
 */
final class PackSums {
    /** A gigabyte of packs takes a megabyte of sums. A read takes whole chunks, which are no larger than the pages that it takes anyway. */
    private static final int CHUNK_BYTES = 4 << 10;

    private final long size;
    private final int[] sums;

    PackSums(List<byte[]> pieces, long size) {
        this.size = size;
        this.sums = new int[Math.toIntExact(Math.ceilDiv(size, CHUNK_BYTES))];
        var sum = new CRC32C();
        long at = 0;
        for (byte[] piece : pieces) {
            for (int done = 0; done < piece.length; ) {
                if (at % CHUNK_BYTES == 0) {
                    sum.reset();
                }
                int step = (int) Math.min(piece.length - done, CHUNK_BYTES - at % CHUNK_BYTES);
                sum.update(piece, done, step);
                sums[(int) (at / CHUNK_BYTES)] = (int) sum.getValue();
                done += step;
                at += step;
            }
        }
    }

    long startOfChunkAt(long offset) {
        return offset - offset % CHUNK_BYTES;
    }

    long endOfChunkBefore(long offset) {
        return Math.min(size, startOfChunkAt(offset + CHUNK_BYTES - 1));
    }

    /** Whether the buffer holds the pack's whole chunks from {@code start} on. If so, its position moves to its limit. */
    boolean match(long start, ByteBuffer chunks) {
        var sum = new CRC32C();
        for (int at = 0, end = chunks.limit(); at < end; at += CHUNK_BYTES) {
            sum.reset();
            sum.update(chunks.limit(Math.min(end, at + CHUNK_BYTES)));
            if ((int) sum.getValue() != sums[(int) ((start + at) / CHUNK_BYTES)]) {
                return false;
            }
        }
        return true;
    }
}
