package io.tidewater.lake.merge;

import io.tidewater.api.schema.Schema;
import io.tidewater.core.Iterators;
import io.tidewater.core.scan.Lineage;
import io.tidewater.lake.parquet.CopiedGroup;
import io.tidewater.lake.parquet.ParquetReader;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.DataFile;

/** What maintenance carries from one data file to another, with the versions that added its rows. */
public sealed interface FilePart permits TracedRows, FilePart.Copied {
    Lineage lineage();

    record Copied(CopiedGroup group, Lineage lineage) implements FilePart {}

    /** All of a file that a manifest lists, for a file of this schema. It is decoded only if it cannot be copied. */
    static Iterator<? extends FilePart> read(String key, DataFile file, byte[] bytes, Schema schema) {
        var reader = ParquetReader.ofDataFile(key, file.recordCount(), bytes);
        List<CopiedGroup> groups = CopiedGroup.of(reader, bytes, PartitionedBlocks.writtenSchema(schema));
        if (groups.isEmpty()) {
            return TracedRows.read(key, file, bytes, schema);
        }
        Lineage whole = FileLineage.of(file, reader);
        var end = new AtomicLong();
        return Iterators.map(
                groups.iterator(), group -> new Copied(group, whole.slice(end.get(), end.addAndGet(group.rows()))));
    }
}
