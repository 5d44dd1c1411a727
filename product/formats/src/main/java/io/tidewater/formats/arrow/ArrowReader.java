package io.tidewater.formats.arrow;

import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.formats.arrow.ArrowMessages.Frame;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.Conversion;
import io.tidewater.formats.batch.Rejections;
import io.tidewater.formats.batch.UnnamedIndex;
import io.tidewater.formats.context.PandasIndex;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Reads an Arrow IPC stream or file as batches of its own schema. Arrow's own reader allocates whatever a message asks
 * for, so this one uses only Arrow's message definitions, and reads the buffers on the heap under a budget.
 */
public final class ArrowReader implements BatchReader {
    /** Rows copied between looks at the batch's size. */
    private static final int ROWS_PER_STEP = 64;

    /** What holding one more column of a batch costs, whatever its length. */
    private static final int COLUMN_OVERHEAD = 64;

    private final ArrowMessages messages;
    private final List<ArrowField> fields;
    private final Map<Long, ArrowField> dictionaryFields = new HashMap<>();
    private RowBatchBuilder rows;
    private final Step<Optional<String>> pandasMetadata;
    private final Budget buffers;
    private final Budget copied;
    private final ArrayCopier copier;
    private final Rounding rounding;

    /** The current record batch, of which the rows from {@code nextRow} on have not been copied. */
    private List<ArrowBody.Array> arrays = List.of();

    private int nextRow;
    private int rowCount;
    private boolean ended;

    private interface Step<T> {
        T run() throws IOException;
    }

    public ArrowReader(InputStream in) throws IOException {
        this(in, Rounding.USUAL);
    }

    public ArrowReader(InputStream in, Rounding rounding) throws IOException {
        this(messagesOf(in), Limits.MAX_FILE_BATCH_BYTES, rounding);
    }

    private ArrowReader(ArrowMessages messages, long limit) throws IOException {
        this(messages, limit, Rounding.USUAL);
    }

    private ArrowReader(ArrowMessages messages, long limit, Rounding rounding) throws IOException {
        this.rounding = rounding;
        buffers = new Budget(limit);
        copied = new Budget(limit);
        copier = new ArrayCopier(copied, rounding.cutsNanoseconds());
        this.messages = messages;
        var stored = checked(() -> messages.readSchema(buffers));
        fields = checked(() -> ArrowSchemaParser.parse(stored));
        pandasMetadata =
                () -> IntStream.range(0, Math.min(stored.customMetadataLength(), ArrowMessages.METADATA_ENTRIES_READ))
                        .mapToObj(stored::customMetadata)
                        .filter(pair -> "pandas".equals(pair.key()))
                        .findFirst()
                        .map(KeyValue::value);
        rows = RowBatch.builder(
                new Schema(fields.stream().map(ArrowField::field).toList()));
        findDictionaries(fields);
    }

    /** All the record batches as one batch of a table's schema, still to be validated. One budget covers them all. */
    public static RowBatch decode(byte[] bytes, Schema target, Rounding rounding, int limitBytes) {
        return decode(messagesOf(bytes, false), target, rounding, limitBytes);
    }

    /** The same for bytes that may have come through a pipe, so that a stream must have its end marker. */
    public static RowBatch decodeClosed(byte[] bytes, Schema target, Rounding rounding, int limitBytes) {
        return decode(messagesOf(bytes, true), target, rounding, limitBytes);
    }

    private static RowBatch decode(ArrowMessages messages, Schema target, Rounding rounding, int limitBytes) {
        try {
            ArrowReader reader = new ArrowReader(messages, limitBytes, rounding);
            reader.refuseNotedColumns(target, _ -> Optional.empty());
            return Conversion.unchecked(checked(reader::readAll), target, new Budget(limitBytes), rounding);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes the checks of a request's body that its owner will not, since the clients have made them. */
    public static void checkBody(byte[] bytes, TableDefinition table) {
        try {
            var reader = new ArrowReader(messagesOf(bytes, true), Limits.MAX_DECOMPRESSED_BYTES);
            if (table.rules().gainsColumns()) {
                reader.withPandasIndex().refuseIfNoted(Optional::of);
            } else {
                reader.refuseNotedColumns(table.schema(), table.history()::columnOnceCalled);
            }
            if (reader.schema().fields().stream().anyMatch(UnnamedIndex::isIndex)) {
                new ArrowReader(messagesOf(bytes, true), Limits.MAX_DECOMPRESSED_BYTES)
                        .withPandasIndex()
                        .refuseUnlikeNamesakes(table.schema());
            }
            while (checked(() -> reader.messages.next(reader.buffers) != null)) {
                reader.buffers.reset();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether pandas has left it only a note of some named index. */
    public static boolean hasNotedColumns(byte[] bytes) throws IOException {
        var reader = new ArrowReader(messagesOf(bytes, false), Limits.MAX_DECOMPRESSED_BYTES);
        return reader.withPandasIndex().schema().size() > reader.schema().size();
    }

    public static boolean hasRows(byte[] bytes) throws IOException {
        var reader = new ArrowReader(messagesOf(bytes, false), Limits.MAX_DECOMPRESSED_BYTES);
        while (reader.rowCount == 0 && checked(reader::nextRecordBatch)) {
            reader.buffers.reset();
        }
        return reader.rowCount > 0;
    }

    public static Schema schemaOf(byte[] bytes) throws IOException {
        return new ArrowReader(messagesOf(bytes, false), Limits.MAX_DECOMPRESSED_BYTES).schema();
    }

    /** The rows of a program's frame that fit a table. */
    public static RowBatch decodeFrame(
            byte[] bytes, Schema target, int limitBytes, boolean declared, Rounding rounding, Rejections rejections) {
        try {
            ArrowReader reader = new ArrowReader(messagesOf(bytes, false), limitBytes, rounding);
            reader.refuseNotedColumns(target, _ -> Optional.empty());
            return checked(() -> reader.new Sieve(target, limitBytes, declared, rejections).readAll());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** These rows, with the index that pandas may have noted in place of a column. */
    public PandasIndex withPandasIndex() throws IOException {
        return new PandasIndex(this, schema(), checked(pandasMetadata).orElse(null));
    }

    /** Rows with as many columns as the table lack none, or are refused for a name. */
    private void refuseNotedColumns(Schema target, Function<String, Optional<Field>> onceCalled) throws IOException {
        long named = schema().fields().stream()
                .filter(field -> !UnnamedIndex.isIndex(field))
                .count();
        if (named < target.size() && checked(pandasMetadata).isPresent()) {
            withPandasIndex()
                    .refuseIfNoted(name -> target.fields().stream()
                            .filter(column -> column.name().strip().equalsIgnoreCase(name))
                            .findFirst()
                            .or(() -> onceCalled.apply(name))
                            .map(Field::name));
        }
    }

    /** The types that hold the input's values. Every column is optional, and none has an id. */
    public Schema schema() {
        return rows.schema();
    }

    @Override
    public @Nullable RowBatch next() throws IOException {
        return checked(this::readSome) ? rows.build() : null;
    }

    private RowBatch readAll() throws IOException {
        while (nextRecordBatch()) {
            copyRows(rowCount);
        }
        return rows.build();
    }

    /** Half the target, so that widening to the table's types seldom makes the batch too large. */
    private boolean readSome() throws IOException {
        copied.reset();
        while (!ended && copied.spent() < TARGET_BYTES / 2) {
            if (nextRow < rowCount) {
                copyRows(Math.min(ROWS_PER_STEP, rowCount - nextRow));
            } else {
                buffers.reset();
                ended = !nextRecordBatch();
            }
        }
        return !ended || rows.rowCount() > 0;
    }

    private static ArrowMessages messagesOf(byte[] bytes, boolean needsEndMarker) {
        return FileMessages.startsFile(bytes)
                ? new FileMessages(MemorySegment.ofArray(bytes))
                : new StreamMessages(bytes, needsEndMarker);
    }

    private static ArrowMessages messagesOf(InputStream in) throws IOException {
        PushbackInputStream peeked = new PushbackInputStream(in, FileMessages.MAGIC_LENGTH);
        byte[] start = peeked.readNBytes(FileMessages.MAGIC_LENGTH);
        peeked.unread(start);
        return FileMessages.startsFile(start) ? FileMessages.spool(peeked) : new StreamMessages(peeked);
    }

    private void findDictionaries(List<ArrowField> within) {
        for (ArrowField field : within) {
            if (field.dictionary() != null) {
                ArrowField values = field.withDictionary(null);
                ArrowField other = dictionaryFields.put(field.dictionary().id(), values);
                if (other != null && !other.field().type().equals(values.field().type())) {
                    throw ArrowMessages.malformed("columns of different types share a dictionary");
                }
            }
            findDictionaries(field.children());
        }
    }

    /** Reads up to the end of the next record batch, and says whether there was one. */
    private boolean nextRecordBatch() throws IOException {
        arrays = List.of();
        for (Frame frame = messages.next(buffers); frame != null; frame = messages.next(buffers)) {
            switch (frame.header().headerType()) {
                case MessageHeader.DictionaryBatch -> define(frame);
                case MessageHeader.RecordBatch -> {
                    open(frame);
                    return true;
                }
                default -> throw ArrowMessages.malformed("a message is neither a dictionary nor a record batch");
            }
        }
        return false;
    }

    private void define(Frame frame) {
        DictionaryBatch header = (DictionaryBatch) frame.header().header(new DictionaryBatch());
        ArrowField field = dictionaryFields.get(header.id());
        if (field == null) {
            throw ArrowMessages.malformed("a dictionary belongs to no column");
        }
        copier.define(header.id(), new ArrowBody(header.data(), frame.body(), buffers).next(field), header.isDelta());
    }

    private void open(Frame frame) {
        RecordBatch header = (RecordBatch) frame.header().header(new RecordBatch());
        ArrowBody body = new ArrowBody(header, frame.body(), buffers);
        arrays = fields.stream().map(body::next).toList();
        nextRow = 0;
        rowCount = Math.toIntExact(header.length());
        if (fields.isEmpty() && rowCount != 0) {
            throw new BadRowException("the input has rows but no columns");
        }
        if (rowCount < 0 || arrays.stream().anyMatch(array -> array.length() != rowCount)) {
            throw ArrowMessages.malformed("the columns of a record batch differ in length");
        }
    }

    private void copyRows(int count) {
        int shift = rows.rowCount() - nextRow;
        try {
            for (int i = 0; i < arrays.size(); i++) {
                copier.copy(arrays.get(i), nextRow, nextRow + count, rows.column(i));
            }
        } catch (BadRowException e) {
            throw e.atRow(e.row() + shift);
        }
        nextRow += count;
    }

    /** Halves a range that does not convert until the rows at fault stand alone. */
    private final class Sieve {
        private final Schema target;
        private final int limitBytes;
        private final boolean declared;
        private final Rejections rejections;
        private final List<RowBatch> kept = new ArrayList<>();
        private final Budget keptBytes;
        private long rowsBefore;

        Sieve(Schema target, int limitBytes, boolean declared, Rejections rejections) {
            this.target = target;
            this.limitBytes = limitBytes;
            this.declared = declared;
            this.rejections = rejections;
            keptBytes = new Budget(limitBytes);
        }

        RowBatch readAll() throws IOException {
            kept.add(Conversion.byName(rows.build(), target));
            while (nextRecordBatch() && sift(0, rowCount)) {
                rowsBefore += rowCount;
            }
            return RowBatch.concat(kept);
        }

        /** Says whether to read on. */
        private boolean sift(int from, int to) {
            try {
                rows = RowBatch.builder(schema());
                copied.reset();
                nextRow = from;
                copyRows(to - from);
                RowBatch fitted = Conversion.byName(rows.build(), target, new Budget(limitBytes), declared, rounding);
                keptBytes.spendBytes(fitted.sizeBytes() + (long) COLUMN_OVERHEAD * target.size());
                kept.add(fitted);
                return true;
            } catch (BadRowException e) {
                if (e.row() < 0) {
                    throw e;
                }
                int middle = (from + to) >>> 1;
                return to - from == 1
                        ? rejections.reject(e.atRow(rowsBefore + from))
                        : sift(from, middle) && sift(middle, to);
            }
        }
    }

    /** Flatbuffers for Java has no verifier: a wrong offset shows as a failed bounds check, a missing table as null. */
    private static <T> T checked(Step<T> step) throws IOException {
        try {
            return step.run();
        } catch (IndexOutOfBoundsException
                | BufferUnderflowException
                | IllegalArgumentException
                | ArithmeticException
                | NullPointerException e) {
            throw ArrowMessages.malformed("an offset or a length points outside its message");
        }
    }
}
