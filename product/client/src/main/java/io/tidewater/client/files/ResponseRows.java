package io.tidewater.client.files;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FilePart;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.parquet.ParquetReader;
import io.tidewater.parquet.RowGroupReader;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The batches of one response, in order, with its files fetched ahead and decoded. One thread reads it, and any may close it. */
public final class ResponseRows {
    private static final long MOST_BYTES_AHEAD =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);
    private static final int MOST_PARTS_AHEAD = 32;
    private static final Executor DECODING = decodingThreads();

    private final ScanStream.Reader frames;
    private final Store store;
    private final Deque<Ahead> ahead = new ConcurrentLinkedDeque<>();
    private long bytesAhead;
    private boolean ended;
    private boolean storeAnswered;
    private Iterator<RowBatch> decoding = Collections.emptyIterator();

    private sealed interface Ahead {}

    private record Batch(RowBatch rows) implements Ahead {}

    private record Part(FilePart part, CompletableFuture<byte[]> file, long bytes) implements Ahead {}

    /** It is thrown in its turn, so that the rows before it count as progress. */
    private record Failure(TidewaterException cause) implements Ahead {}

    public ResponseRows(ScanStream.Reader frames, Store store) {
        this.frames = frames;
        this.store = store;
    }

    /**
     * The next batch, or null after the last.
     *
     * @throws FilesFailed if the rest must be asked for in another way
     */
    public @Nullable RowBatch next() {
        while (true) {
            RowBatch decoded = decode(() -> decoding.hasNext() ? decoding.next() : null);
            if (decoded != null) {
                return decoded;
            }
            decoding = Collections.emptyIterator();
            readAhead();
            Ahead next = ahead.peek();
            if (next instanceof Part part) {
                byte[] file = await(part);
                bytesAhead -= part.bytes;
                decoding = decode(() -> batchesOf(part.part, file));
            }
            ahead.poll();
            if (next instanceof Failure failure) {
                throw failure.cause;
            }
            if (!(next instanceof Part)) {
                return next instanceof Batch batch ? batch.rows : null;
            }
        }
    }

    /** They end when they are idle. The common pool is the application's, which may keep it busy. */
    private static Executor decodingThreads() {
        int count = Runtime.getRuntime().availableProcessors();
        var pool = new ThreadPoolExecutor(
                count,
                count,
                5,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("tidewater-decode", true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Only a URL gains by being read early, and one is mostly followed by more. */
    private void readAhead() {
        while (!ended
                && (ahead.isEmpty()
                        || (ahead.getLast() instanceof Part last
                                && last.part.url() != null
                                && bytesAhead < MOST_BYTES_AHEAD
                                && ahead.size() < MOST_PARTS_AHEAD))) {
            try {
                Ahead next = frames.<Ahead>next(Batch::new, this::start);
                ended = next == null;
                if (next != null) {
                    ahead.add(next);
                }
            } catch (TidewaterException broken) {
                ahead.add(new Failure(broken));
            }
        }
    }

    private Part start(FilePart part) {
        long bytes = part.bytes().length
                + part.ranges().stream().mapToLong(FilePart.Range::length).sum();
        bytesAhead += bytes;
        return new Part(part, store.fetch(part), bytes);
    }

    /** A store that has answered for this response is given new URLs, since these may only have expired. */
    private byte[] await(Part part) {
        try {
            byte[] file = part.file.get();
            storeAnswered |= part.part.url() != null;
            return file;
        } catch (ExecutionException failed) {
            if (!storeAnswered) {
                store.leaveAlone();
            }
            throw new FilesFailed(storeAnswered ? FileSource.STORE : FileSource.NODE, failed);
        } catch (CancellationException closed) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "the response was closed", closed);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "the scan was interrupted: run it again", interrupted);
        }
    }

    private Iterator<RowBatch> batchesOf(FilePart part, byte[] file) {
        Schema schema = frames.schema();
        Function<RowGroupReader.Range, ByteBuffer> bytes =
                range -> ByteBuffer.wrap(file, (int) range.offset(), range.length());
        Iterator<RowBatch> stored = Iterators.flatMap(
                ParquetReader.ofDataFile("a table's file", part.rows(), file).rowGroups(schema), group -> {
                    if (part.url() != null
                            && group.needsWholeFileChecked(List.of(new RowGroupReader.Range(0, file.length)), bytes)) {
                        throw new TidewaterException(ErrorCode.CORRUPT, "only a node can check this file's pages");
                    }
                    return group.batches(bytes, DECODING);
                });
        var passed = new AtomicLong();
        return Iterators.flatMap(stored, batch -> {
            long first = passed.getAndAdd(batch.rowCount());
            long from = Math.max(0, part.from() - first);
            long to = Math.min(batch.rowCount(), part.to() - first);
            return from < to
                    ? Projections.inSlices(batch.slice((int) from, (int) to), schema)
                    : Collections.emptyIterator();
        });
    }

    /** The node reads the file for itself, and so can say whether it is damaged. A {@link LinkageError} is zstd's library. */
    private static <T extends @Nullable Object> T decode(Supplier<T> step) {
        try {
            return step.get();
        } catch (TidewaterException | LinkageError undecodable) {
            throw new FilesFailed(FileSource.OFF, undecodable);
        }
    }

    public void close() {
        for (Ahead next : ahead) {
            if (next instanceof Part part) {
                part.file.cancel(false);
            }
        }
    }
}
