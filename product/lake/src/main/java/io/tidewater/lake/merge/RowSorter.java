package io.tidewater.lake.merge;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.ValueOrder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Sorting;
import io.tidewater.lake.parquet.ParquetWriter;
import io.tidewater.lake.stamp.Stamps;
import io.tidewater.parquet.ParquetReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sorts rows together with their stamps. Decoded rows take many times their stored size, so it sorts a window at a time, keeps
 * each as a compressed run, and merges the runs. Not thread-safe.
 */
public final class RowSorter {
    private static final long WINDOW_BYTES = 16 << 20;

    /** What a merge holds of each run at a time. */
    private static final long HEAD_BYTES = 512 << 10;

    private static final int MOST_RUNS = 128;
    private static final long MOST_RUN_BYTES = 128 << 20;

    /** A head is at least one row, so large rows swell it. This bounds what they add to all the heads together. */
    private static final long MOST_SWELLING_BYTES = 64 << 20;

    /** No table's column can have its id or its name. */
    private static final Field STAMP = new Field(Integer.MAX_VALUE, "_pos", Type.LONG, true);

    /** Some rows in order. */
    public record Sorted(RowBatch rows, Column.Longs stamps) {}

    private final Schema schema;
    private final Schema stamped;
    private final List<Sorting.Key> keys;
    private final int[] keyColumns;
    private final PrimitiveIterator.OfLong stamps;
    private final List<RowBatch> window = new ArrayList<>();
    private final List<Head> runs = new ArrayList<>();
    private long windowBytes;
    private long runBytes;
    private long swellingBytes;

    /** It takes rows that have these stamps. A key that the schema lacks is null in all of them. */
    public RowSorter(Sorting sorting, Schema schema, Stamps stamps) {
        List<Integer> ids = schema.fields().stream().map(Field::id).toList();
        this.schema = schema;
        this.stamped =
                new Schema(Stream.concat(PartitionedBlocks.writtenSchema(schema).fields().stream(), Stream.of(STAMP))
                        .toList());
        this.keys = sorting.keys().stream()
                .filter(key -> ids.contains(key.fieldId()))
                .toList();
        this.keyColumns =
                keys.stream().mapToInt(key -> ids.indexOf(key.fieldId())).toArray();
        this.stamps = stamps.ofEachRow();
    }

    public void add(Iterator<RowBatch> batches) {
        Iterators.flatMap(batches, batch -> Projections.inSlices(batch, schema)).forEachRemaining(rows -> {
            long[] own = new long[rows.rowCount()];
            Arrays.setAll(own, _ -> stamps.nextLong());
            var columns = new ArrayList<>(rows.columns());
            columns.add(new Column.Longs(own, null));
            window.add(new RowBatch(stamped, rows.rowCount(), columns));
            windowBytes += window.getLast().sizeBytes();
            if (windowBytes >= WINDOW_BYTES) {
                compressWindow();
            }
        });
    }

    /** Whether it must be drained before it takes more. The rows then come as several sorted stretches. */
    public boolean isFull() {
        return runs.size() >= MOST_RUNS || runBytes >= MOST_RUN_BYTES || swellingBytes >= MOST_SWELLING_BYTES;
    }

    /** Gives up the rows so far. The iterator does the merging. */
    public Iterator<Sorted> drain() {
        var heads = new ArrayList<>(runs);
        heads.add(new Head(takeWindow()));
        runs.clear();
        runBytes = 0;
        swellingBytes = 0;
        Iterator<List<RowBatch>> steps = Stream.generate(() -> nextOf(heads))
                .takeWhile(some -> !some.isEmpty())
                .iterator();
        return Iterators.map(
                Iterators.flatMap(steps, this::sorted),
                rows -> new Sorted(
                        new RowBatch(schema, rows.rowCount(), rows.columns().subList(0, schema.size())),
                        (Column.Longs) rows.column(schema.size())));
    }

    private void compressWindow() {
        long rows = window.stream().mapToLong(RowBatch::rowCount).sum();
        var bytes = new ByteArrayOutputStream();
        var writer = new ParquetWriter(stamped, bytes).withGroupsOf(rows * HEAD_BYTES / windowBytes);
        long largestHead = HEAD_BYTES;
        try {
            for (Iterator<RowBatch> each = takeWindow(); each.hasNext(); ) {
                RowBatch head = each.next();
                largestHead = Math.max(largestHead, head.sizeBytes());
                writer.write(head);
            }
            writer.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] run = bytes.toByteArray();
        runBytes += run.length;
        swellingBytes += largestHead - HEAD_BYTES;
        runs.add(new Head(Iterators.map(
                ParquetReader.ofDataFile("a sorted run", rows, run).batches(stamped, run),
                batch -> batch.project(stamped))));
    }

    private Iterator<RowBatch> takeWindow() {
        Iterator<RowBatch> rows = window.isEmpty() ? Collections.emptyIterator() : sorted(window);
        window.clear();
        windowBytes = 0;
        return rows;
    }

    private Iterator<RowBatch> sorted(List<RowBatch> batches) {
        RowBatch all = RowBatch.concat(batches);
        int[] places = IntStream.range(0, all.rowCount())
                .boxed()
                .sorted(orderOf(all, all)::compare)
                .mapToInt(place -> place)
                .toArray();
        int step = (int) Math.min(places.length, HEAD_BYTES * places.length / Math.max(1, all.sizeBytes())) + 1;
        return IntStream.iterate(0, from -> from < places.length, from -> from + step)
                .mapToObj(from -> all.select(Arrays.copyOfRange(places, from, Math.min(places.length, from + step))))
                .iterator();
    }

    /** From each run, the rows that no row which is yet to be decoded can come before. */
    private List<RowBatch> nextOf(List<Head> heads) {
        heads.removeIf(head -> !head.hasRows());
        Head least = heads.stream()
                .min((one, other) -> orderOf(one.rows, other.rows).compare(one.last(), other.last()))
                .orElse(null);
        return least == null
                ? List.of()
                : heads.stream()
                        .flatMap(head -> head.takeThrough(least).stream())
                        .toList();
    }

    private ValueOrder orderOf(RowBatch left, RowBatch right) {
        var orders = new ValueOrder[keys.size()];
        Arrays.setAll(orders, key -> {
            Column one = left.column(keyColumns[key]);
            Column other = right.column(keyColumns[key]);
            ValueOrder values = ValueOrder.of(schema.field(keyColumns[key]).type(), one, other);
            int sign = keys.get(key).descending() ? -1 : 1;
            return (i, j) -> sign
                    * (one.isNull(i) || other.isNull(j)
                            ? Boolean.compare(other.isNull(j), one.isNull(i))
                            : values.compare(i, j));
        });
        return (i, j) -> {
            int order = 0;
            for (int key = 0; order == 0 && key < orders.length; key++) {
                order = orders[key].compare(i, j);
            }
            return order;
        };
    }

    /** A run, and its rows that are decoded. */
    private final class Head {
        private final Iterator<RowBatch> rest;
        private RowBatch rows = RowBatch.empty(stamped);
        private int taken;

        Head(Iterator<RowBatch> rest) {
            this.rest = rest;
        }

        boolean hasRows() {
            while (taken == rows.rowCount() && rest.hasNext()) {
                rows = rest.next();
                taken = 0;
            }
            return taken < rows.rowCount();
        }

        int last() {
            return rows.rowCount() - 1;
        }

        Optional<RowBatch> takeThrough(Head other) {
            ValueOrder order = orderOf(rows, other.rows);
            int from = taken;
            while (taken < rows.rowCount() && order.compare(taken, other.last()) <= 0) {
                taken++;
            }
            return taken == from ? Optional.empty() : Optional.of(rows.slice(from, taken));
        }
    }
}
