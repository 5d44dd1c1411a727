package io.tidewater.core.pack;

import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * The arrays that passes read packs into. They are used again, since a new array of several megabytes can start a collection of the whole
 * heap in the middle of a burst. The last one used is taken first, because the processor still has it in its cache. Thread-safe.
 */
public final class ReadBuffers {
    /** Leaves room for an array's header, so that the sizes below fill the heap's regions and no more. */
    private static final int HEADER_BYTES = 64;

    /** Enough for most tables. */
    private static final ReadBuffers SMALL = new ReadBuffers((2 << 20) - HEADER_BYTES);

    /** Enough for a piece of a pass. */
    private static final ReadBuffers LARGE = new ReadBuffers((20 << 20) - HEADER_BYTES);

    private final int sizeBytes;
    private final int mostKept;
    private final BlockingDeque<byte[]> idle = new LinkedBlockingDeque<>();

    /** It keeps one for each core, but no more than a 64th of the heap. */
    private ReadBuffers(int sizeBytes) {
        Runtime runtime = Runtime.getRuntime();
        this.sizeBytes = sizeBytes;
        this.mostKept = Math.clamp(runtime.maxMemory() / 64 / sizeBytes, 0, runtime.availableProcessors());
    }

    /** Makes the large arrays now, for a node that expects bursts. Until then a large pass gets an array of its own. */
    public static void prepareForBursts() {
        while (LARGE.idle.size() < LARGE.mostKept) {
            LARGE.idle.add(new byte[LARGE.sizeBytes]);
        }
    }

    /** An array of at least this size, with any contents. */
    static byte[] take(int bytes) {
        ReadBuffers kind = bytes <= SMALL.sizeBytes ? SMALL : LARGE;
        byte[] found = bytes <= kind.sizeBytes ? kind.idle.pollFirst() : null;
        return found != null ? found : new byte[bytes <= SMALL.sizeBytes ? SMALL.sizeBytes : bytes];
    }

    static void giveBack(byte[] buffer) {
        ReadBuffers kind = buffer.length <= SMALL.sizeBytes ? SMALL : LARGE;
        if (buffer.length == kind.sizeBytes && kind.idle.size() < kind.mostKept) {
            kind.idle.addFirst(buffer);
        }
    }
}
