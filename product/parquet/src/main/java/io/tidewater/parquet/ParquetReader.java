package io.tidewater.parquet;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** A Parquet file's footer, and the way to its row groups. It does no I/O. Every failure names the file. */
public final class ParquetReader {
    /** A footer that is longer than this is never parsed whole. */
    public static final int SHORT_FOOTER_BYTES = 64 << 10;

    /** How much of a long footer is held at a time. */
    public static final int FOOTER_WINDOW_BYTES = LongFooter.WINDOW_BYTES;

    private final Origin origin;
    private final FileMetaData metadata;
    private final List<StoredField> fields;
    private final List<StoredField> filled;
    private final Iterable<RowGroup> groups;

    /** Which file this is, and whose fault it is if it cannot be read. */
    record Origin(String name, ErrorCode code) {
        /** Whether Tidewater wrote the file. */
        boolean isOwn() {
            return code == ErrorCode.CORRUPT;
        }

        interface Step<T> {
            T run() throws IOException;
        }

        /** Carries a failure that is the store's, and not the file's, through {@link #reading}. */
        private static final class Unfetched extends RuntimeException {
            private static final long serialVersionUID = 1;

            private final RuntimeException failure;

            Unfetched(RuntimeException failure) {
                super(failure);
                this.failure = failure;
            }
        }

        static <T> T fetching(Supplier<T> fetch) {
            try {
                return fetch.get();
            } catch (RuntimeException e) {
                throw new Unfetched(e);
            }
        }

        /** Bad lengths and indexes surface as assorted runtime exceptions, here and in the libraries. */
        <T> T reading(Step<T> step) {
            try {
                return step.run();
            } catch (Unfetched e) {
                throw e.failure;
            } catch (IOException | RuntimeException e) {
                String reason = e instanceof IndexOutOfBoundsException || e.getMessage() == null
                        ? "it is malformed"
                        : e.getMessage();
                throw new TidewaterException(code, "cannot read " + name + ": " + reason, e);
            }
        }
    }

    ParquetReader(Origin origin, FileMetaData metadata, boolean cutsNanoseconds) throws IOException {
        this(origin, metadata, metadata.row_groups, cutsNanoseconds);
        if (metadata.row_groups.stream().mapToLong(group -> group.num_rows).sum() != metadata.num_rows) {
            throw new IOException("its row groups do not add up to its row count");
        }
    }

    private ParquetReader(Origin origin, FileMetaData metadata, Iterable<RowGroup> groups, boolean cutsNanoseconds)
            throws IOException {
        this.origin = origin;
        this.metadata = metadata;
        this.groups = groups;
        this.fields = StoredSchema.parse(metadata.schema, StoredCalendar.of(properties(), cutsNanoseconds));
        this.filled = BlankColumns.without(fields, metadata.schema.get(0));
    }

    /** How many of a data file's last bytes are its footer, judging by some of them. */
    public static int footerLength(String key, byte[] tail, long fileBytes) {
        return new Origin(key, ErrorCode.CORRUPT).reading(() -> Footer.length(tail, fileBytes, Integer.MAX_VALUE));
    }

    /** Opens a file that Tidewater wrote with this many rows, given all of it. */
    public static ParquetReader ofDataFile(String key, long rows, byte[] file) {
        return ofDataFile(
                key, rows, file.length, file, range -> ByteBuffer.wrap(file, (int) range.offset(), range.length()));
    }

    /**
     * The same, given its last bytes, which hold a short footer whole. A long one is read through {@code file}, here and
     * as its row groups are taken.
     */
    public static ParquetReader ofDataFile(
            String key, long rows, long fileBytes, byte[] tail, Function<RowGroupReader.Range, ByteBuffer> file) {
        var origin = new Origin(key, ErrorCode.CORRUPT);
        int length = footerLength(key, tail, fileBytes);
        return origin.reading(() -> {
            ParquetReader reader;
            if (length <= SHORT_FOOTER_BYTES) {
                Footer.verify(tail);
                reader = new ParquetReader(origin, Footer.read(tail), false);
            } else {
                var footer = new LongFooter(origin, file, fileBytes, length);
                footer.verify();
                reader = new ParquetReader(origin, footer.head(), footer::rowGroups, false);
            }
            if (reader.rowCount() != rows) {
                throw new IOException("it has " + reader.rowCount() + " rows, but is listed with " + rows);
            }
            return reader;
        });
    }

    public long rowCount() {
        return metadata.num_rows;
    }

    /** Its fields, with their ids and under the names that they are stored by, but for {@link BlankColumns}. */
    public Schema storedSchema() {
        return new Schema(fieldsOf(filled));
    }

    /** The row groups, each giving those of the wanted columns that the file has, which are found by field id. */
    public Iterator<RowGroupReader> rowGroups(Schema wanted) {
        Set<Integer> ids = wanted.fields().stream().map(Field::id).collect(Collectors.toSet());
        var selected = filled.stream()
                .filter(field -> ids.contains(field.field().id()))
                .toList();
        return rowGroups(selected, new Schema(fieldsOf(selected)));
    }

    /**
     * Like {@link #rowGroups}, but a struct's unwanted fields are neither fetched nor decoded. Do not copy such a group into
     * another file, since its schema no longer shows whether it holds dropped fields.
     */
    public Iterator<RowGroupReader> prunedRowGroups(Schema wanted) {
        List<StoredField> selected = StoredField.pruned(filled, wanted.fields());
        return rowGroups(selected, new Schema(fieldsOf(selected)));
    }

    /** The batches of all the {@link #rowGroups}, given the file's bytes from its start. */
    public Iterator<RowBatch> batches(Schema wanted, byte[] file) {
        return Iterators.flatMap(
                rowGroups(wanted),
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
        return fields.isEmpty() && rowCount() == 0 ? new Schema(List.of()) : Schema.of(fieldsOf(fields));
    }

    /** The row groups with all their columns, under the names and ids of {@link #inferSchema}. */
    List<RowGroupReader> wholeRowGroups(Schema inferred) {
        var all = new ArrayList<RowGroupReader>();
        rowGroups(fields, inferred).forEachRemaining(all::add);
        return all;
    }

    private Iterator<RowGroupReader> rowGroups(List<StoredField> selected, Schema schema) {
        return Iterators.map(
                groups.iterator(), group -> new RowGroupReader(origin, metadata.schema, group, selected, schema));
    }

    private static List<Field> fieldsOf(List<StoredField> stored) {
        return stored.stream().map(StoredField::field).toList();
    }
}
