package io.tidewater.lake.scan;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.Iterators;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.parquet.RowGroupReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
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

    private final LakeStore store;
    private final Executor decoding;
    private final PartitionSpec spec;
    private final List<Manifest> manifests;
    private final Entries extra;
    private final Schema projection;
    private final @Nullable Filter filter;
    private final Schema needed;
    private final Pruner pruner;

    /** The rows that passed, which may be none, of those before the position {@code end}. */
    public record Rows(RowBatch batch, long end) {}

    /** A manifest, a file or a row group, and the position of its first row. */
    private record Placed<T>(T part, long start) {}

    private record Group(OpenFile file, RowGroupReader reader) {
        long sizeBytes() {
            return reader.ranges().stream()
                    .mapToLong(RowGroupReader.Range::length)
                    .sum();
        }
    }

    /** It reads the manifests' files, and then the extra files. */
    public TableScan(
            LakeStore store,
            Executor decoding,
            PartitionSpec spec,
            List<Manifest> manifests,
            Entries extra,
            Schema projection,
            @Nullable Filter filter) {
        this.store = store;
        this.decoding = decoding;
        this.spec = spec;
        this.manifests = manifests;
        this.extra = extra;
        this.projection = projection;
        this.filter = filter;
        var fields = new LinkedHashSet<>(projection.fields());
        if (filter != null) {
            fields.addAll(filter.fields());
        }
        this.needed = new Schema(List.copyOf(fields));
        this.pruner = new Pruner(spec, filter);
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
     * when it drops the iterator. A group's own iterator only computes.
     */
    public Iterator<Iterator<Rows>> from(long position, Allowance memory) {
        return new Reading(position, memory).groups();
    }

    private long listedRows() {
        return manifests.stream().mapToLong(Manifest::rows).sum();
    }

    private final class Reading {
        private final long from;
        private final Allowance memory;
        private long decodingBytes;

        Reading(long from, Allowance memory) {
            this.from = from;
            this.memory = memory;
        }

        Iterator<Iterator<Rows>> groups() {
            var listed = new ReadAhead<>(
                    wanted(manifests, 0, Manifest::rows, pruner::mayMatch, manifest -> manifest),
                    manifest -> manifest.part.length(),
                    this::fetchFiles,
                    memory);
            var files = Iterators.flatMap(
                    List.of(Iterators.flatMap(listed, some -> some), wantedFiles(extra, listedRows()))
                            .iterator(),
                    some -> some);
            var opened = new ReadAhead<>(
                    files,
                    file -> OpenFile.bytesToOpen(file.part),
                    file -> OpenFile.open(store, file.part)
                            .thenApplyAsync(open -> groupsOf(open, file.start), decoding),
                    memory);
            var fetched = new ReadAhead<Placed<Group>, Supplier<Iterator<Rows>>>(
                    Iterators.flatMap(opened, some -> some),
                    group -> group.part.sizeBytes(),
                    group -> group.part
                            .file
                            .fetch(group.part.reader, decoding)
                            .thenApply(batches -> () -> decode(group, batches)),
                    memory);
            return Iterators.map(fetched, Supplier::get);
        }

        private CompletableFuture<Iterator<Placed<DataFile>>> fetchFiles(Placed<Manifest> manifest) {
            return store.fetch(store.keyOf(manifest.part.path()))
                    .thenApplyAsync(
                            bytes -> wantedFiles(
                                    filter == null
                                            ? Manifests.parseLocations(bytes)
                                            : Manifests.parse(manifest.part, bytes, spec),
                                    manifest.start),
                            decoding);
        }

        private Iterator<Placed<DataFile>> wantedFiles(Entries files, long start) {
            return wanted(files, start, DataFile::recordCount, pruner::mayMatch, DataFile::copyWithoutStats);
        }

        private Iterator<Placed<Group>> groupsOf(OpenFile file, long start) {
            return wanted(
                    file.parseFooter().rowGroups(needed),
                    start,
                    RowGroupReader::rowCount,
                    pruner::mayMatch,
                    reader -> new Group(file, reader));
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
            memory.give(decodingBytes);
            decodingBytes = COPIES_WHILE_DECODING * group.part.reader.decodedBytes();
            memory.take(decodingBytes);
            var end = new AtomicLong(group.start);
            return Iterators.map(
                    Iterators.flatMap(List.of(batches).iterator(), Supplier::get),
                    stored -> select(stored, end.addAndGet(stored.rowCount())));
        }

        private Rows select(RowBatch stored, long end) {
            int count = stored.rowCount();
            RowBatch batch = stored.slice(Math.clamp(from - (end - count), 0, count), count)
                    .project(needed);
            return new Rows((filter == null ? batch : filter.apply(batch)).project(projection), end);
        }
    }
}
