package io.tidewater.api.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one field's values. The typed methods take them as {@link Column} holds them and leave checking them to
 * {@link BatchCodec#validate}; {@link #append(Object)} converts and checks. Not thread-safe.
 */
public final class ColumnBuilder {
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_OFFSETS = {0};
    private static final int MAX_ARRAY = Integer.MAX_VALUE - 16;

    private final Field field;
    private final Rounding rounding;
    private final Layout layout;
    private final boolean hasOffsets;
    private final List<ColumnBuilder> children = new ArrayList<>();
    private int size;

    /** Fixed-width values wait here little-endian, as they are encoded, so that decoding is a plain copy. */
    private byte[] data = NO_BYTES;

    private int[] offsets = NO_OFFSETS;

    /** Reaches only as far as the last null. */
    private boolean @Nullable [] nulls;

    /** See {@link Column.Floats}. Reaches only as far as the last value that was rounded. */
    private double @Nullable [] unrounded;

    public ColumnBuilder(Field field) {
        this(field, Rounding.USUAL);
    }

    public ColumnBuilder(Field field, Rounding rounding) {
        this.field = field;
        this.rounding = rounding;
        this.layout = Layout.of(field.type());
        this.hasOffsets = layout == Layout.BYTES || layout == Layout.REPEATED;
        field.type().children().forEach(child -> children.add(new ColumnBuilder(child, rounding)));
    }

    public Field field() {
        return field;
    }

    Rounding rounding() {
        return rounding;
    }

    boolean keepsEveryDigit() {
        return rounding.keepsEveryDigitIn(field);
    }

    public int size() {
        return size;
    }

    /** The builder of a list's elements, a map's keys (0) or values (1), or a struct's field. */
    public ColumnBuilder child(int index) {
        return children.get(index);
    }

    /** Appends a Java object: see {@link Values}. A failure leaves no part of it behind. */
    public void append(@Nullable Object value) {
        int before = size;
        try {
            Values.append(this, value);
        } finally {
            if (size == before) {
                truncate(before);
            }
        }
    }

    public void appendNull() {
        markNull();
        reserve(1);
        if (hasOffsets) {
            offsets[size + 1] = offsets[size];
        } else if (layout == Layout.STRUCTS) {
            children.forEach(ColumnBuilder::appendNull);
        } else {
            Arrays.fill(data, size * layout.slotBytes(), (size + 1) * layout.slotBytes(), (byte) 0);
        }
        size++;
    }

    public void appendBoolean(boolean value) {
        int at = nextSlot(Layout.BOOLEANS);
        data[at] = (byte) (value ? 1 : 0);
    }

    public void appendInt(int value) {
        int at = nextSlot(Layout.INTS);
        LittleEndian.putInt(data, at, value);
    }

    public void appendLong(long value) {
        int at = nextSlot(Layout.LONGS);
        LittleEndian.putLong(data, at, value);
    }

    public void appendFloat(float value) {
        int at = nextSlot(Layout.FLOATS);
        LittleEndian.putInt(data, at, Float.floatToRawIntBits(value));
    }

    /** Appends the nearest float, and remembers the digits that it lacks. */
    public void appendRounded(double value) {
        appendFloat((float) value);
        if ((float) value != value && !Double.isNaN(value)) {
            unroundedUpTo(size)[size - 1] = value;
        }
    }

    private double[] unroundedUpTo(int slots) {
        if (unrounded == null) {
            unrounded = new double[Math.max(slots, data.length / Float.BYTES)];
        } else if (unrounded.length < slots) {
            unrounded = Arrays.copyOf(unrounded, grown(unrounded.length, slots));
        }
        return unrounded;
    }

    public void appendDouble(double value) {
        int at = nextSlot(Layout.DOUBLES);
        LittleEndian.putLong(data, at, Double.doubleToRawLongBits(value));
    }

    public void appendString(String value) {
        Utf8.checkEncodable(value);
        appendBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Appends the characters {@code from} up to {@code to} if they are all ASCII, and says whether they were. */
    boolean appendAscii(char[] text, int from, int to) {
        int at = offsets[size] - from;
        if ((long) at + to > data.length) {
            data = Arrays.copyOf(data, grown(data.length, (long) at + to));
        }
        byte[] bytes = data;
        for (int i = from; i < to; i++) {
            if (text[i] > Byte.MAX_VALUE) {
                return false;
            }
            bytes[at + i] = (byte) text[i];
        }
        appendLength(to - from);
        return true;
    }

    public void appendBytes(byte[] value) {
        appendBytes(value, 0, value.length);
    }

    public void appendBytes(byte[] source, int offset, int length) {
        expect(Layout.BYTES);
        copyData(source, offset, length, offsets[size]);
        appendLength(length);
    }

    /** Ends a list, map or struct whose parts have been appended to the children. */
    public void endValue() {
        if (layout == Layout.STRUCTS) {
            size++;
        } else {
            expect(Layout.REPEATED);
            appendLength(child(0).size - offsets[size]);
        }
    }

    /** Copies slots {@code from} up to {@code to} of a column of the same layout. */
    public void appendRange(Column source, int from, int to) {
        for (int start = from; start < to; ) {
            int end = source.nulls() == null ? to : start;
            while (end < to && !source.isNull(end)) {
                end++;
            }
            if (end > start) {
                appendPresent(source, start, end);
            }
            if (end < to) {
                appendNull();
            }
            start = end + 1;
        }
    }

    private void appendPresent(Column source, int from, int to) {
        reserve(to - from);
        if (source instanceof Column.Bytes bytes) {
            int start = bytes.offsets()[from];
            copyData(bytes.data(), start, bytes.offsets()[to] - start, offsets[size]);
            copyOffsets(bytes.offsets(), from, to);
        } else if (source instanceof Column.Repeated repeated) {
            appendChildren(repeated.children(), repeated.offsets()[from], repeated.offsets()[to]);
            copyOffsets(repeated.offsets(), from, to);
        } else if (source instanceof Column.Structs structs) {
            appendChildren(structs.children(), from, to);
        } else {
            LittleEndian.put(source, from, to - from, data, size * layout.slotBytes());
        }
        if (source instanceof Column.Floats floats && floats.unrounded() != null) {
            System.arraycopy(floats.unrounded(), from, unroundedUpTo(size + to - from), size, to - from);
        }
        size += to - from;
    }

    private void appendChildren(List<Column> sources, int from, int to) {
        for (int i = 0; i < sources.size(); i++) {
            child(i).appendRange(sources.get(i), from, to);
        }
    }

    private void copyOffsets(int[] source, int from, int to) {
        int shift = offsets[size] - source[from];
        for (int i = 1; i <= to - from; i++) {
            offsets[size + i] = source[from + i] + shift;
        }
    }

    /** Appends fixed-width values that are already little-endian. */
    public void appendEncoded(byte[] source, int offset, int count) {
        reserve(count);
        System.arraycopy(source, offset, data, size * layout.slotBytes(), count * layout.slotBytes());
        size += count;
    }

    /** Appends fixed-width slots. Those that the bitmap does not mark as null take the little-endian values in turn. */
    void appendSpread(byte[] source, int bitmap, int offset, int count) {
        reserve(count);
        boolean[] isNull = markNulls(source, bitmap, count);
        int width = layout.slotBytes();
        for (int slot = size, at = offset; slot < size + count; slot++) {
            // Nulls fall as good as at random, so no branch depends on them. One reads the bytes before the next
            // value's.
            int ifNull = isNull[slot] ? -1 : 0;
            at += width & ~ifNull;
            if (at < width) {
                Arrays.fill(data, slot * width, (slot + 1) * width, (byte) 0);
            } else if (width == Long.BYTES) {
                LittleEndian.putLong(data, slot * width, LittleEndian.getLong(source, at - width) & ~ifNull);
            } else if (width == Integer.BYTES) {
                LittleEndian.putInt(data, slot * width, LittleEndian.getInt(source, at - width) & ~ifNull);
            } else {
                data[slot] = (byte) (source[at - 1] & ~ifNull);
            }
        }
        size += count;
    }

    /** Appends slots that have offsets, and gives all the offsets, in which the caller sets their ends. */
    int[] appendUnfilled(byte[] source, int bitmap, int count) {
        reserve(count);
        if (bitmap != BatchInput.NO_NULLS) {
            markNulls(source, bitmap, count);
        }
        size += count;
        return offsets;
    }

    private boolean[] markNulls(byte[] source, int bitmap, int count) {
        boolean[] isNull = nullsUpTo((long) size + count);
        for (int i = 0; i < count; i++) {
            isNull[size + i] = ((source[bitmap + (i >>> 3)] >> (i & 7)) & 1) != 0;
        }
        return isNull;
    }

    /** Appends strings or binaries that lie end to end. Value i is from {@code ends[i]} up to {@code ends[i + 1]}. */
    public void appendAdjoining(byte[] source, int base, int[] ends) {
        expect(Layout.BYTES);
        int count = ends.length - 1;
        reserve(count);
        copyData(source, base + ends[0], ends[count] - ends[0], offsets[size]);
        copyOffsets(ends, 0, count);
        size += count;
    }

    /** Appends a slot that spans this many bytes or child slots. */
    private void appendLength(int length) {
        reserve(1);
        offsets[size + 1] = offsets[size] + length;
        size++;
    }

    int endOffset() {
        return offsets[size];
    }

    void copyData(byte[] source, int offset, int length, int at) {
        if ((long) at + length > data.length) {
            data = Arrays.copyOf(data, grown(data.length, (long) at + length));
        }
        System.arraycopy(source, offset, data, at, length);
    }

    /** Appends a struct's own slot, when its children are filled separately. */
    void endStruct(boolean isNull) {
        if (isNull) {
            markNull();
        }
        size++;
    }

    private void markNull() {
        nullsUpTo(size + 1L)[size] = true;
    }

    private boolean[] nullsUpTo(long slots) {
        if (nulls == null || nulls.length < slots) {
            nulls = nulls == null ? new boolean[grown(0, slots)] : Arrays.copyOf(nulls, grown(size, slots));
        }
        return nulls;
    }

    Layout layout() {
        return layout;
    }

    /** Makes room for more slots. */
    void reserve(int count) {
        long slots = (long) size + count;
        if (hasOffsets) {
            if (slots >= offsets.length) {
                offsets = Arrays.copyOf(offsets, grown(offsets.length, slots + 1));
            }
        } else if (slots * layout.slotBytes() > data.length) {
            data = Arrays.copyOf(data, grown(data.length, slots * layout.slotBytes()));
        }
    }

    /** Makes room for this many times the bytes so far. */
    void expectGrowth(double factor) {
        int expected = layout == Layout.BYTES ? (int) Math.min(MAX_ARRAY, factor * offsets[size]) : 0;
        if (expected > data.length) {
            data = Arrays.copyOf(data, expected);
        }
    }

    /** Forgets the slots from {@code most} on, and any unfinished value. A shorter column stays as short. */
    void truncate(int most) {
        int newSize = Math.min(size, most);
        if (nulls != null && newSize < nulls.length) {
            Arrays.fill(nulls, newSize, Math.min(size, nulls.length), false);
        }
        if (unrounded != null && newSize < unrounded.length) {
            Arrays.fill(unrounded, newSize, Math.min(size, unrounded.length), 0);
        }
        size = newSize;
        children.forEach(child -> child.truncate(hasOffsets ? offsets[newSize] : newSize));
    }

    /** Roughly what the values so far take in memory. */
    public long sizeBytes() {
        long bytes = size * (layout.slotBytes() + 1L) + (layout == Layout.BYTES ? offsets[size] : 0);
        bytes += unrounded == null ? 0 : (long) size * Double.BYTES;
        for (ColumnBuilder child : children) {
            bytes += child.sizeBytes();
        }
        return bytes;
    }

    /** Hands over the values, and starts again empty. */
    public Column build() {
        Column column = toColumn(builtNulls());
        size = 0;
        data = NO_BYTES;
        offsets = NO_OFFSETS;
        nulls = null;
        unrounded = null;
        return column;
    }

    private Column toColumn(boolean @Nullable [] isNull) {
        ByteBuffer fixed = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN);
        return switch (layout) {
            case BOOLEANS -> {
                boolean[] values = new boolean[size];
                for (int i = 0; i < size; i++) {
                    values[i] = data[i] != 0;
                }
                yield new Column.Booleans(values, isNull);
            }
            case INTS -> {
                int[] values = new int[size];
                fixed.asIntBuffer().get(values);
                yield new Column.Ints(values, isNull);
            }
            case LONGS -> {
                long[] values = new long[size];
                fixed.asLongBuffer().get(values);
                yield new Column.Longs(values, isNull);
            }
            case FLOATS -> {
                float[] values = new float[size];
                fixed.asFloatBuffer().get(values);
                yield new Column.Floats(values, isNull, unrounded == null ? null : Arrays.copyOf(unrounded, size));
            }
            case DOUBLES -> {
                double[] values = new double[size];
                fixed.asDoubleBuffer().get(values);
                yield new Column.Doubles(values, isNull);
            }
            case BYTES -> new Column.Bytes(builtOffsets(), data, isNull);
            case REPEATED -> new Column.Repeated(builtOffsets(), builtChildren(), isNull);
            case STRUCTS -> new Column.Structs(builtChildren(), isNull);
        };
    }

    private int[] builtOffsets() {
        return offsets.length == size + 1 ? offsets : Arrays.copyOf(offsets, size + 1);
    }

    private List<Column> builtChildren() {
        return children.stream().map(ColumnBuilder::build).toList();
    }

    private boolean @Nullable [] builtNulls() {
        for (int i = 0; nulls != null && i < nulls.length; i++) {
            if (nulls[i]) {
                return Arrays.copyOf(nulls, size);
            }
        }
        return null;
    }

    private int nextSlot(Layout expected) {
        expect(expected);
        reserve(1);
        return size++ * expected.slotBytes();
    }

    private void expect(Layout expected) {
        if (layout != expected) {
            throw new IllegalArgumentException("column " + field + " holds " + layout + ", not " + expected);
        }
    }

    private static int grown(int length, long needed) {
        if (needed > MAX_ARRAY) {
            throw new TidewaterException(ErrorCode.LIMIT_EXCEEDED, "a column of one batch cannot exceed 2 GiB");
        }
        return (int) Math.min(MAX_ARRAY, Math.max(needed, 2L * length));
    }
}
