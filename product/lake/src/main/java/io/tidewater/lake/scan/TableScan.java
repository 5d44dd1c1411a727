package io.tidewater.lake.scan;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.deletes.DeleteIndex;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.object.Reads;
import io.tidewater.lake.stamp.FileStamps;
import io.tidewater.parquet.Excerpt;
import io.tidewater.parquet.ParquetReader;
import io.tidewater.parquet.RowGroupReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * One read of a table: manifests, then footers, then column chunks, each pruned and each fetched ahead of its use.
 *
 * <p>A position counts the stored rows before it, whether or not they pass the filter. Every node gives the same files
 * the same order, so a scan can let go of all that it holds and begin again at a position, here or elsewhere.
 */
public final class TableScan {
    /** A value lies in its page, its decoder and its batch, and then in the response. */
    private static final int COPIES_WHILE_DECODING = 4;

    /** The slice, and its text. */
    private static final int COPIES_OF_A_SLICE = 3;

    /** As fetched, as a file, and in the response. */
    private static final int COPIES_OF_AN_EXCERPT = 3;

    /** A manifest or a footer of this size takes well under a millisecond. */
    private static final int QUICKLY_PARSED_BYTES = 16 << 10;

    private final LakeStore store;
    private final Executor decoding;
    private final TableSpecs specs;
    private final List<Manifest> manifests;
    private final DeleteIndex deletes;
    private final Entries extra;
    private final Schema projection;
    private final @Nullable Filter filter;
    private final long since;
    private final Schema needed;
    private final long neededRowBytes;
    private final Pruner pruner;
    private final Excerpts excerpts;

    /** The rows that passed, which may be none, of those before the position {@code end}. */
    public record Rows(RowBatch batch, long end) {}

    /** A manifest, a file or a row group, and the position of its first row. */
    private record Placed<T>(T part, long start) {}

    /**
     * @param shown which of its rows are new enough and not hidden by a delete file; absent if all are
     * @param excerpt present if the scan's reader decodes it
     */
    private record Group(
            OpenFile file,
            RowGroupReader reader,
            @Nullable BitSet shown,
            @Nullable Excerpt excerpt) {
        long sizeBytes(Handover.Form form) {
            if (excerpt != null) {
                return reader.footerBytes()
                        + (Excerpts.isCopied(excerpt, file, form) ? COPIES_OF_AN_EXCERPT * excerpt.pageBytes() : 0);
            }
            return reader.footerBytes()
                    + reader.ranges().stream()
                            .mapToLong(RowGroupReader.Range::length)
                            .sum();
        }
    }

    /**
     * It reads the manifests' files, and then the extra files.
     *
     * @param since leaves out the rows whose stamps are not above it. It must be 0 with extra files, which have none yet
     */
    public TableScan(
            LakeStore store,
            Executor decoding,
            TableSpecs specs,
            List<Manifest> manifests,
            DeleteIndex deletes,
            Entries extra,
            Schema projection,
            @Nullable Filter filter,
            long since) {
        this.store = store;
        this.decoding = decoding;
        this.specs = specs;
        this.manifests = manifests;
        this.deletes = deletes;
        this.extra = extra;
        this.projection = projection;
        this.filter = filter;
        this.since = since;
        // A column that is asked for is whole, so it also has whichever of its fields the filter tests.
        var fields = new LinkedHashMap<Integer, Field>();
        projection.fields().forEach(field -> fields.put(field.id(), field));
        if (filter != null) {
            filter.fields().forEach(field -> fields.putIfAbsent(field.id(), field));
        }
        this.needed = new Schema(List.copyOf(fields.values()));
        this.neededRowBytes = Projections.rowBytes(needed.fields());
        this.pruner = new Pruner(specs, filter, since);
        this.excerpts = new Excerpts(specs, projection, pruner);
    }

    /** How many rows a scan without a filter or {@code since} gives. It reads nothing. */
    public long visibleRows() {
        return storedRows() - deletes.total().rows();
    }

    /** The position after the last row. It reads nothing. */
    public long storedRows() {
        return listedRows()
                + extra.withoutStatistics().stream()
                        .mapToLong(DataFile::recordCount)
                        .sum();
    }

    /**
     * The row groups from a position on. This iterator blocks for the store and for memory, which the caller takes back
     * when it drops the iterator.
     */
    public Iterator<Piece> from(long position, Allowance memory, Handover handover) {
        return new Reading(position, memory, handover).groups();
    }

    private long listedRows() {
        return manifests.stream().mapToLong(Manifest::rows).sum();
    }

    private boolean isWhollyNew(DataFile file) {
        return since == 0 || FileStamps.of(file).oldest() > since;
    }

    /** Which of the file's rows are shown, or nothing if all are. A reader who has earlier rows is also shown markers, or it would keep their keys. */
    private CompletableFuture<Optional<BitSet>> shownIn(OpenFile open) {
        DataFile file = open.file();
        CompletableFuture<Optional<BitSet>> newEnough = isWhollyNew(file)
                ? Futures.completed(Optional.empty())
                : open.fetchStamps()
                        .thenApplyAsync(stamps -> Optional.of(stamps.get().after(since)), decoding);
        return deletes.entryOf(file) == null
                ? newEnough
                : newEnough.thenCombine(deletes.hiddenIn(file), (added, hidden) -> {
                    BitSet rows = hidden.standingAmong(file.recordCount());
                    added.ifPresent(rows::and);
                    if (since == 0) {
                        rows.andNot(hidden.markers());
                    }
                    return Optional.of(rows);
                });
    }

    /** Decoded, stamps take a few times their stored size, and then a bit for each row. */
    private long bytesOfStamps(DataFile file) {
        return isWhollyNew(file)
                ? 0
                : (long) COPIES_WHILE_DECODING * FileStamps.of(file).storedBytes() + file.recordCount() / Byte.SIZE;
    }

    /** @param first the batch's place in its row group */
    private static RowBatch shownAmong(RowBatch batch, @Nullable BitSet shown, int first) {
        return shown == null
                ? batch
                : batch.select(
                        shown.get(first, first + batch.rowCount()).stream().toArray());
    }

    private final class Reading {
        private final Reads reads = new Reads();
        private final LakeStore own = store.noting(reads);
        private final long from;
        private final Allowance memory;
        private final Handover handover;
        private long countedBytes;
        private long decodingBytes;
        private long footerBytes;

        Reading(long from, Allowance memory, Handover handover) {
            this.handover = handover;
            this.from = from;
            this.memory = memory;
        }

        Iterator<Piece> groups() {
            var lists = new ArrayList<Placed<Manifest>>();
            wanted(manifests, 0, Manifest::rows, pruner::mayMatch, manifest -> manifest)
                    .forEachRemaining(lists::add);
            lists.forEach(manifest -> count(manifest.part.length()));
            var listed =
                    new ReadAhead<>(lists.iterator(), manifest -> manifest.part.length(), this::fetchFiles, memory);
            var files = Iterators.flatMap(
                    List.of(Iterators.flatMap(listed, some -> some), wantedFiles(extra, listedRows()))
                            .iterator(),
                    some -> some);
            var opened = new ReadAhead<>(
                    files,
                    file -> OpenFile.bytesToOpen(file.part)
                            + bytesOfStamps(file.part)
                            + (deletes.entryOf(file.part) == null ? 0 : file.part.recordCount() / 2),
                    this::open,
                    memory);
            var fetched = new ReadAhead<>(
                    Iterators.flatMap(opened, Supplier::get),
                    group -> group.part.sizeBytes(handover.form()),
                    this::fetch,
                    memory);
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    return orCancel(fetched::hasNext);
                }

                @Override
                public Piece next() {
                    return orCancel(fetched::next).get();
                }
            };
        }

        /** A scan that ends gives its memory back, so reads that a silent store holds must not keep their buffers. */
        private <T> T orCancel(Supplier<T> step) {
            try {
                return step.get();
            } catch (RuntimeException e) {
                reads.cancel();
                throw e;
            }
        }

        private void count(long bytes) {
            countedBytes += bytes;
            if (countedBytes > handover.mostBytes()) {
                throw new Handover.TooLarge();
            }
        }

        private CompletableFuture<Supplier<Piece>> fetch(Placed<Group> placed) {
            Group group = placed.part;
            if (group.excerpt == null) {
                return group.file
                        .fetch(group.reader, decoding)
                        .thenApply(batches -> () -> new Piece.Decoded(decode(placed, batches)));
            }
            long rows = handover.form() == Handover.Form.WHOLE_FILES
                    ? group.file.file().recordCount()
                    : group.reader.rowCount();
            return Excerpts.fetch(group.excerpt, group.reader, group.file, handover.form())
                    .thenApply(content -> () -> new Piece.Stored(placed.start, placed.start + rows, content.get()));
        }

        private CompletableFuture<Iterator<Placed<DataFile>>> fetchFiles(Placed<Manifest> manifest) {
            CompletableFuture<byte[]> fetched = own.fetch(store.keyOf(manifest.part.path()));
            return fetched.thenApplyAsync(
                    bytes -> wantedFiles(
                            filter == null
                                    ? Manifests.parseLocations(manifest.part, bytes)
                                    : Manifests.parse(manifest.part, bytes, specs),
                            manifest.start),
                    parserOf(fetched, manifest.part.length() <= QUICKLY_PARSED_BYTES));
        }

        /** What is small and at hand takes the scan's own thread less time to parse than another would take to wake. */
        private Executor parserOf(CompletableFuture<?> fetched, boolean isSmall) {
            return isSmall && fetched.isDone() ? Runnable::run : decoding;
        }

        private Iterator<Placed<DataFile>> wantedFiles(Entries files, long start) {
            return wanted(files, start, DataFile::recordCount, pruner::mayMatch, DataFile::copyWithoutStats);
        }

        private CompletableFuture<Supplier<Iterator<Placed<Group>>>> open(Placed<DataFile> file) {
            count(file.part.fileSizeInBytes());
            CompletableFuture<OpenFile> opened = OpenFile.open(own, file.part);
            boolean isSmall =
                    opened.state() == Future.State.SUCCESS && opened.resultNow().footerLength() <= QUICKLY_PARSED_BYTES;
            return opened.thenComposeAsync(
                    open -> shownIn(open).thenApply(shown -> prepare(open, file.start, shown.orElse(null))),
                    parserOf(opened, isSmall));
        }

        /** A long footer is left for the scan's own thread, which may wait for memory and for the store. */
        private Supplier<Iterator<Placed<Group>>> prepare(OpenFile file, long start, @Nullable BitSet shown) {
            int length = file.footerLength();
            if (length <= ParquetReader.SHORT_FOOTER_BYTES) {
                Iterator<Placed<Group>> groups = groupsOf(file, start, shown);
                return () -> groups;
            }
            return () -> {
                memory.give(footerBytes);
                footerBytes = 2L * Math.min(length, ParquetReader.FOOTER_WINDOW_BYTES);
                memory.take(footerBytes);
                return groupsOf(file, start, shown);
            };
        }

        private Iterator<Placed<Group>> groupsOf(OpenFile file, long start, @Nullable BitSet shown) {
            if (handover.form() != Handover.Form.WHOLE_FILES) {
                return groupsOf(file, start, shown, handover.form() != Handover.Form.ROWS);
            }
            var handed = new AtomicLong();
            groupsOf(file, start, shown, true)
                    .forEachRemaining(
                            group -> handed.addAndGet(group.part.excerpt == null ? 0 : group.part.reader.rowCount()));
            // The first row group stands for its whole file.
            return handed.get() == file.file().recordCount()
                    ? Iterators.limit(groupsOf(file, start, shown, true), 1)
                    : groupsOf(file, start, shown, false);
        }

        private Iterator<Placed<Group>> groupsOf(
                OpenFile file, long start, @Nullable BitSet shown, boolean mayHandOver) {
            var at = new AtomicLong();
            return Iterators.flatMap(file.parseFooter().prunedRowGroups(needed), group -> {
                long first = at.getAndAdd(group.rowCount());
                BitSet own = shown == null ? null : shown.get((int) first, at.intValue());
                boolean whollyShown = own == null || own.cardinality() == group.rowCount();
                return wanted(
                        List.of(group),
                        start + first,
                        RowGroupReader::rowCount,
                        reader -> (own == null || !own.isEmpty()) && pruner.mayMatch(reader),
                        reader -> new Group(
                                file,
                                reader,
                                whollyShown ? null : own,
                                mayHandOver && whollyShown ? excerpts.of(reader) : null));
            });
        }

        /** What to keep of the parts that may hold a passing row at or after {@link #from}. */
        private <A, B> Iterator<Placed<B>> wanted(
                Iterable<A> parts, long start, ToLongFunction<A> rows, Predicate<A> mayMatch, Function<A, B> keep) {
            var placed = new ArrayList<Placed<B>>();
            long at = start;
            for (A part : parts) {
                long end = at + rows.applyAsLong(part);
                if (end > from && mayMatch.test(part)) {
                    placed.add(new Placed<>(keep.apply(part), at));
                }
                at = end;
            }
            return placed.iterator();
        }

        private Iterator<Rows> decode(Placed<Group> group, Supplier<Iterator<RowBatch>> batches) {
            RowGroupReader reader = group.part.reader;
            // The columns that the file lacks take memory too, but only a slice at a time.
            long sliceBytes = Math.min(Projections.SLICE_BYTES, reader.mostSlots() * neededRowBytes);
            memory.give(decodingBytes);
            decodingBytes = Math.max(COPIES_WHILE_DECODING * reader.decodedBytes(), COPIES_OF_A_SLICE * sliceBytes);
            memory.take(decodingBytes);
            var end = new AtomicLong(group.start);
            return Iterators.flatMap(
                    Iterators.flatMap(List.of(batches).iterator(), Supplier::get),
                    stored -> select(group, stored, end));
        }

        private Iterator<Rows> select(Placed<Group> group, RowBatch stored, AtomicLong end) {
            int count = stored.rowCount();
            int skipped = Math.clamp(from - end.get(), 0, count);
            end.addAndGet(skipped);
            if (skipped == count) {
                // Its end may lie before the position that the scan began at, and must not become the scan's own.
                return Collections.emptyIterator();
            }
            return Iterators.map(Projections.inSlices(stored.slice(skipped, count), needed), slice -> {
                RowBatch rows = shownAmong(slice, group.part.shown, (int) (end.get() - group.start));
                return new Rows(
                        (filter == null ? rows : filter.apply(rows)).project(projection),
                        end.addAndGet(slice.rowCount()));
            });
        }
    }
}
