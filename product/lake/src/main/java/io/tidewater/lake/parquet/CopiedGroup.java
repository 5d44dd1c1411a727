package io.tidewater.lake.parquet;

import io.tidewater.api.schema.Type;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * A row group that goes from one of our files into another as it is, since encoding it again would gain little.
 *
 * @param bounds of each column, as the footer states them
 * @param file all of the one that it lies in
 */
record CopiedGroup(RowGroup group, List<Bounds> bounds, byte[] file) {
    /** A row group of either size costs a reader far more to read than to set up. A merge by size makes one. */
    private static final long LEAST_BYTES = 4 << 20;

    private static final long LEAST_ROWS = 64 << 10;

    /** Null unless the group is large, has just these columns, and states the bounds of them all. */
    static @Nullable CopiedGroup of(RowGroup group, List<Leaf> leaves, byte[] file) {
        if ((group.total_compressed_size < LEAST_BYTES && group.num_rows < LEAST_ROWS)
                || group.columns.size() != leaves.size()) {
            return null;
        }
        var bounds = new ArrayList<Bounds>();
        for (Leaf leaf : leaves) {
            Bounds stated = boundsOf(leaf, group.columns.get(bounds.size()).meta_data);
            if (stated == null) {
                return null;
            }
            bounds.add(stated);
        }
        return new CopiedGroup(group, bounds, file);
    }

    /** Null if the chunk has values that its statistics do not bound, as with a NaN. */
    private static @Nullable Bounds boundsOf(Leaf leaf, ColumnMetaData chunk) {
        Statistics statistics = chunk.statistics;
        Bounds bounds = Bounds.of(leaf);
        if (!statistics.isSetMin_value()) {
            return statistics.null_count == chunk.num_values || leaf.type().kind() == Type.Kind.UUID ? bounds : null;
        }
        var values = new ByteSink(64);
        for (byte[] value : List.of(statistics.getMin_value(), statistics.getMax_value())) {
            if (leaf.width() == Leaf.VARIABLE) {
                values.writeInt(value.length);
            }
            values.write(value, 0, value.length);
        }
        bounds.add(values);
        return bounds;
    }

    /** Writes the bytes, which then start at {@code position} in their file, and gives what its footer must say. */
    RowGroup writeTo(OutputStream out, long position) throws IOException {
        out.write(file, Math.toIntExact(group.file_offset), Math.toIntExact(group.total_compressed_size));
        long shift = position - group.file_offset;
        RowGroup moved = group.deepCopy().setFile_offset(position);
        for (ColumnChunk column : moved.columns) {
            column.meta_data.data_page_offset += shift;
            if (column.meta_data.isSetDictionary_page_offset()) {
                column.meta_data.dictionary_page_offset += shift;
            }
        }
        return moved;
    }
}
