package io.tidewater.formats.arrow;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.rows.Times;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.arrow.ArrowBody.Array;
import io.tidewater.formats.arrow.ArrowField.Storage;
import io.tidewater.formats.batch.Budget;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Copies Arrow arrays into columns. Every read goes through a buffer's own bounds check, and every slot is paid for
 * first, since views, dictionaries and overlapping lists can name the same bytes any number of times.
 */
final class ArrayCopier {
    private static final int LONGEST_INLINE_VIEW = 12;
    private static final int LEAST_IN_BULK = 2;
    private static final int NANOS_PER_MICRO = 1_000;

    private final Budget budget;
    private final boolean cutsNanoseconds;
    private final Map<Long, Column> dictionaries = new HashMap<>();

    ArrayCopier(Budget budget, boolean cutsNanoseconds) {
        this.cutsNanoseconds = cutsNanoseconds;
        this.budget = budget;
    }

    /** Replaces a dictionary, or extends it. */
    void define(long id, Array values, boolean delta) {
        ColumnBuilder out = new ColumnBuilder(values.field().field());
        Column previous = dictionaries.get(id);
        if (delta && previous != null) {
            out.appendRange(previous, 0, previous.size());
            budget.spendBytes(out.sizeBytes());
        }
        try {
            copy(values, 0, values.length(), out);
        } catch (BadRowException e) {
            throw e.atRow(-1);
        }
        dictionaries.put(id, out.build());
    }

    /** Appends the slots {@code from} up to {@code to}. A failure carries the slot as its row. */
    void copy(Array array, long from, long to, ColumnBuilder out) {
        Objects.checkFromToIndex(from, to, array.length());
        if (to - from >= LEAST_IN_BULK && copyInBulk(array, (int) from, (int) (to - from), out)) {
            return;
        }
        int slot = (int) from;
        try {
            for (; slot < to; slot++) {
                if (array.isNull(slot)) {
                    budget.appendNulls(out, 1);
                } else {
                    budget.spendSlots(1);
                    copyValue(array, slot, out);
                }
            }
        } catch (BadRowException e) {
            throw e.within(out.field().name()).atRow(slot);
        }
    }

    /** Copies values without nulls that a column holds just as Arrow does, and says whether these were such. */
    private boolean copyInBulk(Array array, int from, int count, ColumnBuilder out) {
        ArrowField field = array.field();
        int width = field.width();
        if (array.hasNulls() || field.dictionary() != null) {
            return false;
        }
        if (field.storage() == Storage.BYTES && width == Integer.BYTES) {
            IntBuffer offsets = array.buffers().get(1).asIntBuffer();
            Objects.checkFromIndexSize(from, count + 1L, offsets.limit());
            budget.spendSlots(count);
            int[] ends = new int[count + 1];
            offsets.get(from, ends);
            ByteBuffer data = array.buffers().get(2);
            for (int i = 0; i < count; i++) {
                Objects.checkFromToIndex(ends[i], ends[i + 1], data.limit());
            }
            budget.spendBytes((long) ends[count] - ends[0]);
            out.appendAdjoining(data.array(), data.arrayOffset(), ends);
            return true;
        }
        boolean sameBits = switch (field.storage()) {
            case SIGNED, FLOATING -> width >= Integer.BYTES;
            case TIME -> field.unit() == NANOS_PER_MICRO || width == Integer.BYTES;
            default -> false;
        };
        if (sameBits) {
            ByteBuffer values = array.buffers().get(1);
            Objects.checkFromIndexSize((long) from * width, (long) count * width, values.limit());
            budget.spendSlots(count);
            out.appendEncoded(values.array(), values.arrayOffset() + from * width, count);
        }
        return sameBits;
    }

    private void copyValue(Array array, int slot, ColumnBuilder out) {
        ArrowField field = array.field();
        int width = field.width();
        if (field.dictionary() != null) {
            copyFromDictionary(field.dictionary(), array, slot, out);
            return;
        }
        switch (field.storage()) {
            case NULL -> out.appendNull();
            case BITS -> out.appendBoolean(array.bit(1, slot));
            case SIGNED -> appendInteger(signed(array, slot, width), out);
            case UNSIGNED -> {
                if (width < 8) {
                    appendInteger(unsigned(array, slot, width), out);
                } else {
                    out.append(new BigDecimal(Long.toUnsignedString(signed(array, slot, width))));
                }
            }
            case FLOATING -> appendFloating(signed(array, slot, width), width, out);
            case DECIMAL -> appendDecimal(array, slot, out);
            case TIME -> appendTime(signed(array, slot, width), field.unit(), out);
            case FIXED_BYTES -> appendBytes(array.buffers().get(1), (long) slot * width, width, out);
            case BYTES -> {
                long start = signed(array, slot, width);
                appendBytes(array.buffers().get(2), start, signed(array, slot + 1, width) - start, out);
            }
            case VIEW -> appendView(array, slot, out);
            case LIST -> appendParts(array, signed(array, slot, width), signed(array, slot + 1, width), out);
            case FIXED_LIST -> appendParts(array, (long) slot * width, (slot + 1L) * width, out);
            case MAP ->
                appendParts(array.children().get(0), signed(array, slot, width), signed(array, slot + 1, width), out);
            case STRUCT -> appendParts(array, slot, slot + 1L, out);
        }
    }

    private void appendParts(Array array, long from, long to, ColumnBuilder out) {
        for (int i = 0; i < array.children().size(); i++) {
            copy(array.children().get(i), from, to, out.child(i));
        }
        out.endValue();
    }

    private void copyFromDictionary(ArrowField.Dictionary encoding, Array array, int slot, ColumnBuilder out) {
        Column values = dictionaries.get(encoding.id());
        if (values == null) {
            throw ArrowMessages.malformed("a dictionary is used before it is defined");
        }
        int width = encoding.indexWidth();
        long wide = encoding.signed() ? signed(array, slot, width) : unsigned(array, slot, width);
        int index = (int) Objects.checkIndex(wide, values.size());
        budget.spendBytes(values instanceof Column.Bytes bytes ? bytes.length(index) : 0);
        out.appendRange(values, index, index + 1);
    }

    /** A view is a length, then the bytes themselves or a prefix, a buffer's index and an offset in it. */
    private void appendView(Array array, int slot, ColumnBuilder out) {
        ByteBuffer views = array.buffers().get(1);
        int at = Math.multiplyExact(slot, 16);
        int length = views.getInt(at);
        if (length <= LONGEST_INLINE_VIEW) {
            appendBytes(views, at + 4L, length, out);
        } else {
            int data = Objects.checkIndex(views.getInt(at + 8), array.buffers().size() - 2);
            appendBytes(array.buffers().get(2 + data), views.getInt(at + 12), length, out);
        }
    }

    private void appendBytes(ByteBuffer data, long start, long length, ColumnBuilder out) {
        Objects.checkFromIndexSize(start, length, data.limit());
        budget.spendBytes(length);
        out.appendBytes(data.array(), data.arrayOffset() + (int) start, (int) length);
    }

    private static void appendInteger(long value, ColumnBuilder out) {
        if (Layout.of(out.field().type()) == Layout.INTS) {
            out.appendInt((int) value);
        } else {
            out.appendLong(value);
        }
    }

    private static void appendFloating(long bits, int width, ColumnBuilder out) {
        switch (width) {
            case 2 -> out.appendFloat(Float.float16ToFloat((short) bits));
            case 4 -> out.appendFloat(Float.intBitsToFloat((int) bits));
            default -> out.appendDouble(Double.longBitsToDouble(bits));
        }
    }

    private static void appendDecimal(Array array, int slot, ColumnBuilder out) {
        byte[] bigEndian = new byte[array.field().width()];
        int start = Math.multiplyExact(slot, bigEndian.length);
        for (int i = 0; i < bigEndian.length; i++) {
            bigEndian[bigEndian.length - 1 - i] = array.buffers().get(1).get(start + i);
        }
        out.append(new BigDecimal(
                new BigInteger(bigEndian), ((Type.Decimal) out.field().type()).scale()));
    }

    private void appendTime(long count, long nanosEach, ColumnBuilder out) {
        boolean date = out.field().type().kind() == Type.Kind.DATE;
        long targetNanos = date ? Times.MICROS_PER_DAY * NANOS_PER_MICRO : NANOS_PER_MICRO;
        long value = count;
        if (nanosEach < targetNanos) {
            if (count % (targetNanos / nanosEach) != 0 && (date || !cutsNanoseconds)) {
                throw date ? new BadRowException("a date has a time of day") : Times.tooFine("a timestamp");
            }
            value = Math.floorDiv(count, targetNanos / nanosEach);
        } else if (nanosEach > targetNanos) {
            value = count * (nanosEach / targetNanos);
            if (value / (nanosEach / targetNanos) != count) {
                throw Times.outOfRange();
            }
        }
        if (date && value != (int) value) {
            throw Times.outOfRange();
        }
        appendInteger(value, out);
    }

    private static long signed(Array array, int slot, int width) {
        ByteBuffer values = array.buffers().get(1);
        int at = Math.multiplyExact(slot, width);
        return switch (width) {
            case 1 -> values.get(at);
            case 2 -> values.getShort(at);
            case 4 -> values.getInt(at);
            default -> values.getLong(at);
        };
    }

    private static long unsigned(Array array, int slot, int width) {
        return signed(array, slot, width) & (-1L >>> (64 - 8 * width));
    }
}
