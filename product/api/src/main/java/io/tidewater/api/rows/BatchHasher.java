package io.tidewater.api.rows;

import static io.tidewater.api.rows.BatchInput.NO_NULLS;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Works out a {@link BatchDigest} from an encoded batch, in place. Each hash is a sum, over the values that are not null, of
 * a mix of the value, its field's id and its place. So a column that was added since counts for nothing while it is null.
 */
final class BatchHasher {
    private static final VarHandle BIG_LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** 2^64 over the golden ratio, whose small multiples lie far apart. */
    private static final long STRIDE = 0x9E3779B97F4A7C15L;

    private static final int RUN = 256;

    /**
     * A column's slots, of which those before {@code firstEnd} are the first row's, and from {@code lastStart} the last's.
     *
     * @param paths inside a map, which is the same in any order of its entries, each slot's place: a hash of the way to it,
     *     by keys and by indexes in lists. Elsewhere a slot's place is its number.
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Slots(int count, int firstEnd, int lastStart, int @Nullable [] paths) {
        long place(int slot) {
            if (paths == null) {
                return slot * STRIDE;
            }
            // The last row's paths start afresh, as the first row's do, so they are set apart here.
            return (slot >= lastStart && slot >= firstEnd ? ~paths[slot] : paths[slot]) * STRIDE;
        }

        long placeInLastRow(int slot) {
            return (paths == null ? slot - lastStart : paths[slot]) * STRIDE;
        }
    }

    private static final class Sums {
        long all;
        long firstRow;
        long lastRow;
    }

    private final BatchInput in;
    private final CRC32C checksum = new CRC32C();
    private final Sums floating = new Sums();
    private final Sums exact = new Sums();

    /** A run of a column's values. Reading them in one loop and mixing them in another keeps both loops short. */
    private long[] values = {};

    BatchHasher(byte[] batch) {
        this.in = new BatchInput(batch, 0, batch.length);
    }

    BatchDigest hash(Schema schema) {
        int rows = in.readVarint();
        var slots = new Slots(rows, 1, rows - 1, null);
        for (Field field : schema.fields()) {
            hash(field, slots, false, false, false);
        }
        return new BatchDigest(
                join(exact.all, floating.all),
                join(exact.firstRow, floating.firstRow),
                join(exact.lastRow, floating.lastRow));
    }

    /** @param pathsFloat whether a floating-point key is on the way to these slots, so that a widening may change their places */
    private void hash(Field field, Slots slots, boolean parentHasNulls, boolean isKey, boolean pathsFloat) {
        Type type = field.type();
        Type.Kind kind = type.kind();
        Layout layout = Layout.of(type);
        int nulls = in.readNulls(!field.required() || parentHasNulls, slots.count());
        boolean hasLengths = layout == Layout.REPEATED || (layout == Layout.BYTES && !Layout.isWide(type));
        int lengthsAt = in.position();
        BatchInput lengths = hasLengths ? in.from(lengthsAt) : in;
        if (hasLengths) {
            in.sumLengths(countPresent(nulls, 0, slots.count()));
        }

        boolean floats = isFloating(type);
        Sums sums = floats || pathsFloat ? floating : exact;
        long seed = mix(field.id());
        int[] keyedPaths = isKey ? slots.paths() : null;
        int items = 0;
        int firstItems = 0;
        int lastItems = 0;
        if (values.length < Math.min(RUN, slots.count())) {
            values = new long[Math.min(RUN, slots.count())];
        }
        for (int from = 0, to; from < slots.count(); from = to) {
            to = from + Math.min(RUN, slots.count() - from);
            int present = countPresent(nulls, from, to);
            read(kind, layout, lengths, present);
            int firstEnd = Math.max(from, Math.min(slots.firstEnd(), to));
            int lastStart = Math.max(from, Math.min(slots.lastStart(), to));
            int inFirstRow = countPresent(nulls, from, firstEnd);
            int beforeLastRow = present - countPresent(nulls, lastStart, to);
            sums.all += sum(seed, slots, false, nulls, from, to, 0);
            sums.firstRow += sum(seed, slots, false, nulls, from, firstEnd, 0);
            sums.lastRow += sum(seed, slots, true, nulls, lastStart, to, beforeLastRow);
            if (layout == Layout.REPEATED) {
                for (int i = 0; i < present; i++) {
                    items += (int) values[i];
                    firstItems += i < inFirstRow ? (int) values[i] : 0;
                    lastItems += i >= beforeLastRow ? (int) values[i] : 0;
                }
            }
            if (pathsFloat && !floats) {
                for (int i = 0; i < present; i++) {
                    long anywhere = mix(seed + values[i]);
                    exact.all += anywhere;
                    exact.firstRow += i < inFirstRow ? anywhere : 0;
                    exact.lastRow += i >= beforeLastRow ? anywhere : 0;
                }
            }
            for (int slot = from, i = 0; keyedPaths != null && slot < to; slot++) {
                if (!in.isNull(nulls, slot)) {
                    keyedPaths[slot] = (int) mix(seed + values[i++] + keyedPaths[slot] * STRIDE);
                }
            }
        }
        if (type.isNested()) {
            boolean isMap = kind == Type.Kind.MAP;
            Slots inner = slots;
            if (layout == Layout.REPEATED) {
                int[] paths =
                        isMap || slots.paths() != null ? pathsOfItems(slots, nulls, lengthsAt, items, isMap) : null;
                inner = new Slots(items, firstItems, items - lastItems, paths);
            }
            boolean keyIsNext = isMap;
            boolean innerPathsFloat =
                    pathsFloat || (isMap && isFloating(type.children().get(0).type()));
            for (Field child : type.children()) {
                hash(child, inner, layout == Layout.STRUCTS && nulls != NO_NULLS, keyIsNext, innerPathsFloat);
                keyIsNext = false;
            }
        }
    }

    private static boolean isFloating(Type type) {
        Layout layout = Layout.of(type);
        return layout == Layout.FLOATS || layout == Layout.DOUBLES;
    }

    /** The entries of one map all get the same path here. Each one's key is mixed in as the keys are read. */
    private int[] pathsOfItems(Slots slots, int nulls, int lengthsAt, int items, boolean isMap) {
        BatchInput lengths = in.from(lengthsAt);
        int[] paths = new int[items];
        int item = 0;
        for (int slot = 0; slot < slots.count(); slot++) {
            int length = in.isNull(nulls, slot) ? 0 : lengths.readVarint();
            long place = slot >= slots.lastStart() ? slots.placeInLastRow(slot) : slots.place(slot);
            for (int index = 0; index < length; index++) {
                paths[item++] = (int) mix(place + (isMap ? 0 : index));
            }
        }
        return paths;
    }

    private int countPresent(int nulls, int from, int to) {
        int present = to - from;
        for (int slot = from; nulls != NO_NULLS && slot < to; slot++) {
            present -= in.isNull(nulls, slot) ? 1 : 0;
        }
        return present;
    }

    /** Of these slots, whose values start at that index of {@link #values}. */
    private long sum(long seed, Slots slots, boolean asLastRow, int nulls, int from, int to, int index) {
        long sum = 0;
        for (int slot = from, i = index; slot < to; slot++) {
            if (!in.isNull(nulls, slot)) {
                sum += mix(seed + values[i++] + (asLastRow ? slots.placeInLastRow(slot) : slots.place(slot)));
            }
        }
        return sum;
    }

    /** Fills {@link #values} with a number for each of a column's next values. Every NaN counts as the same. */
    private void read(Type.Kind kind, Layout layout, BatchInput lengths, int count) {
        switch (layout) {
            case BYTES -> {
                if (kind == Type.Kind.STRING || kind == Type.Kind.BINARY) {
                    readChecksums(lengths, count);
                } else {
                    readWide(count);
                }
            }
            case LONGS, DOUBLES -> {
                for (int i = 0, at = in.take(8L * count); i < count; i++) {
                    long bits = LittleEndian.getLong(in.bytes, at + 8 * i);
                    values[i] = layout == Layout.LONGS ? bits : Double.doubleToLongBits(Double.longBitsToDouble(bits));
                }
            }
            case INTS, FLOATS -> {
                for (int i = 0, at = in.take(4L * count); i < count; i++) {
                    int bits = LittleEndian.getInt(in.bytes, at + 4 * i);
                    values[i] = layout == Layout.INTS ? bits : Float.floatToIntBits(Float.intBitsToFloat(bits));
                }
            }
            case BOOLEANS -> {
                for (int i = 0, at = in.take(count); i < count; i++) {
                    values[i] = in.bytes[at + i];
                }
            }
            case REPEATED -> {
                for (int i = 0; i < count; i++) {
                    values[i] = lengths.readVarint();
                }
            }
            case STRUCTS -> Arrays.fill(values, 0, count, 0);
        }
    }

    private void readChecksums(BatchInput lengths, int count) {
        for (int i = 0; i < count; i++) {
            int length = lengths.readVarint();
            checksum.reset();
            checksum.update(in.bytes, in.take(length), length);
            values[i] = checksum.getValue() << Integer.SIZE | length;
        }
    }

    /** A decimal that fits in a long gives that long, as it did before it was widened. */
    private void readWide(int count) {
        for (int i = 0; i < count; i++) {
            int at = in.take(Layout.WIDE_BYTES);
            long low = (long) BIG_LONG.get(in.bytes, at + Long.BYTES);
            values[i] = low + mix((long) BIG_LONG.get(in.bytes, at) - (low >> (Long.SIZE - 1)));
        }
    }

    /** SplitMix64's finalizer, which takes 0 to 0. */
    private static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }

    private static long join(long high, long low) {
        return high >>> Integer.SIZE << Integer.SIZE | low >>> Integer.SIZE;
    }
}
