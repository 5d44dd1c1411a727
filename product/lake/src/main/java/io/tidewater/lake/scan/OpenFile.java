package io.tidewater.lake.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.stamp.FileStamps;
import io.tidewater.lake.stamp.Stamps;
import io.tidewater.parquet.ParquetReader;
import io.tidewater.parquet.RowGroupReader;
import io.tidewater.parquet.RowGroupReader.Range;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;

/** A data file whose last bytes have been fetched: all of a small one, or the end of a large one. */
public record OpenFile(LakeStore store, String key, DataFile file, byte[] tail) {
    /** Bytes that take about as long to transfer as a second request takes to start. */
    static final int CHEAP_BYTES = 1 << 20;

    private static final int FOOTER_GUESS_BYTES = ParquetReader.SHORT_FOOTER_BYTES;

    /** A store sends one request's bytes no faster than a scan decodes them, so longer ranges are fetched side by side. */
    private static final int MAX_RANGE_BYTES = 2 << 20;

    /** Twice what a file's footer is let grow to. */
    private static final int LONGEST_HELD_FOOTER_BYTES = 32 << 20;

    static long bytesToOpen(DataFile file) {
        return file.fileSizeInBytes() <= CHEAP_BYTES ? file.fileSizeInBytes() : FOOTER_GUESS_BYTES;
    }

    static CompletableFuture<OpenFile> open(LakeStore store, DataFile file) {
        String key = store.keyOf(file.location());
        long size = file.fileSizeInBytes();
        CompletableFuture<byte[]> tail = size <= CHEAP_BYTES
                ? store.fetch(key)
                : store.fetchRange(key, size - FOOTER_GUESS_BYTES, FOOTER_GUESS_BYTES);
        return tail.thenApply(bytes -> new OpenFile(store, key, file, bytes));
    }

    /** Opens it so that nothing blocks later. A footer that is too long for that is {@link ErrorCode#LIMIT_EXCEEDED}. */
    public static CompletableFuture<OpenFile> withFooter(LakeStore store, DataFile file) {
        return open(store, file).thenCompose(open -> {
            int length = open.footerLength();
            if (length <= open.tail.length) {
                return CompletableFuture.completedFuture(open);
            }
            if (length > LONGEST_HELD_FOOTER_BYTES) {
                throw new TidewaterException(ErrorCode.LIMIT_EXCEEDED, "the footer of " + open.key + " is too long");
            }
            return open.fetchInPieces(new Range(open.size() - length, length))
                    .thenApply(footer -> new OpenFile(store, open.key, file, footer));
        });
    }

    int footerLength() {
        return ParquetReader.footerLength(key, tail, size());
    }

    /** For a long footer that was not fetched this blocks, and so do its row groups. */
    public ParquetReader parseFooter() {
        return ParquetReader.ofDataFile(key, file.recordCount(), size(), tail, range -> {
            long inTail = range.offset() - (size() - tail.length);
            return inTail >= 0
                    ? ByteBuffer.wrap(tail, (int) inTail, range.length())
                    : ByteBuffer.wrap(Futures.await(store.fetchRange(key, range.offset(), range.length())));
        });
    }

    /** Fetches its rows' stamps. Decoding begins only when the result is taken. */
    public CompletableFuture<Supplier<Stamps>> fetchStamps() {
        FileStamps known = FileStamps.of(file);
        int length = known.storedBytes();
        if (length == 0) {
            return Futures.completed(() -> Stamps.of(known.newest(), file.recordCount()));
        }
        return Futures.done()
                .thenCompose(_ -> {
                    long offset = size() - footerLength() - length;
                    if (offset < 0) {
                        throw new TidewaterException(
                                ErrorCode.CORRUPT, "cannot read " + key + ": its stamps lie outside it");
                    }
                    long inTail = offset - (size() - tail.length);
                    return inTail >= 0
                            ? Futures.completed(Arrays.copyOfRange(tail, (int) inTail, (int) inTail + length))
                            : fetchInPieces(new Range(offset, length));
                })
                .thenApply(stored -> () -> Stamps.decode(key, file.recordCount(), stored));
    }

    private long size() {
        return file.fileSizeInBytes();
    }

    /** Fetches the group's columns. Decoding begins only when the result is taken. */
    public CompletableFuture<Supplier<Iterator<RowBatch>>> fetch(RowGroupReader group, Executor decoding) {
        return fetch(group, group.ranges()).thenApply(stored -> () -> group.batches(stored, decoding));
    }

    /** Fetches these ranges of the group, which are in order. It takes them from the whole file if only its checksum can vouch for them. */
    CompletableFuture<Function<Range, ByteBuffer>> fetch(RowGroupReader group, List<Range> ranges) {
        return fetch(ranges)
                .thenCompose(stored -> !isWhole() && group.needsWholeFileChecked(coalesce(ranges), stored)
                        ? store.fetch(key).thenCompose(whole -> new OpenFile(store, key, file, whole).fetch(ranges))
                        : Futures.completed(stored));
    }

    /** Fetches these ranges, which are in order, and gives any range within one of them. */
    private CompletableFuture<Function<Range, ByteBuffer>> fetch(List<Range> ranges) {
        var parts = new TreeMap<Long, CompletableFuture<byte[]>>();
        if (isWhole()) {
            parts.put(0L, CompletableFuture.completedFuture(tail));
        } else {
            for (Range range : coalesce(ranges)) {
                parts.put(range.offset(), fetchInPieces(range));
            }
        }
        return CompletableFuture.allOf(parts.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> range -> {
                    var part = Objects.requireNonNull(parts.floorEntry(range.offset()));
                    return ByteBuffer.wrap(
                            part.getValue().join(), (int) (range.offset() - part.getKey()), range.length());
                });
    }

    /** Whether its pages can be had without a read. */
    boolean isAtHand() {
        return isWhole() || store.holds(key);
    }

    boolean isWhole() {
        return tail.length == size();
    }

    private CompletableFuture<byte[]> fetchInPieces(Range range) {
        if (range.length() <= MAX_RANGE_BYTES) {
            return store.fetchRange(key, range.offset(), range.length());
        }
        // A wrong footer must not ask for more memory than its file could fill.
        if (range.offset() < 0 || range.end() > file.fileSizeInBytes()) {
            throw new TidewaterException(ErrorCode.CORRUPT, "cannot read " + key + ": a column lies outside the file");
        }
        byte[] whole = new byte[range.length()];
        return CompletableFuture.allOf(IntStream.range(0, Math.ceilDiv(whole.length, MAX_RANGE_BYTES))
                        .map(piece -> piece * MAX_RANGE_BYTES)
                        .mapToObj(at -> store.fetchRange(
                                        key, range.offset() + at, Math.min(MAX_RANGE_BYTES, whole.length - at))
                                .thenAccept(bytes -> System.arraycopy(bytes, 0, whole, at, bytes.length)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> whole);
    }

    private static List<Range> coalesce(List<Range> chunks) {
        var ranges = new ArrayList<Range>();
        for (Range chunk : chunks) {
            Range last = ranges.isEmpty() ? null : ranges.getLast();
            if (last != null
                    && chunk.offset() - last.end() < CHEAP_BYTES / 4
                    && chunk.end() - last.offset() <= MAX_RANGE_BYTES) {
                ranges.set(ranges.size() - 1, new Range(last.offset(), (int) (chunk.end() - last.offset())));
            } else {
                ranges.add(chunk);
            }
        }
        return ranges;
    }
}
