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
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;

/** Finds the rows of data files that pass a filter. It decodes only the filter's columns, where statistics leave doubt. Thread-safe. */
final class RowFinder {
    /** How many of some rows pass, as far as is known. */
    enum Share {
        NONE,
        UNKNOWN,
        ALL
    }

    /** One step takes some tens of milliseconds, however long the filter is. */
    private static final long TESTS_IN_A_STEP = 16 << 20;

    private final Filter filter;
    private final int rowsInAStep;
    private final Schema columns;
    private final Pruner pruner;
    private final Supplier<CompletableFuture<Void>> giveWay;
    private final Executor executor;

    /** @param giveWay is waited for before each row group, and between the steps of a long one */
    RowFinder(TableSpecs specs, Filter filter, Supplier<CompletableFuture<Void>> giveWay, Executor executor) {
        this.filter = filter;
        this.rowsInAStep = (int) Math.ceilDiv(TESTS_IN_A_STEP, testsIn(filter));
        this.columns = new Schema(filter.fields());
        this.pruner = new Pruner(specs, filter, 0);
        this.giveWay = giveWay;
        this.executor = executor;
    }

    private static long testsIn(Filter filter) {
        return switch (filter) {
            case Filter.Test _ -> 1;
            case Filter.Not not -> testsIn(not.operand());
            case Filter.And and ->
                and.operands().stream().mapToLong(RowFinder::testsIn).sum();
            case Filter.Or or ->
                or.operands().stream().mapToLong(RowFinder::testsIn).sum();
        };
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
                .thenComposeAsync(
                        _ -> addRows(file, file.parseFooter().prunedRowGroups(columns), 0, new BitSet()), executor);
    }

    private CompletableFuture<BitSet> addRows(OpenFile file, Iterator<RowGroupReader> groups, int first, BitSet found) {
        if (!groups.hasNext()) {
            return Futures.completed(found);
        }
        RowGroupReader group = groups.next();
        CompletableFuture<Void> read = mayMatch(group)
                ? giveWay.get()
                        .thenCompose(_ -> file.fetch(group, Runnable::run))
                        .thenComposeAsync(batches -> addRows(slicesOf(batches.get()), first, found), executor)
                : Futures.done();
        return read.thenComposeAsync(
                _ -> addRows(file, groups, Math.toIntExact(first + group.rowCount()), found), executor);
    }

    private Iterator<RowBatch> slicesOf(Iterator<RowBatch> batches) {
        return Iterators.flatMap(
                Iterators.flatMap(batches, batch -> Projections.inSlices(batch, columns)),
                rows -> rows.rowCount() <= rowsInAStep
                        ? List.of(rows).iterator()
                        : IntStream.iterate(0, from -> from < rows.rowCount(), from -> from + rowsInAStep)
                                .mapToObj(from -> rows.slice(from, Math.min(rows.rowCount(), from + rowsInAStep)))
                                .iterator());
    }

    private CompletableFuture<Void> addRows(Iterator<RowBatch> slices, int first, BitSet found) {
        int at = first;
        while (at - first < rowsInAStep) {
            if (!slices.hasNext()) {
                return Futures.done();
            }
            RowBatch slice = slices.next();
            for (int row : filter.matchingRows(slice)) {
                found.set(at + row);
            }
            at += slice.rowCount();
        }
        int next = at;
        return giveWay.get().thenComposeAsync(_ -> addRows(slices, next, found), executor);
    }
}
