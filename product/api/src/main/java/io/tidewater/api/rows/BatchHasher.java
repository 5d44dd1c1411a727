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

        boolean isInner(int slot) {
            return slot >= firstEnd && slot < lastStart;
        }

        long placeInLastRow(int slot) {
            return (paths == null ? slot - lastStart : paths[slot]) * STRIDE;
        }
    }

    /** How strings and binaries are hashed, which is all that has changed from level to level. */
    enum Texts {
        /** Each by its CRC-32C. */
        BY_CHECKSUM,
        /** Each also by a second hash. */
        BY_TWO_HASHES,
        /** The same in the first and last rows and in maps. Of a column's other values, each length, and all their bytes as one. */
        JOINED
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
                long place = slots.placeInLastRow(slot);
                lastRow += place == slots.place(slot) ? placed : mix(value + place);
            }
        }
    }

    private final BatchInput in;
    private final Texts texts;
    private final CRC32C checksum = new CRC32C();
    private final Sums floating = new Sums();
    private final Sums exact = new Sums();

    BatchHasher(byte[] batch, Texts texts) {
        this.texts = texts;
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
        Layout layout = Layout.of(type);
        boolean isNested = layout == Layout.REPEATED || layout == Layout.STRUCTS;
        int nulls = in.readNulls(!field.required() || parentHasNulls, slots.count());
        boolean hasLengths = layout == Layout.REPEATED || (layout == Layout.BYTES && !Layout.isWide(type));
        int lengthsAt = in.position();
        BatchInput lengths = hasLengths ? in.from(lengthsAt) : in;
        if (hasLengths) {
            in.sumLengths(countPresent(nulls, slots.count()));
        }

        boolean floats = isFloating(layout);
        Sums sums = floats || pathsFloat ? floating : exact;
        long seed = mix(field.id());
        boolean isText = layout == Layout.BYTES && hasLengths;
        if (slots.paths() == null && isText && texts == Texts.JOINED) {
            hashJoined(seed, slots, nulls, lengths);
            return;
        }
        if (slots.paths() == null && !isText && !isNested) {
            hashFixed(layout, seed, slots, nulls, sums);
            return;
        }
        int[] keyedPaths = isKey ? slots.paths() : null;
        int items = 0;
        int firstItems = 0;
        int lastItems = 0;
        for (int slot = 0; slot < slots.count(); slot++) {
            if (in.isNull(nulls, slot)) {
                continue;
            }
            int length = hasLengths ? lengths.readVarint() : 0;
            long value;
            if (isText) {
                value = addText(seed, length, slots, slot, sums);
            } else {
                value = seed + (isNested ? length : valueAt(layout, in.take(widthOf(layout))));
                sums.add(value, slots, slot);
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

        if (isNested) {
            boolean isMap = type.kind() == Type.Kind.MAP;
            Slots inner = slots;
            if (layout == Layout.REPEATED) {
                int[] paths =
                        isMap || slots.paths() != null ? pathsOfItems(slots, nulls, lengthsAt, items, isMap) : null;
                inner = new Slots(items, firstItems, items - lastItems, paths);
            }
            boolean keyIsNext = isMap;
            boolean innerPathsFloat = pathsFloat
                    || (isMap && isFloating(Layout.of(type.children().get(0).type())));
            for (Field child : type.children()) {
                hash(child, inner, layout == Layout.STRUCTS && nulls != NO_NULLS, keyIsNext, innerPathsFloat);
                keyIsNext = false;
            }
        }
    }

    /** A column of values of one width that is in no map. Most values are, so its sum stays in a register. */
    private void hashFixed(Layout layout, long seed, Slots slots, int nulls, Sums sums) {
        int width = widthOf(layout);
        int at = in.take((long) width * countPresent(nulls, slots.count()));
        long inner = 0;
        for (int slot = 0; slot < slots.count(); slot++) {
            if (!in.isNull(nulls, slot)) {
                long value = seed + (layout == Layout.LONGS ? LittleEndian.getLong(in.bytes, at) : valueAt(layout, at));
                at += width;
                if (slots.isInner(slot)) {
                    inner += mix(value + slot * STRIDE);
                } else {
                    sums.add(value, slots, slot);
                }
            }
        }
        sums.all += inner;
    }

    /** A column of strings or binaries that is in no map. The values between its first and last rows lie side by side. */
    private void hashJoined(long seed, Slots slots, int nulls, BatchInput lengths) {
        long innerLengths = 0;
        int innerStart = in.position();
        int innerBytes = 0;
        for (int slot = 0; slot < slots.count(); slot++) {
            if (!in.isNull(nulls, slot)) {
                int length = lengths.readVarint();
                if (slots.isInner(slot)) {
                    innerLengths += mix(seed + length + slot * STRIDE);
                    innerStart = in.take(length) - innerBytes;
                    innerBytes += length;
                } else {
                    addText(seed, length, slots, slot, exact);
                }
            }
        }
        exact.all += innerLengths;
        if (innerBytes > 0) {
            long joined = mix(seed + mixInLanes(innerStart, innerStart + innerBytes));
            exact.all += joined;
            floating.all += Long.rotateLeft(joined, Integer.SIZE);
        }
    }

    /** Adds the next string or binary, and gives what stands for it. */
    private long addText(long seed, int length, Slots slots, int slot, Sums sums) {
        int at = in.take(length);
        checksum.reset();
        checksum.update(in.bytes, at, length);
        long value = seed + (checksum.getValue() << Integer.SIZE | length);
        sums.add(value, slots, slot);
        if (texts != Texts.BY_CHECKSUM && length > 0) {
            floating.add(seed + mixBytes(length, at, at + length), slots, slot);
        }
        return value;
    }

    /** Each mix waits for the one before it, so four chains side by side take little longer than one. */
    private long mixInLanes(int start, int end) {
        long first = STRIDE;
        long second = first + STRIDE;
        long third = second + STRIDE;
        long fourth = third + STRIDE;
        int at = start;
        for (; at <= end - 4 * Long.BYTES; at += 4 * Long.BYTES) {
            first = mix(first + LittleEndian.getLong(in.bytes, at));
            second = mix(second + LittleEndian.getLong(in.bytes, at + Long.BYTES));
            third = mix(third + LittleEndian.getLong(in.bytes, at + 2 * Long.BYTES));
            fourth = mix(fourth + LittleEndian.getLong(in.bytes, at + 3 * Long.BYTES));
        }
        return mixBytes(mix(mix(mix(mix(first) + second) + third) + fourth), at, end);
    }

    private long mixBytes(long begin, int start, int end) {
        long hash = begin;
        int at = start;
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            hash = mix(hash + LittleEndian.getLong(in.bytes, at));
        }
        return mix(hash + bigEndian(at, end));
    }

    /** Up to seven bytes as one number. Their count varies from value to value, so a loop's end would be wrongly predicted. */
    private long bigEndian(int start, int end) {
        if (end >= Long.BYTES) {
            return (long) BIG_LONG.get(in.bytes, end - Long.BYTES) & ((1L << ((end - start) * Byte.SIZE)) - 1);
        }
        long number = 0;
        for (int at = start; at < end; at++) {
            number = number << Byte.SIZE | Byte.toUnsignedLong(in.bytes[at]);
        }
        return number;
    }

    private static boolean isFloating(Layout layout) {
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
        return nulls == NO_NULLS ? slots : slots - in.countNulls(nulls, slots);
    }

    /** For a type without lengths or children. */
    private static int widthOf(Layout layout) {
        return layout == Layout.BYTES ? Layout.WIDE_BYTES : layout.slotBytes();
    }

    /** For such a type too. Every NaN counts as the same. */
    private long valueAt(Layout layout, int at) {
        return switch (layout) {
            case BOOLEANS -> in.bytes[at];
            case INTS -> LittleEndian.getInt(in.bytes, at);
            case LONGS -> LittleEndian.getLong(in.bytes, at);
            case FLOATS -> Float.floatToIntBits(Float.intBitsToFloat(LittleEndian.getInt(in.bytes, at)));
            case DOUBLES -> Double.doubleToLongBits(Double.longBitsToDouble(LittleEndian.getLong(in.bytes, at)));
            case BYTES -> wideValueAt(at);
            case REPEATED, STRUCTS -> throw new IllegalArgumentException(layout + " have no value of their own");
        };
    }

    /** A decimal that fits in a long gives that long, as it did before it was widened. */
    private long wideValueAt(int at) {
        long low = (long) BIG_LONG.get(in.bytes, at + Long.BYTES);
        return low + mix((long) BIG_LONG.get(in.bytes, at) - (low >> (Long.SIZE - 1)));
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
