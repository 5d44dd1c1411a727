package io.tidewater.lake.merge;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.Iterators;
import io.tidewater.core.Projections;
import io.tidewater.core.scan.Lineage;
import io.tidewater.lake.parquet.ParquetReader;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.DataFile;

/** Rows on their way from one data file to another, with the versions that added them. */
public record TracedRows(RowBatch batch, Lineage lineage) implements FilePart {
    public TracedRows {
        if (batch.rowCount() != lineage.rows()) {
            throw new IllegalArgumentException(batch.rowCount() + " rows with the lineage of " + lineage.rows());
        }
    }

    /** All the rows of a file that a manifest lists, in this schema. */
    public static Iterator<TracedRows> read(String key, DataFile file, byte[] bytes, Schema schema) {
        var reader = ParquetReader.ofDataFile(key, file.recordCount(), bytes);
        Lineage whole = FileLineage.of(file, reader);
        var end = new AtomicLong();
        return Iterators.map(
                Iterators.flatMap(reader.batches(schema, bytes), batch -> Projections.inSlices(batch, schema)),
                batch -> new TracedRows(batch, whole.slice(end.get(), end.addAndGet(batch.rowCount()))));
    }

    /** These rows, in this order. */
    public TracedRows select(int[] rows) {
        return new TracedRows(batch.select(rows), lineage.select(rows));
    }
}
