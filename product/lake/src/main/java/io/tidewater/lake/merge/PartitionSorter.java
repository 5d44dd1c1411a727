package io.tidewater.lake.merge;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Sorting;
import io.tidewater.lake.stamp.Stamps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;

/**
 * Brings each partition's rows together, for a round that gives partitions to a file of a table with a primary key. Within a partition
 * the rows take the table's order. Memory is bounded as a {@link RowSorter}'s is. Not thread-safe.
 */
public final class PartitionSorter {

    /** Each is a file that commits must scan and may write a delete file for. The rows of further partitions stay without one. */
    private static final int MOST_PARTITIONS = 1024;

    /** No table's column can have its id or its name. */
    private static final Field PARTITION = new Field(Integer.MAX_VALUE - 1, "_partition", Type.INT, true);

    /** Some rows of one partition, which is given as a file's details start with it. */
    public record Part(ByteBuffer label, RowSorter.Sorted rows) {}

    private final Schema schema;
    private final Schema numbered;
    private final Partitioner partitioner;
    private final RowSorter sorter;
    private final Map<ByteBuffer, Integer> numbers = new HashMap<>();
    private final List<ByteBuffer> labels = new ArrayList<>();

    /** It takes rows of this schema that have these stamps. */
    public PartitionSorter(PartitionSpec spec, Sorting sorting, Schema schema, Stamps stamps) {
        this.schema = schema;
        this.numbered = new Schema(
                Stream.concat(schema.fields().stream(), Stream.of(PARTITION)).toList());
        this.partitioner = new Partitioner(schema, spec);
        List<Sorting.Key> keys = Stream.concat(
                        Stream.of(new Sorting.Key(PARTITION.id(), false)), sorting.keys().stream())
                .toList();
        this.sorter = new RowSorter(new Sorting(sorting.id(), keys), numbered, stamps);
    }

    public void add(Iterator<RowBatch> batches) {
        Iterator<RowBatch> slices = Iterators.flatMap(batches, batch -> Projections.inSlices(batch, schema));
        sorter.add(Iterators.flatMap(
                slices, rows -> (rows.rowCount() == 0 ? List.<RowBatch>of() : List.of(withNumbers(rows))).iterator()));
    }

    private RowBatch withNumbers(RowBatch rows) {
        int[] own = new int[rows.rowCount()];
        for (Partitioner.Part part : partitioner.split(rows, MOST_PARTITIONS)) {
            int number = numberOf(ByteBuffer.wrap(part.label()));
            part.forEachRow(row -> own[row] = number);
        }
        var columns = new ArrayList<>(rows.columns());
        columns.add(new Column.Ints(own, null));
        return new RowBatch(numbered, rows.rowCount(), columns);
    }

    private int numberOf(ByteBuffer label) {
        boolean fits = labels.size() < MOST_PARTITIONS || numbers.containsKey(label);
        return numbers.computeIfAbsent(fits ? label : ByteBuffer.wrap(partitioner.labelOfNone()), added -> {
            labels.add(added);
            return labels.size() - 1;
        });
    }

    /** As {@link RowSorter#isFull}. */
    public boolean isFull() {
        return sorter.isFull();
    }

    /** Gives up the rows so far. The parts of one partition follow each other. */
    public Iterator<Part> drain() {
        return Iterators.flatMap(sorter.drain(), sorted -> partsOf(sorted).iterator());
    }

    private List<Part> partsOf(RowSorter.Sorted sorted) {
        int[] own = ((Column.Ints) sorted.rows().column(schema.size())).values();
        var rows = new RowBatch(schema, own.length, sorted.rows().columns().subList(0, schema.size()));
        var parts = new ArrayList<Part>();
        for (int from = 0, to = 1; to <= own.length; to++) {
            if (to == own.length || own[to] != own[from]) {
                var stamps = new Column.Longs(Arrays.copyOfRange(sorted.stamps().values(), from, to), null);
                parts.add(new Part(labels.get(own[from]), new RowSorter.Sorted(rows.slice(from, to), stamps)));
                from = to;
            }
        }
        return parts;
    }
}
