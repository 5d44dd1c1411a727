package io.tidewater.lake.parquet;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.Iterators;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;

/** A Parquet file's footer, and the way to its row groups. It does no I/O. Every failure names the file. */
public final class ParquetReader {
    private final Origin origin;
    private final FileMetaData metadata;
    private final List<StoredField> fields;

    /** Which file this is, and whose fault it is if it cannot be read. */
    record Origin(String name, ErrorCode code) {
        interface Step<T> {
            T run() throws IOException;
        }

        /** Bad lengths and indexes surface as assorted runtime exceptions, here and in the libraries. */
        <T> T reading(Step<T> step) {
            try {
                return step.run();
            } catch (IOException | RuntimeException e) {
                String reason = e instanceof IndexOutOfBoundsException || e.getMessage() == null
                        ? "it is malformed"
                        : e.getMessage();
                throw new TidewaterException(code, "cannot read " + name + ": " + reason, e);
            }
        }
    }

    ParquetReader(Origin origin, FileMetaData metadata) throws IOException {
        this.origin = origin;
        this.metadata = metadata;
        this.fields = StoredSchema.parse(metadata.schema, StoredCalendar.of(properties()));
        if (metadata.row_groups.stream().mapToLong(group -> group.num_rows).sum() != metadata.num_rows) {
            throw new IOException("its row groups do not add up to its row count");
        }
    }

    /** How many of a data file's last bytes {@link #ofDataFile} needs, judging by some of them. */
    public static int footerLength(String key, byte[] tail, long fileBytes) {
        return new Origin(key, ErrorCode.CORRUPT).reading(() -> Footer.length(tail, fileBytes));
    }

    /** Opens a file that Tidewater wrote with this many rows, given its end or all of it. */
    public static ParquetReader ofDataFile(String key, long rows, byte[] tail) {
        var origin = new Origin(key, ErrorCode.CORRUPT);
        return origin.reading(() -> {
            Footer.verify(tail);
            var reader = new ParquetReader(origin, Footer.read(tail));
            if (reader.rowCount() != rows) {
                throw new IOException("it has " + reader.rowCount() + " rows, but is listed with " + rows);
            }
            return reader;
        });
    }

    public long rowCount() {
        return metadata.num_rows;
    }

    /** The row groups, each giving those of the wanted columns that the file has, which are found by field id. */
    public List<RowGroupReader> rowGroups(Schema wanted) {
        Set<Integer> ids = wanted.fields().stream().map(Field::id).collect(Collectors.toSet());
        var selected = fields.stream()
                .filter(field -> ids.contains(field.field().id()))
                .toList();
        return rowGroups(selected, new Schema(fieldsOf(selected)));
    }

    /** The batches of all the {@link #rowGroups}, given the file's bytes from its start. */
    public Iterator<RowBatch> batches(Schema wanted, byte[] file) {
        return Iterators.flatMap(
                rowGroups(wanted).iterator(),
                group -> group.batches(range -> ByteBuffer.wrap(file, (int) range.offset(), range.length())));
    }

    /** What the footer says beside the columns. */
    Map<String, String> properties() {
        var properties = new HashMap<String, String>();
        if (metadata.isSetKey_value_metadata()) {
            metadata.key_value_metadata.forEach(pair -> properties.put(pair.key, pair.isSetValue() ? pair.value : ""));
        }
        return properties;
    }

    /** The file's own columns, numbered afresh. */
    Schema inferSchema() {
        return Schema.of(fieldsOf(fields));
    }

    /** The row groups with all their columns, under the names and ids of {@link #inferSchema}. */
    List<RowGroupReader> wholeRowGroups(Schema inferred) {
        return rowGroups(fields, inferred);
    }

    private List<RowGroupReader> rowGroups(List<StoredField> selected, Schema schema) {
        return metadata.row_groups.stream()
                .map(group -> new RowGroupReader(origin, group, selected, schema))
                .toList();
    }

    private static List<Field> fieldsOf(List<StoredField> stored) {
        return stored.stream().map(StoredField::field).toList();
    }
}
