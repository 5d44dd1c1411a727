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
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * One read of a table: manifests, then footers, then column chunks, each pruned and each fetched ahead of its use.
 * The thread that iterates blocks while it waits for the store, and for the columns that the executor decodes.
 */
public final class TableScan {
    private final LakeStore store;
    private final Executor decoding;
    private final PartitionSpec spec;
    private final Schema projection;
    private final @Nullable Filter filter;
    private final Schema needed;
    private final Pruner pruner;

    private record Group(OpenFile file, RowGroupReader reader) {
        long sizeBytes() {
            return reader.ranges().stream()
                    .mapToLong(RowGroupReader.Range::length)
                    .sum();
        }
    }

    public TableScan(
            LakeStore store, Executor decoding, PartitionSpec spec, Schema projection, @Nullable Filter filter) {
        this.store = store;
        this.decoding = decoding;
        this.spec = spec;
        this.projection = projection;
        this.filter = filter;
        var fields = new LinkedHashSet<>(projection.fields());
        if (filter != null) {
            fields.addAll(filter.fields());
        }
        this.needed = new Schema(List.copyOf(fields));
        this.pruner = new Pruner(spec, filter);
    }

    /** The rows of the manifests' files, and then of the extra files. No batch is empty. */
    public Iterator<RowBatch> read(List<Manifest> manifests, Entries extra) {
        var files = Iterators.flatMap(
                List.of(listedFiles(manifests), matching(extra)).iterator(), some -> some);
        var opened = Iterators.readAhead(files, OpenFile::bytesToOpen, file -> OpenFile.open(store, file));
        var groups = Iterators.flatMap(opened, this::matchingGroups);
        var fetched = Iterators.readAhead(groups, Group::sizeBytes, group -> group.file.fetch(group.reader, decoding));
        return Iterators.flatMap(Iterators.flatMap(fetched, Supplier::get), this::select);
    }

    private Iterator<DataFile> listedFiles(List<Manifest> manifests) {
        record Fetched(Manifest manifest, byte[] bytes) {}
        Iterator<Fetched> fetched = Iterators.readAhead(
                manifests.stream().filter(pruner::mayMatch).iterator(),
                Manifest::length,
                manifest -> store.fetch(store.keyOf(manifest.path())).thenApply(bytes -> new Fetched(manifest, bytes)));
        return Iterators.flatMap(fetched, each -> matching(Manifests.parse(each.manifest, each.bytes, spec)));
    }

    private Iterator<DataFile> matching(Entries files) {
        return files.filter(pruner::mayMatch).iterator();
    }

    private Iterator<Group> matchingGroups(OpenFile file) {
        return file.parseFooter().rowGroups(needed).stream()
                .filter(pruner::mayMatch)
                .map(reader -> new Group(file, reader))
                .iterator();
    }

    private Iterator<RowBatch> select(RowBatch stored) {
        RowBatch batch = stored.project(needed);
        RowBatch passed = filter == null ? batch : filter.apply(batch);
        return passed.rowCount() == 0
                ? Collections.emptyIterator()
                : List.of(passed.project(projection)).iterator();
    }
}
