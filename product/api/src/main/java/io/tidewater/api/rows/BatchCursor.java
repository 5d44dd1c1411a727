package io.tidewater.api.rows;

import static io.tidewater.api.rows.BatchInput.NO_NULLS;

import io.tidewater.api.schema.Field;
import java.nio.ByteBuffer;

/**
 * Steps through the columns of a batch in the {@link BatchCodec} encoding, for a caller that copies their bytes without decoding
 * them. It takes only columns that are not nested. It checks the structure, and trusts the values to have been validated.
 */
public final class BatchCursor {
    /**
     * What the encoding of a column depends on. Working it out takes longer than stepping over a few rows.
     *
     * @param width the bytes of each value, or 0 if they have lengths
     */
    public record Shape(boolean nullable, int width) {
        public static Shape of(Field field) {
            Layout layout = Layout.of(field.type());
            int wide = Layout.isWide(field.type()) ? Layout.WIDE_BYTES : 0;
            return new Shape(!field.required(), layout == Layout.BYTES ? wide : layout.slotBytes());
        }
    }

    private final BatchInput in;
    private final int rows;
    private int lengthAt;
    private int nulls = NO_NULLS;
    private int present;
    private int valuesAt;

    /** It starts before the first column, and leaves the buffer as it is. */
    public BatchCursor(ByteBuffer batch, int columns) {
        in = BatchInput.of(batch);
        rows = in.checkSlots(in.readVarint(), columns);
    }

    public int rows() {
        return rows;
    }

    /** Moves to the next column, which has this shape. */
    public void next(Shape column) {
        nulls = in.readNulls(column.nullable, rows);
        present = nulls == NO_NULLS ? rows : rows - in.countNulls(nulls, rows);
        lengthAt = in.position();
        valuesAt = in.take(column.width == 0 ? in.sumLengths(present) : (long) present * column.width);
    }

    /** Fails if the batch goes on after this column. */
    public void expectEnd() {
        in.expectEnd();
    }

    /** The array that the positions below refer to. */
    public byte[] bytes() {
        return in.bytes;
    }

    /** How many of the column's values are not null. */
    public int present() {
        return present;
    }

    /** Where its bitmap starts, which has a bit set for each null. Only if some values are not {@link #present}. */
    public int nullsAt() {
        return nulls;
    }

    /** Where the values that are not null start. Nothing lies between them. */
    public int valuesAt() {
        return valuesAt;
    }

    public int valuesBytes() {
        return in.position() - valuesAt;
    }

    /** In a column of strings or binaries, the length of the next value that is not null. */
    public int nextLength() {
        if (in.bytes[lengthAt] >= 0) {
            return in.bytes[lengthAt++];
        }
        BatchInput rest = in.from(lengthAt);
        int length = rest.readVarint();
        lengthAt = rest.position();
        return length;
    }
}
