package io.tidewater.parquet;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.parquet.ParquetReader.Origin;
import io.tidewater.parquet.StoredField.Primitive;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;

/** Some columns of one row group: where their bytes lie, and the batches that those bytes hold. */
public final class RowGroupReader {
    static final int BATCH_ROWS = 8192;
    static final long BATCH_BYTES = 2 << 20;

    private static final int PARSED_CHUNK_BYTES = 512;

    private final Origin origin;
    private final List<SchemaElement> elements;
    private final RowGroup group;
    private final List<StoredField> fields;
    private final List<Primitive> leaves;
    private final Schema schema;

    public record Range(long offset, int length) {
        public long end() {
            return offset + length;
        }
    }

    RowGroupReader(
            Origin origin, List<SchemaElement> elements, RowGroup group, List<StoredField> fields, Schema schema) {
        this.origin = origin;
        this.elements = elements;
        this.group = group;
        this.fields = fields;
        this.leaves = fields.stream().flatMap(field -> field.leaves().stream()).toList();
        this.schema = schema;
    }

    public long rowCount() {
        return group.num_rows;
    }

    /** About what its part of the footer takes in memory, which has all the file's columns. */
    public long footerBytes() {
        return (long) PARSED_CHUNK_BYTES * group.columns.size();
    }

    /** The slots of its longest column, which is its rows unless it has lists. */
    public long mostSlots() {
        return Math.max(
                group.num_rows,
                leaves.stream().mapToLong(leaf -> chunk(leaf).num_values).max().orElse(0));
    }

    /** The column chunks that {@link #batches} will ask for, in the file's order. */
    public List<Range> ranges() {
        return leaves.stream().map(leaf -> rangeOf(chunk(leaf))).toList();
    }

    /** Statistics of the primitive fields that are outside any list or map. Only for files that Tidewater wrote. */
    public List<ColumnSummary> summaries() {
        var summaries = new ArrayList<ColumnSummary>();
        for (Primitive leaf : leaves) {
            if (leaf.levels().repetition() == 0) {
                ColumnMetaData chunk = chunk(leaf);
                Statistics statistics = chunk.statistics;
                summaries.add(new ColumnSummary(
                        leaf.field().id(),
                        chunk.total_compressed_size,
                        chunk.num_values,
                        statistics.null_count,
                        // A chunk with a NaN is written without bounds.
                        statistics.isSetMin_value() ? 0 : ColumnSummary.UNCOUNTED,
                        ColumnSummary.bound(leaf.field().type(), statistics.getMin_value()),
                        ColumnSummary.bound(leaf.field().type(), statistics.getMax_value())));
            }
        }
        return summaries;
    }

    /** About what all its batches would take, but for values that a dictionary repeats. */
    public long decodedBytes() {
        long bytes = 0;
        for (Primitive leaf : leaves) {
            ColumnMetaData chunk = chunk(leaf);
            // A page can hold many nulls or indexes in a few bytes, so count the slots that they decode to.
            bytes += chunk.total_uncompressed_size + Long.BYTES * chunk.num_values;
        }
        return Math.max(0, bytes);
    }

    /**
     * Whether one of its column chunks within these ranges has {@link TwoReadings}. It must then be decoded only from a file that has
     * passed its checksum. Only for files that Tidewater wrote.
     */
    public boolean needsWholeFileChecked(List<Range> fetched, Function<Range, ByteBuffer> bytes) {
        return leaves.stream()
                .filter(leaf -> TwoReadings.arePossibleIn(chunk(leaf)))
                .anyMatch(leaf -> {
                    Range own = rangeOf(chunk(leaf));
                    if (fetched.stream()
                            .noneMatch(range -> range.offset() <= own.offset() && own.end() <= range.end())) {
                        return false;
                    }
                    ByteBuffer stored = bytes.apply(own);
                    int from = stored.arrayOffset() + stored.position();
                    return TwoReadings.areIn(leaf, chunk(leaf), stored.array(), from, from + stored.remaining());
                });
    }

    /** Decodes a batch at a time, in the types that the file has. */
    public Iterator<RowBatch> batches(Function<Range, ByteBuffer> bytes) {
        return zip(bytes, UnaryOperator.identity());
    }

    /** The same, with each column decoded by the executor, a batch ahead. A single batch is not worth handing over. */
    public Iterator<RowBatch> batches(Function<Range, ByteBuffer> bytes, Executor decoding) {
        return origin.reading(this::decodedBytes) > BATCH_BYTES
                ? zip(bytes, column -> Iterators.oneAhead(column, decoding))
                : batches(bytes);
    }

    /** For another writer's file, whose row groups may be of any size and as uneven as they like. */
    Iterator<RowBatch> measuredBatches(Function<Range, InputStream> bytes) {
        return origin.reading(() -> {
            var readers = new HashMap<Integer, ChunkReader>();
            for (Primitive leaf : leaves) {
                readers.put(
                        leaf.column(),
                        new ChunkReader(leaf, chunk(leaf), bytes.apply(rangeOf(chunk(leaf))), origin.isOwn()));
            }
            return new MeasuredBatches(origin, schema, fields, readers, group.num_rows);
        });
    }

    /** Those of its columns that are among the wanted. Only for files that Tidewater wrote. */
    public Excerpt excerpt(Schema wanted) {
        Set<Integer> ids = wanted.fields().stream().map(Field::id).collect(Collectors.toSet());
        Set<Integer> held =
                schema.fields().stream().map(Field::id).filter(ids::contains).collect(Collectors.toSet());
        return origin.reading(() -> new Excerpt(elements, group, held));
    }

    /** Whether every field id in its file passes, at any depth, read or not. */
    public boolean fileHasOnly(IntPredicate ids) {
        return elements.stream().allMatch(element -> !element.isSetField_id() || ids.test(element.field_id));
    }

    /** That of its batches. */
    public Schema schema() {
        return schema;
    }

    /** What the footer says of it, for all the file's columns. It must not be changed. */
    public RowGroup metadata() {
        return group;
    }

    private Iterator<RowBatch> zip(Function<Range, ByteBuffer> bytes, UnaryOperator<Iterator<Column>> run) {
        return origin.reading(() -> {
            var readers = new HashMap<Integer, ChunkReader>();
            long groupBytes = decodedBytes();
            for (Primitive leaf : leaves) {
                ColumnMetaData chunk = chunk(leaf);
                ByteBuffer stored = bytes.apply(rangeOf(chunk));
                var pages = new ByteArrayInputStream(
                        stored.array(), stored.arrayOffset() + stored.position(), stored.remaining());
                if (origin.isOwn()) {
                    PageHeaders.check(chunk, pages);
                    pages.reset();
                }
                var reader = new ChunkReader(leaf, chunk, pages, origin.isOwn());
                readers.put(leaf.column(), reader);
                groupBytes += chunk.num_values * reader.longestDictionaryEntry();
            }
            long rowBytes = 1 + Math.max(0, groupBytes) / Math.max(1, group.num_rows);
            int batchRows = (int) Math.max(1, Math.min(BATCH_BYTES / rowBytes, BATCH_ROWS));
            List<Iterator<Column>> columns = fields.stream()
                    .map(field -> run.apply(new Steps<>(batchRows, decoderOf(field, readers))))
                    .toList();
            return new Steps<>(batchRows, (rows, last) -> {
                List<Column> decoded = columns.stream().map(Iterator::next).toList();
                return origin.reading(() -> new RowBatch(schema, rows, decoded));
            });
        });
    }

    private ColumnMetaData chunk(Primitive leaf) {
        return group.columns.get(leaf.column()).meta_data;
    }

    static Range rangeOf(ColumnMetaData chunk) {
        long dictionary = chunk.dictionary_page_offset;
        long offset = dictionary > 0 && dictionary < chunk.data_page_offset ? dictionary : chunk.data_page_offset;
        return new Range(offset, Math.toIntExact(chunk.total_compressed_size));
    }

    /** What {@code decode} makes of the group's rows, a batch's worth at a time. */
    private final class Steps<T> implements Iterator<T> {
        private final int batchRows;
        private final Step<T> decode;
        private long rowsLeft = group.num_rows;

        Steps(int batchRows, Step<T> decode) {
            this.batchRows = batchRows;
            this.decode = decode;
        }

        @Override
        public boolean hasNext() {
            return rowsLeft > 0;
        }

        @Override
        public T next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            int rows = (int) Math.min(batchRows, rowsLeft);
            rowsLeft -= rows;
            return decode.take(rows, rowsLeft == 0);
        }
    }

    private interface Step<T> {
        T take(int rows, boolean last);
    }

    private Step<Column> decoderOf(StoredField field, Map<Integer, ChunkReader> all) {
        Function<Primitive, ChunkReader> readerOf = leaf -> Objects.requireNonNull(all.get(leaf.column()));
        List<ChunkReader> readers = field.leaves().stream().map(readerOf).toList();
        return (rows, last) -> origin.reading(() -> {
            for (ChunkReader reader : readers) {
                reader.advance(rows);
                if (last && !reader.isExhausted()) {
                    throw new IOException("a column has more rows than its row group");
                }
            }
            return Assembler.assemble(field, readerOf);
        });
    }
}
