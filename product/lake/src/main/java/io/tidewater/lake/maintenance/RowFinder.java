package io.tidewater.lake.maintenance;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.scan.OpenFile;
import io.tidewater.lake.scan.Pruner;
import io.tidewater.parquet.RowGroupReader;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;

/** Finds the rows of data files that pass a filter. It decodes only the filter's columns, where statistics leave doubt. Thread-safe. */
final class RowFinder {
    /** How many of some rows pass, as far as is known. */
    enum Share {
        NONE,
        UNKNOWN,
        ALL
    }

    private final Filter filter;
    private final Schema columns;
    private final Pruner pruner;
    private final Supplier<CompletableFuture<Void>> giveWay;
    private final Executor executor;

    /** @param giveWay is waited for before each row group */
    RowFinder(TableSpecs specs, Filter filter, Supplier<CompletableFuture<Void>> giveWay, Executor executor) {
        this.filter = filter;
        this.columns = new Schema(List.copyOf(filter.fields()));
        this.pruner = new Pruner(specs, filter, 0);
        this.giveWay = giveWay;
        this.executor = executor;
    }

    synchronized boolean mayMatch(Manifest manifest) {
        return pruner.mayMatch(manifest);
    }

    /** By its statistics alone. */
    synchronized Share shareOf(DataFile file) {
        if (!pruner.mayMatch(file)) {
            return Share.NONE;
        }
        return pruner.allMatch(file) ? Share.ALL : Share.UNKNOWN;
    }

    private synchronized boolean mayMatch(RowGroupReader group) {
        return pruner.mayMatch(group);
    }

    CompletableFuture<BitSet> rowsIn(OpenFile file) {
        return Futures.done()
                .thenComposeAsync(_ -> addRows(file, file.parseFooter().rowGroups(columns), 0, new BitSet()), executor);
    }

    private CompletableFuture<BitSet> addRows(OpenFile file, Iterator<RowGroupReader> groups, int first, BitSet found) {
        if (!groups.hasNext()) {
            return Futures.completed(found);
        }
        RowGroupReader group = groups.next();
        CompletableFuture<Void> read = mayMatch(group)
                ? giveWay.get()
                        .thenCompose(_ -> file.fetch(group, Runnable::run))
                        .thenAcceptAsync(batches -> addRows(batches.get(), first, found), executor)
                : Futures.done();
        return read.thenComposeAsync(
                _ -> addRows(file, groups, Math.toIntExact(first + group.rowCount()), found), executor);
    }

    private void addRows(Iterator<RowBatch> batches, int first, BitSet found) {
        Iterator<RowBatch> slices = Iterators.flatMap(batches, batch -> Projections.inSlices(batch, columns));
        for (int at = first; slices.hasNext(); ) {
            RowBatch slice = slices.next();
            for (int row : filter.matchingRows(slice)) {
                found.set(at + row);
            }
            at += slice.rowCount();
        }
    }
}
