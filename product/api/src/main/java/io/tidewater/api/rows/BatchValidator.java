package io.tidewater.api.rows;

import static io.tidewater.api.rows.BatchInput.NO_NULLS;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks an encoded batch in place. An acknowledged batch can never be refused later, so whatever could fail a merge
 * or a reader must fail here. A failure carries the index of its slot, which each list it passes turns into its own.
 */
final class BatchValidator {
    private final BatchInput in;
    private final long maxDecodedBytes;
    private long decodedBytes;

    BatchValidator(BatchInput in, long maxDecodedBytes) {
        this.in = in;
        this.maxDecodedBytes = maxDecodedBytes;
    }

    int validate(Schema schema) {
        int rows = in.checkSlots(in.readVarint(), schema.size());
        checkAll(schema.fields(), rows, NO_NULLS);
        in.expectEnd();
        return rows;
    }

    private void checkAll(List<Field> fields, int slots, int parentNulls) {
        for (int i = 0; i < fields.size(); i++) {
            try {
                check(fields.get(i), slots, parentNulls);
            } catch (BadRowException e) {
                throw e.within(fields.get(i).name());
            }
        }
    }

    private void check(Field field, int slots, int parentNulls) {
        Type type = field.type();
        Layout layout = Layout.of(type);
        decodedBytes += slots * (layout.slotBytes() + 1L);
        if (decodedBytes > maxDecodedBytes) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the batch would take over " + (maxDecodedBytes >> 20)
                            + " MiB in memory: send fewer rows at a time");
        }
        int nulls = in.readNulls(!field.required() || parentNulls != NO_NULLS, slots);
        int present =
                nulls == NO_NULLS && parentNulls == NO_NULLS ? slots : checkNulls(field, slots, nulls, parentNulls);
        switch (type.kind()) {
            case INT, LONG, FLOAT, DOUBLE -> in.take((long) present * layout.slotBytes());
            case UUID -> in.take((long) present * Layout.WIDE_BYTES);
            case BINARY -> in.take(in.sumLengths(present));
            case BOOLEAN -> checkRange(type, present, nulls, 0, 1);
            case DATE -> checkRange(type, present, nulls, Times.FIRST_DAY, Times.LAST_DAY);
            case TIMESTAMP, TIMESTAMPTZ -> checkRange(type, present, nulls, Times.FIRST_MICRO, Times.LAST_MICRO);
            case DECIMAL -> checkDecimals((Type.Decimal) type, present, nulls);
            case STRING -> checkStrings(present, nulls);
            case LIST, MAP -> checkRepeated(type, present, nulls);
            case STRUCT -> checkAll(type.children(), slots, nulls);
        }
    }

    /** Returns how many slots are not null. */
    private int checkNulls(Field field, int slots, int nulls, int parentNulls) {
        int present = 0;
        for (int i = 0; i < slots; i++) {
            boolean isNull = in.isNull(nulls, i);
            if (in.isNull(parentNulls, i)) {
                if (!isNull) {
                    throw BatchInput.malformed("a null struct holds a value").atRow(i);
                }
            } else if (isNull && field.required()) {
                throw BadRowException.nullInRequired().atRow(i);
            }
            present += isNull ? 0 : 1;
        }
        return present;
    }

    private void checkRange(Type type, int present, int nulls, long min, long max) {
        int width = Layout.of(type).slotBytes();
        int at = in.take((long) present * width);
        for (int i = 0; i < present; i++, at += width) {
            long value = width == 8
                    ? LittleEndian.getLong(in.bytes, at)
                    : width == 4 ? LittleEndian.getInt(in.bytes, at) : in.bytes[at];
            if (value < min || value > max) {
                throw outOfRange(type, value).atRow(slotOf(nulls, i));
            }
        }
    }

    private static BadRowException outOfRange(Type type, long value) {
        if (type instanceof Type.Decimal decimal) {
            return Numbers.doesNotFit(BigDecimal.valueOf(value, decimal.scale()), type);
        }
        return type.kind() == Type.Kind.BOOLEAN ? Numbers.doesNotFit(value, type) : Times.outOfRange();
    }

    private void checkDecimals(Type.Decimal type, int present, int nulls) {
        if (type.fitsLong()) {
            // Powers of ten up to the 22nd are exact as doubles.
            long largest = (long) Math.pow(10, type.precision()) - 1;
            checkRange(type, present, nulls, -largest, largest);
            return;
        }
        int at = in.take((long) present * Layout.WIDE_BYTES);
        for (int i = 0; i < present; i++, at += Layout.WIDE_BYTES) {
            BigDecimal value = new BigDecimal(new BigInteger(in.bytes, at, Layout.WIDE_BYTES), type.scale());
            if (value.precision() > type.precision()) {
                throw Numbers.doesNotFit(value, type).atRow(slotOf(nulls, i));
            }
        }
    }

    private void checkStrings(int present, int nulls) {
        int lengthsStart = in.position();
        int at = in.take(in.sumLengths(present));
        if (Utf8.isAscii(in.bytes, at, in.position())) {
            return;
        }
        BatchInput lengths = in.from(lengthsStart);
        for (int i = 0; i < present; i++) {
            int end = at + lengths.readVarint();
            if (!Utf8.isValid(in.bytes, at, end)) {
                throw new BadRowException("the text is not valid UTF-8").atRow(slotOf(nulls, i));
            }
            at = end;
        }
    }

    private void checkRepeated(Type type, int present, int nulls) {
        int lengthsStart = in.position();
        int items = in.checkSlots(in.sumLengths(present), 1);
        int itemsStart = in.position();
        try {
            checkAll(type.children(), items, NO_NULLS);
            if (type instanceof Type.MapOf map) {
                ColumnBuilder keys = new ColumnBuilder(map.key());
                BatchDecoder.read(in.from(itemsStart), keys, items, false);
                Column built = keys.build();
                BatchInput lengths = in.from(lengthsStart);
                for (int from = 0, to; from < built.size(); from = to) {
                    to = from + lengths.readVarint();
                    checkDistinct(map.key().type(), built, from, to);
                }
            }
        } catch (BadRowException e) {
            throw e.row() < 0 ? e : e.atRow(slotOf(nulls, ownerOf(e.row(), in.from(lengthsStart))));
        }
    }

    /** Sorts rather than hashes, so that chosen keys cannot make it slow. */
    static void checkDistinct(Type type, Column keys, int from, int to) {
        Set<Integer> seen = new TreeSet<>(ValueOrder.of(type, keys, keys)::compare);
        for (int key = from; key < to; key++) {
            if (!seen.add(key)) {
                String shown = Lexer.show(ValueText.format(type, keys, key));
                throw new BadRowException("the key " + shown + " appears twice").atRow(key);
            }
        }
    }

    /** Which of the lists holds this item. */
    private static int ownerOf(long item, BatchInput lengths) {
        int owner = 0;
        for (long end = lengths.readVarint(); end <= item; end += lengths.readVarint()) {
            owner++;
        }
        return owner;
    }

    /** The slot of the nth value that is not null. */
    private int slotOf(int nulls, int nth) {
        int slot = -1;
        for (int seen = 0; seen <= nth; seen += in.isNull(nulls, slot) ? 0 : 1) {
            slot++;
        }
        return slot;
    }
}
