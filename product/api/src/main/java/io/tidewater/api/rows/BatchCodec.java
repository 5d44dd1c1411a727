package io.tidewater.api.rows;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The native encoding, which clients send, the log stores and scans return. The schema travels apart from it.
 *
 * <pre>
 * batch   = varint(rows) column...
 * column  = nulls values
 * nulls   = 0 | 1 bitmap      left out if the field is required and no enclosing struct is null
 * values  = little-endian...                  fixed-width types, for the slots that are not null
 *         | 16 bytes...                       UUIDs and decimals of over 18 digits, likewise
 *         | varint(length)... bytes           strings and binaries, likewise
 *         | varint(length)... column column?  lists and maps, likewise
 *         | column...                         structs: every field, for every slot
 * </pre>
 *
 * Every slot costs at least one bit, so a count can be checked against the bytes left before anything is allocated.
 */
public final class BatchCodec {
    private BatchCodec() {}

    public static byte[] encode(RowBatch batch) {
        ByteBuffer encoded = BatchEncoder.encode(batch);
        byte[] bytes = new byte[encoded.remaining()];
        encoded.get(bytes);
        return bytes;
    }

    /** The same bytes, in an array that may be longer, which saves copying them. */
    public static ByteBuffer encodeToBuffer(RowBatch batch) {
        return BatchEncoder.encode(batch);
    }

    /** Reads the row count alone. */
    public static int rowCount(byte[] bytes) {
        return new BatchInput(bytes, 0, bytes.length).readVarint();
    }

    /**
     * Checks everything that a merge or a reader could trip over, and returns the row count. It allocates only for map
     * keys and for decimals of over 18 digits.
     */
    public static int validate(Schema schema, byte[] bytes) {
        return validate(schema, ByteBuffer.wrap(bytes));
    }

    /** The same, for the buffer's remaining bytes. */
    public static int validate(Schema schema, ByteBuffer bytes) {
        checkSize(bytes.remaining());
        return new BatchValidator(BatchInput.of(bytes), Limits.MAX_DECOMPRESSED_BYTES).validate(schema);
    }

    /** Refuses an encoded batch that is past the limit. */
    public static void checkSize(int bytes) {
        if (bytes > Limits.MAX_BATCH_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the batch is " + bytes + " bytes, and the limit is " + (Limits.MAX_BATCH_BYTES >> 20)
                            + " MiB: send fewer rows at a time");
        }
    }

    /** Checks a batch's values as {@link #validate(Schema, byte[])} does, whatever its size. */
    public static void checkValues(RowBatch batch) {
        byte[] bytes = encode(batch);
        new BatchValidator(new BatchInput(bytes, 0, bytes.length), Long.MAX_VALUE).validate(batch.schema());
    }

    public static RowBatch decode(Schema schema, byte[] bytes) {
        return decode(schema, bytes, 0, bytes.length);
    }

    /** Checks the structure, but trusts the values to have passed {@link #validate}. */
    public static RowBatch decode(Schema schema, byte[] bytes, int offset, int length) {
        return BatchDecoder.decode(schema, List.of(new BatchInput(bytes, offset, offset + length)));
    }

    /**
     * Checks and decodes {@linkplain RowBatch#unrounded unrounded} rows of the schema {@code sent}, as rows of that
     * schema or a later one. It refuses rows that would take over {@code limitBytes} in memory.
     */
    public static RowBatch decodeUnrounded(Schema sent, byte[] bytes, Schema target, int limitBytes) {
        Schema wide = sent.withDoubles();
        int rows = new BatchValidator(new BatchInput(bytes, 0, bytes.length), limitBytes).validate(wide);
        List<Column> columns = decode(wide, bytes).columns();
        return new RowBatch(target, rows, Projection.AS_GIVEN.apply(wide.fields(), columns, target.fields(), rows));
    }

    /** Decodes each buffer's remaining bytes, in order, straight into one batch. The buffers are left as they were. */
    public static RowBatch decodeAll(Schema schema, List<ByteBuffer> batches) {
        return BatchDecoder.decode(schema, batches.stream().map(BatchInput::of).toList());
    }
}
