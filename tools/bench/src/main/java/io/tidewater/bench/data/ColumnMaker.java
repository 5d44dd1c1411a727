package io.tidewater.bench.data;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.rows.Times;
import io.tidewater.api.rows.Values;
import io.tidewater.api.schema.Type;
import io.tidewater.bench.plan.Dice;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.workload.ColumnSpec;
import io.tidewater.bench.workload.ColumnSpec.Gen;
import io.tidewater.bench.workload.Range;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generates one column's values straight into arrays. Each is a function of its slot alone. Thread-safe. */
final class ColumnMaker {

    private final ColumnSpec spec;
    private final Dice dice;
    private final long valueHash;
    private final long nullHash;
    private final Fill fill;

    private interface Fill {
        Column make(Slots slots, boolean @Nullable [] nulls);
    }

    private interface WholeNumber {
        long of(Slots slots, int slot);
    }

    ColumnMaker(ColumnSpec spec, Dice parent) {
        this.spec = spec;
        this.dice = parent.of(spec.name());
        this.valueHash = dice.of("value").hash();
        this.nullHash = dice.of("null").hash();
        this.fill = chooseFill();
    }

    /** @param parentNulls the slots in which the enclosing struct is null */
    Column make(Slots slots, boolean @Nullable [] parentNulls) {
        if (spec.nullShare() == 0) {
            return fill.make(slots, parentNulls);
        }
        boolean[] nulls = new boolean[slots.size()];
        boolean any = false;
        for (int slot = 0; slot < nulls.length; slot++) {
            nulls[slot] = isNull(parentNulls, slot)
                    || Dice.unit(Dice.derive(nullHash, slots.identities()[slot])) < spec.nullShare();
            any |= nulls[slot];
        }
        return fill.make(slots, any ? nulls : null);
    }

    private Fill chooseFill() {
        Type.Kind kind = spec.type().kind();
        return switch (spec.gen()) {
            case Gen.RowId _ -> wholeNumbers((slots, slot) -> slots.rowIds()[slot]);
            case Gen.Sequence _ -> wholeNumbers((slots, slot) -> Stream.rowOf(slots.rowIds()[slot]));
            case Gen.UniformWhole(BigInteger min, BigInteger max) -> uniform(min, max);
            case Gen.UniformReal(double min, double max) -> (slots, nulls) -> reals(slots, nulls, min, max);
            case Gen.Zipf zipf -> zipf(zipf);
            case Gen.Random _ when kind == Type.Kind.BOOLEAN -> this::booleans;
            case Gen.Random(Range length) -> bytes(length, LongUnaryOperator.identity(), randomFiller());
            case Gen.Text(Range length) -> bytes(length, LongUnaryOperator.identity(), new Text.Words(dice));
            case Gen.Clock(Range lag) -> clock(lag, kind == Type.Kind.DATE ? Times.MICROS_PER_DAY : 1);
            case Gen.Repeated(Range length, List<ColumnSpec> parts) -> repeated(length, makersOf(parts, dice));
            case Gen.Struct(List<ColumnSpec> fields) -> struct(makersOf(fields, dice));
        };
    }

    static List<ColumnMaker> makersOf(List<ColumnSpec> specs, Dice parent) {
        return specs.stream().map(spec -> new ColumnMaker(spec, parent)).toList();
    }

    static List<Column> makeAll(List<ColumnMaker> makers, Slots slots, boolean @Nullable [] nulls) {
        var columns = new ArrayList<Column>(makers.size());
        for (ColumnMaker maker : makers) {
            columns.add(maker.make(slots, nulls));
        }
        return columns;
    }

    private long hashOf(Slots slots, int slot) {
        return Dice.derive(valueHash, slots.identities()[slot]);
    }

    private static boolean isNull(boolean @Nullable [] nulls, int slot) {
        return nulls != null && nulls[slot];
    }

    private Fill wholeNumbers(WholeNumber number) {
        boolean narrow = Layout.of(spec.type()) == Layout.INTS;
        return (slots, nulls) -> {
            long[] values = new long[slots.size()];
            for (int slot = 0; slot < values.length; slot++) {
                values[slot] = isNull(nulls, slot) ? 0 : number.of(slots, slot);
            }
            return narrow ? new Column.Ints(narrowed(values), nulls) : new Column.Longs(values, nulls);
        };
    }

    private static int[] narrowed(long[] values) {
        int[] ints = new int[values.length];
        for (int slot = 0; slot < values.length; slot++) {
            ints[slot] = (int) values[slot];
        }
        return ints;
    }

    private Fill uniform(BigInteger min, BigInteger max) {
        if (Layout.of(spec.type()) != Layout.BYTES) {
            var range = new Range(min.longValueExact(), max.longValueExact());
            return wholeNumbers((slots, slot) -> Dice.within(hashOf(slots, slot), range));
        }
        BigInteger span = max.subtract(min).add(BigInteger.ONE);
        var width = new Range(Layout.WIDE_BYTES, Layout.WIDE_BYTES);
        return bytes(width, LongUnaryOperator.identity(), (hash, into, from, to) -> {
            byte[] bits = new byte[Layout.WIDE_BYTES + Long.BYTES];
            Text.bytes(hash, bits, 0, bits.length);
            BigInteger value = new BigInteger(1, bits).mod(span).add(min);
            ByteBuffer.wrap(into, from, to - from)
                    .putLong(value.shiftRight(Long.SIZE).longValue())
                    .putLong(value.longValue());
        });
    }

    private Column reals(Slots slots, boolean @Nullable [] nulls, double min, double max) {
        double[] values = new double[slots.size()];
        for (int slot = 0; slot < values.length; slot++) {
            double unit = Dice.unit(hashOf(slots, slot));
            values[slot] = isNull(nulls, slot) ? 0 : Math.clamp(min * (1 - unit) + max * unit, min, max);
        }
        if (spec.type().kind() == Type.Kind.DOUBLE) {
            return new Column.Doubles(values, nulls);
        }
        float[] floats = new float[values.length];
        for (int slot = 0; slot < values.length; slot++) {
            floats[slot] = (float) values[slot];
        }
        return new Column.Floats(floats, nulls);
    }

    private Column booleans(Slots slots, boolean @Nullable [] nulls) {
        boolean[] values = new boolean[slots.size()];
        for (int slot = 0; slot < values.length; slot++) {
            values[slot] = !isNull(nulls, slot) && hashOf(slots, slot) < 0;
        }
        return new Column.Booleans(values, nulls);
    }

    private Fill zipf(Gen.Zipf gen) {
        var zipf = new Zipf(gen.size(), gen.skew());
        if (Layout.of(spec.type()) != Layout.BYTES) {
            return wholeNumbers((slots, slot) -> zipf.rank(hashOf(slots, slot)));
        }
        long entries = dice.of("entry").hash();
        return bytes(gen.length(), hash -> Dice.derive(entries, zipf.rank(hash)), randomFiller());
    }

    private Text.Filler randomFiller() {
        return spec.type().kind() == Type.Kind.STRING ? Text::letters : Text::bytes;
    }

    private Fill clock(Range lagMicros, long unitMicros) {
        return wholeNumbers((slots, slot) -> Math.floorDiv(
                RowMaker.EPOCH_MICROS + slots.dueMicros()[slot] - Dice.within(hashOf(slots, slot), lagMicros),
                unitMicros));
    }

    /** @param content maps a slot's hash to the hash that fixes its value's length and bytes */
    private Fill bytes(Range length, LongUnaryOperator content, Text.Filler filler) {
        return (slots, nulls) -> {
            long[] hashes = hashes(slots, content);
            int[] offsets = offsets(hashes, nulls, length);
            byte[] data = new byte[offsets[hashes.length]];
            for (int slot = 0; slot < hashes.length; slot++) {
                if (!isNull(nulls, slot)) {
                    filler.fill(hashes[slot], data, offsets[slot], offsets[slot + 1]);
                }
            }
            return new Column.Bytes(offsets, data, nulls);
        };
    }

    private long[] hashes(Slots slots, LongUnaryOperator content) {
        long[] hashes = new long[slots.size()];
        for (int slot = 0; slot < hashes.length; slot++) {
            hashes[slot] = content.applyAsLong(hashOf(slots, slot));
        }
        return hashes;
    }

    private static int[] offsets(long[] hashes, boolean @Nullable [] nulls, Range length) {
        int[] offsets = new int[hashes.length + 1];
        for (int slot = 0; slot < hashes.length; slot++) {
            int size = isNull(nulls, slot) ? 0 : (int) Dice.within(hashes[slot], length);
            offsets[slot + 1] = Math.addExact(offsets[slot], size);
        }
        return offsets;
    }

    private Fill repeated(Range length, List<ColumnMaker> parts) {
        return (slots, nulls) -> {
            int[] offsets = offsets(hashes(slots, LongUnaryOperator.identity()), nulls, length);
            Slots elements = slots.elements(offsets);
            if (spec.type().kind() == Type.Kind.MAP) {
                elements = elements.select(parts.getFirst().dropRepeats(elements, offsets));
            }
            return new Column.Repeated(offsets, makeAll(parts, elements, null), nulls);
        };
    }

    /** Gives the slots whose key is new to its map, and moves {@code offsets} to match. */
    private int[] dropRepeats(Slots entries, int[] offsets) {
        Column keys = make(entries, null);
        IntStream.Builder kept = IntStream.builder();
        var seen = new HashSet<@Nullable Object>();
        for (int map = 1, entry = 0; map < offsets.length; map++) {
            for (seen.clear(); entry < offsets[map]; entry++) {
                Object key = Values.get(spec.type(), keys, entry);
                if (seen.add(key instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : key)) {
                    kept.add(entry);
                }
            }
            offsets[map] = offsets[map - 1] + seen.size();
        }
        return kept.build().toArray();
    }

    private static Fill struct(List<ColumnMaker> fields) {
        return (slots, nulls) -> new Column.Structs(makeAll(fields, slots, nulls), nulls);
    }
}
