package io.tidewater.lake.parquet;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** A row group that goes from one of our files into another as it is, since encoding it again would gain nothing. */
public final class CopiedGroup {
    /** A row group of either size costs a reader far more to read than to set up. A merge by size makes one. */
    private static final long LEAST_BYTES = 4 << 20;

    private static final long LEAST_ROWS = 64 << 10;

    private final RowGroup group;
    private final List<Bounds> bounds;
    private final byte[] file;

    private CopiedGroup(RowGroup group, List<Bounds> bounds, byte[] file) {
        this.group = group;
        this.bounds = bounds;
        this.file = file;
    }

    /** All of a file's row groups, or none unless they are large, have this very schema and state all their bounds. */
    public static List<CopiedGroup> of(ParquetReader reader, byte[] file, Schema schema) {
        FileMetaData metadata = reader.metadata();
        WrittenSchema written = WrittenSchema.of(schema);
        int count = metadata.row_groups.size();
        if ((file.length < count * LEAST_BYTES && metadata.num_rows < count * LEAST_ROWS)
                || !metadata.schema.equals(written.elements())) {
            return List.of();
        }
        var groups = new ArrayList<CopiedGroup>();
        for (RowGroup group : metadata.row_groups) {
            var bounds = new ArrayList<Bounds>();
            for (Leaf leaf : written.leaves()) {
                Bounds stated = boundsOf(leaf, group.columns.get(bounds.size()).meta_data);
                if (stated == null) {
                    return List.of();
                }
                bounds.add(stated);
            }
            groups.add(new CopiedGroup(group, bounds, file));
        }
        return groups;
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

    public long rows() {
        return group.num_rows;
    }

    List<Bounds> bounds() {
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
