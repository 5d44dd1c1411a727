package io.tidewater.core.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/**
 * The buffers and the compressor that an object passes through on its way into or out of an envelope. Every row goes
 * through here, so they are used again rather than allocated. As a stream, it takes the payload.
 */
final class Scratch extends ByteArrayOutputStream {
    private static final int MOST_KEPT_BYTES = 4 << 20;
    private static final int SAMPLES = 2;
    private static final int SAMPLE_BYTES = 32 << 10;
    private static final ConcurrentLinkedDeque<Scratch> IDLE = new ConcurrentLinkedDeque<>();

    private final ZstdCompressCtx zstd = new ZstdCompressCtx();
    private byte[] compressed = new byte[Math.toIntExact(Zstd.compressBound(SAMPLE_BYTES))];

    private Scratch() {}

    static <T> T using(Function<Scratch, T> work) {
        Scratch scratch = Objects.requireNonNullElseGet(IDLE.poll(), Scratch::new);
        try {
            scratch.reset();
            return work.apply(scratch);
        } finally {
            if (scratch.buf.length > MOST_KEPT_BYTES || scratch.compressed.length > 2 * MOST_KEPT_BYTES) {
                scratch.zstd.close();
            } else {
                IDLE.push(scratch);
            }
        }
    }

    /** Room for a payload, in an array that may be longer. */
    byte[] room(int length) {
        if (buf.length < length) {
            buf = new byte[Math.max(length, Math.min(MOST_KEPT_BYTES, 2 * buf.length))];
        }
        return buf;
    }

    /** What has been written to the stream. */
    ByteBuffer contents() {
        return ByteBuffer.wrap(buf, 0, count);
    }

    /** About what share of a payload's bytes this level would save, by a piece from each half. A light level finds nothing in smaller pieces. */
    double estimateSaving(int level, ByteBuffer payload) {
        int size = payload.remaining();
        int samples = Math.clamp(size / SAMPLE_BYTES, 1, SAMPLES);
        int length = Math.min(size, SAMPLE_BYTES);
        long left = 0;
        zstd.setLevel(level);
        for (int sample = 0; sample < samples; sample++) {
            int from = payload.arrayOffset() + payload.position() + size / samples * sample;
            left += zstd.compressByteArray(compressed, 0, compressed.length, payload.array(), from, length);
        }
        return 1 - (double) left / (samples * length);
    }

    /** A new array with the contents, and this many bytes free before and after it. */
    byte[] copy(int before, int after) {
        var out = new byte[before + count + after];
        System.arraycopy(buf, 0, out, before, count);
        return out;
    }

    /** A new array with a payload as one Zstandard frame, and this many bytes free before and after it. */
    byte[] compress(int level, ByteBuffer payload, int before, int after) {
        int size = payload.remaining();
        int bound = Math.toIntExact(Zstd.compressBound(size));
        if (compressed.length < before + bound + after) {
            // One that is kept gets room to spare, so that it seldom grows again.
            int room = Math.max(bound, (int) Math.min(2L * bound, MOST_KEPT_BYTES));
            compressed = new byte[before + room + after];
        }
        int from = payload.arrayOffset() + payload.position();
        int length = zstd.setLevel(level).compressByteArray(compressed, before, bound, payload.array(), from, size);
        return Arrays.copyOf(compressed, before + length + after);
    }
}
