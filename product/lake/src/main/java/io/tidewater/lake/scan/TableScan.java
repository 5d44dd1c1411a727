package io.tidewater.lake.scan;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.Iterators;
import io.tidewater.core.scan.Lineage;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.merge.FileLineage;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.parquet.ParquetReader;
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
    private final long since;

    /** The rows that passed, which may be none, of those before the position {@code end}. */
    public record Rows(RowBatch batch, long end) {}

    /** A manifest, a file or a row group, and the position of its first row. */
    private record Placed<T>(T part, long start) {}

    /** A file, and whether it may hold rows on both sides of {@link #since}. */
    private record Listed(DataFile file, boolean mixed) {}

    /** The lineage is absent if no row is too old. */
    private record Group(
            OpenFile file, RowGroupReader reader, @Nullable Lineage lineage) {
        boolean hasRowsAfter(long sequence) {
            return lineage == null || lineage.newest() > sequence;
        }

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
        this(store, decoding, spec, manifests, extra, projection, filter, 0);
    }

    private TableScan(
            LakeStore store,
            Executor decoding,
            PartitionSpec spec,
            List<Manifest> manifests,
            Entries extra,
            Schema projection,
            @Nullable Filter filter,
            long since) {
        this.since = since;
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

    /** The same scan, but of the rows that versions after this sequence number added. To positions it is a filter. */
    public TableScan since(long sequence) {
        return new TableScan(store, decoding, spec, manifests, extra, projection, filter, sequence);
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
                    wanted(manifests, 0, Manifest::rows, this::mayMatch, manifest -> manifest),
                    manifest -> manifest.part.length(),
                    this::fetchFiles,
                    memory);
            var files = Iterators.flatMap(
                    List.of(Iterators.flatMap(listed, some -> some), wantedFiles(extra, listedRows(), false))
                            .iterator(),
                    some -> some);
            var opened = new ReadAhead<>(
                    files,
                    file -> OpenFile.bytesToOpen(file.part.file),
                    file -> OpenFile.open(store, file.part.file).thenApplyAsync(open -> groupsOf(open, file), decoding),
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

        private boolean mayMatch(Manifest manifest) {
            return manifest.sequenceNumber() > since && pruner.mayMatch(manifest);
        }

        private CompletableFuture<Iterator<Placed<Listed>>> fetchFiles(Placed<Manifest> manifest) {
            // Files that were rewritten or listed before have lower sequence numbers than their manifest.
            boolean mixed = since > 0 && manifest.part.minSequenceNumber() < manifest.part.sequenceNumber();
            return store.fetch(store.keyOf(manifest.part.path()))
                    .thenApplyAsync(
                            bytes -> wantedFiles(
                                    filter == null && !mixed
                                            ? Manifests.parseLocations(bytes)
                                            : Manifests.parse(manifest.part, bytes, spec),
                                    manifest.start,
                                    mixed),
                            decoding);
        }

        private Iterator<Placed<Listed>> wantedFiles(Entries files, long start, boolean mixed) {
            return wanted(
                    files,
                    start,
                    DataFile::recordCount,
                    file -> (!mixed || FileLineage.newestIn(file) > since) && pruner.mayMatch(file),
                    file -> new Listed(file.copyWithoutStats(), mixed));
        }

        private Iterator<Placed<Group>> groupsOf(OpenFile file, Placed<Listed> listed) {
            ParquetReader footer = file.parseFooter();
            Lineage lineage = listed.part.mixed ? FileLineage.of(file.file(), footer) : null;
            var groups = new ArrayList<Group>();
            long end = 0;
            for (RowGroupReader reader : footer.rowGroups(needed)) {
                long start = end;
                end += reader.rowCount();
                groups.add(new Group(file, reader, lineage == null ? null : lineage.slice(start, end)));
            }
            return wanted(
                    groups,
                    listed.start,
                    group -> group.reader.rowCount(),
                    group -> group.hasRowsAfter(since) && pruner.mayMatch(group.reader),
                    group -> group);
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
                    stored -> select(group, stored, end.addAndGet(stored.rowCount())));
        }

        private Rows select(Placed<Group> group, RowBatch stored, long end) {
            int count = stored.rowCount();
            RowBatch batch = stored.slice(Math.clamp(from - (end - count), 0, count), count);
            Lineage lineage = group.part.lineage;
            if (lineage != null) {
                long last = end - group.start;
                int[] newer = lineage.slice(last - batch.rowCount(), last).rowsAfter(since);
                batch = newer.length == batch.rowCount() ? batch : batch.select(newer);
            }
            batch = batch.project(needed);
            return new Rows((filter == null ? batch : filter.apply(batch)).project(projection), end);
        }
    }
}
