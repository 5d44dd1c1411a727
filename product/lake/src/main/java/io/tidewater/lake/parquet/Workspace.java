package io.tidewater.lake.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.parquet.BitUnpacker;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;

/** The buffers and the compressor that encode a row group. Reusing them is most of what makes a small file cheap. */
final class Workspace implements AutoCloseable {
    private static final int ZSTD_LEVEL = 1;

    /** Zstandard is quick to give up on a smaller page, and a wide file of them is not worth writing again. */
    private static final int LEAST_RAW_BYTES = 64;

    /**
     * Up to this size that level searches harder than above it, with a table four times as large. A pack's pages are mostly so
     * small, and they get the larger ones' parameters: a sixth less time, for 1 to 3% more bytes until they are compacted.
     */
    private static final int SMALL_PAGE_BYTES = 16 << 10;

    private static final int SMALL_PAGE_HASH_BITS = 13;
    private static final int SMALL_PAGE_MATCH_BYTES = 6;

    private static final int MAX_IDLE_BYTES = 8 << 20;
    /** Buffers only grow, so a pool that kept every workspace would creep up to the largest size for each of them. */
    private static final long LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final BlockingDeque<Workspace> IDLE =
            new LinkedBlockingDeque<>(2 * Runtime.getRuntime().availableProcessors());

    final OpenPage page = new OpenPage();
    final Dictionary dictionary = new Dictionary();
    /** A page before compression. */
    final ByteSink body = new ByteSink(16 << 10);
    /** The chunk's finished pages. */
    final ByteSink pages = new ByteSink(16 << 10);

    /** Writes to those pages. */
    final Thrift headers = new Thrift(pages);

    /** A block or a file in the making. */
    final ByteSink block = new ByteSink(16 << 10);

    private final ByteSink compressed = new ByteSink(16 << 10);
    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    private Effort effort = Effort.COMPRESS;
    private boolean isSetForSmall;
    private long rawBytes;
    private int[] integers = new int[0];
    private int[] otherIntegers = new int[0];
    private final long madeNanos = System.nanoTime();

    private Workspace() {}

    static Workspace borrow() {
        return borrow(Effort.COMPRESS);
    }

    static Workspace borrow(Effort effort) {
        Workspace idle = IDLE.pollFirst();
        Workspace work = idle == null ? new Workspace() : idle;
        work.effort = effort;
        work.rawBytes = 0;
        return work;
    }

    /** What it has left uncompressed since it was borrowed. */
    long rawBytes() {
        return rawBytes;
    }

    /** Scratch space, until the next call. */
    int[] integers(int count) {
        if (integers.length < count) {
            integers = new int[count + count / 2];
        }
        return integers;
    }

    /** The same again, for a caller that needs two at once. */
    int[] otherIntegers(int count) {
        if (otherIntegers.length < count) {
            otherIntegers = new int[count + count / 2];
        }
        return otherIntegers;
    }

    boolean copies() {
        return effort == Effort.COPY;
    }

    /** The bytes as a Zstandard frame, until the next call. */
    ByteSink compress(ByteSink source) {
        compressed.truncate(0);
        if (copies() && source.size() >= LEAST_RAW_BYTES) {
            rawBytes += source.size();
            RawFrames.write(source, compressed);
            return compressed;
        }
        if (isSetForSmall != (source.size() <= SMALL_PAGE_BYTES)) {
            isSetForSmall = !isSetForSmall;
            // Zero leaves it to the level.
            zstd.setHashLog(isSetForSmall ? SMALL_PAGE_HASH_BITS : 0)
                    .setMinMatch(isSetForSmall ? SMALL_PAGE_MATCH_BYTES : 0);
        }
        int bound = Math.toIntExact(Zstd.compressBound(source.size()));
        compressed.extend(bound);
        compressed.truncate(zstd.compressByteArray(compressed.array(), 0, bound, source.array(), 0, source.size()));
        return compressed;
    }

    /** Adds the next values to {@code out}, as a byte each. */
    void unpackBytes(BitUnpacker in, int count, ByteSink out) {
        int[] values = integers(count);
        in.read(values, count);
        int start = out.extend(count);
        byte[] narrow = out.array();
        for (int i = 0; i < count; i++) {
            narrow[start + i] = (byte) values[i];
        }
    }

    @Override
    public void close() {
        closeAt(System.nanoTime());
    }

    void closeAt(long nowNanos) {
        boolean swollen =
                (long) pages.array().length + block.array().length + compressed.array().length + 4L * integers.length
                        > MAX_IDLE_BYTES;
        if (swollen || nowNanos - madeNanos > LIFE_NANOS || !IDLE.offerFirst(this)) {
            zstd.close();
        }
        Workspace stalest = IDLE.peekLast();
        if (stalest != null && nowNanos - stalest.madeNanos > LIFE_NANOS && IDLE.removeLastOccurrence(stalest)) {
            stalest.zstd.close();
        }
    }
}
