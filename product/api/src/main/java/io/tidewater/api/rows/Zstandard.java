package io.tidewater.api.rows;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Decompresses with contexts that are used again, since making one costs more than a small page does. Thread-safe. */
public final class Zstandard {
    private static final ConcurrentLinkedDeque<ZstdDecompressCtx> IDLE = new ConcurrentLinkedDeque<>();

    private Zstandard() {}

    /** Fills {@code out} from {@code outStart} and gives the count of bytes, or throws a {@code ZstdException}. */
    public static int decompress(byte[] in, int inStart, int inLength, byte[] out, int outStart) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(IDLE.poll(), ZstdDecompressCtx::new);
        try {
            return context.decompressByteArray(out, outStart, out.length - outStart, in, inStart, inLength);
        } finally {
            IDLE.push(context);
        }
    }
}
