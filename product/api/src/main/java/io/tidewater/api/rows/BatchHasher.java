package io.tidewater.api.rows;

import static io.tidewater.api.rows.BatchInput.NO_NULLS;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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

        void add(long value, Slots slots, int slot) {
            long placed = mix(value + slots.place(slot));
            all += placed;
            if (slot < slots.firstEnd()) {
                firstRow += placed;
            }
            if (slot >= slots.lastStart()) {
                lastRow += mix(value + slots.placeInLastRow(slot));
            }
        }
    }

    private final BatchInput in;
    private final boolean mixesBytes;
    private final CRC32C checksum = new CRC32C();
    private final Sums floating = new Sums();
    private final Sums exact = new Sums();

    BatchHasher(byte[] batch, boolean mixesBytes) {
        this.mixesBytes = mixesBytes;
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
            in.sumLengths(countPresent(nulls, slots.count()));
        }

        boolean floats = isFloating(type);
        Sums sums = floats || pathsFloat ? floating : exact;
        long seed = mix(field.id());
        int[] keyedPaths = isKey ? slots.paths() : null;
        int items = 0;
        int firstItems = 0;
        int lastItems = 0;
        for (int slot = 0; slot < slots.count(); slot++) {
            if (in.isNull(nulls, slot)) {
                continue;
            }
            int length = hasLengths ? lengths.readVarint() : 0;
            long value = seed + (layout == Layout.BYTES ? nextBytes(kind, length) : next(layout, length));
            sums.add(value, slots, slot);
            if (mixesBytes && layout == Layout.BYTES && length > 0) {
                floating.add(seed + mixLastBytes(length), slots, slot);
            }
            items += length;
            firstItems += slot < slots.firstEnd() ? length : 0;
            lastItems += slot >= slots.lastStart() ? length : 0;
            if (pathsFloat && !floats) {
                long anywhere = mix(value);
                exact.all += anywhere;
                exact.firstRow += slot < slots.firstEnd() ? anywhere : 0;
                exact.lastRow += slot >= slots.lastStart() ? anywhere : 0;
            }
            if (keyedPaths != null) {
                keyedPaths[slot] = (int) mix(value + keyedPaths[slot] * STRIDE);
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

    private int countPresent(int nulls, int slots) {
        int present = slots;
        for (int slot = 0; nulls != NO_NULLS && slot < slots; slot++) {
            present -= in.isNull(nulls, slot) ? 1 : 0;
        }
        return present;
    }

    /** Every NaN counts as the same. */
    private long next(Layout layout, int length) {
        return switch (layout) {
            case BOOLEANS -> in.bytes[in.take(1)];
            case INTS -> LittleEndian.getInt(in.bytes, in.take(4));
            case LONGS -> LittleEndian.getLong(in.bytes, in.take(8));
            case FLOATS -> Float.floatToIntBits(Float.intBitsToFloat(LittleEndian.getInt(in.bytes, in.take(4))));
            case DOUBLES ->
                Double.doubleToLongBits(Double.longBitsToDouble(LittleEndian.getLong(in.bytes, in.take(8))));
            case BYTES, REPEATED, STRUCTS -> length;
        };
    }

    private long nextBytes(Type.Kind kind, int length) {
        if (kind == Type.Kind.STRING || kind == Type.Kind.BINARY) {
            checksum.reset();
            checksum.update(in.bytes, in.take(length), length);
            return checksum.getValue() << Integer.SIZE | length;
        }
        // A decimal that fits in a long gives that long, as it did before it was widened.
        int at = in.take(Layout.WIDE_BYTES);
        long low = (long) BIG_LONG.get(in.bytes, at + Long.BYTES);
        return low + mix((long) BIG_LONG.get(in.bytes, at) - (low >> (Long.SIZE - 1)));
    }

    private long mixLastBytes(int length) {
        int end = in.position();
        int at = end - length;
        long hash = length;
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            hash = mix(hash + LittleEndian.getLong(in.bytes, at));
        }
        long rest = 0;
        for (; at < end; at++) {
            rest = rest << Byte.SIZE | Byte.toUnsignedLong(in.bytes[at]);
        }
        return mix(hash + rest);
    }

    /** SplitMix64's finalizer, which takes 0 to 0. */
    static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }

    private static long join(long high, long low) {
        return high >>> Integer.SIZE << Integer.SIZE | low >>> Integer.SIZE;
    }
}
