package io.tidewater.parquet;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Type;
import io.tidewater.parquet.StoredField.Group;
import io.tidewater.parquet.StoredField.Levels;
import io.tidewater.parquet.StoredField.Primitive;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds a field's column from the levels and values that its leaves' readers hold. The inverse of shredding. */
final class Assembler {
    private record Slots(int count, boolean @Nullable [] nulls) {}

    private Assembler() {}

    static Column assemble(StoredField field, Function<Primitive, ChunkReader> readers) {
        ChunkReader reader = readers.apply(field.leaves().get(0));
        if (field instanceof Primitive leaf) {
            boolean dense = reader.values().size() == reader.slots();
            Slots slots = dense ? new Slots(reader.slots(), null) : slots(leaf.levels(), reader);
            return spread(leaf.field().type(), leaf.conversion().apply(reader.values()), slots);
        }
        var group = (Group) field;
        Slots slots = slots(group.levels(), reader);
        List<Column> children =
                group.children().stream().map(child -> assemble(child, readers)).toList();
        if (group.field().type() instanceof Type.Struct) {
            checkSizes(group, children, slots.count);
            return new Column.Structs(children, slots.nulls);
        }
        int[] offsets = offsets(group.levels(), reader, slots.count);
        checkSizes(group, children, offsets[slots.count]);
        return new Column.Repeated(offsets, children, slots.nulls);
    }

    private static Slots slots(Levels levels, ChunkReader reader) {
        int[] repetitions = reader.repetitions();
        int[] definitions = reader.definitions();
        boolean[] nulls = new boolean[reader.slots()];
        boolean anyNull = false;
        int count = 0;
        for (int i = 0; i < nulls.length; i++) {
            if (repetitions[i] <= levels.repetition() && definitions[i] >= levels.slotDefinition()) {
                nulls[count] = definitions[i] < levels.definition();
                anyNull |= nulls[count++];
            }
        }
        return new Slots(count, anyNull ? Arrays.copyOf(nulls, count) : null);
    }

    private static int[] offsets(Levels levels, ChunkReader reader, int count) {
        int[] repetitions = reader.repetitions();
        int[] definitions = reader.definitions();
        int[] offsets = new int[count + 1];
        int slot = 0;
        int elements = 0;
        for (int i = 0; i < reader.slots(); i++) {
            if (repetitions[i] <= levels.repetition() && definitions[i] >= levels.slotDefinition()) {
                offsets[slot++] = elements;
            }
            if (repetitions[i] <= levels.repetition() + 1 && definitions[i] > levels.definition()) {
                elements++;
            }
        }
        offsets[count] = elements;
        return offsets;
    }

    private static void checkSizes(Group group, List<Column> children, int expected) {
        if (children.stream().anyMatch(child -> child.size() != expected)) {
            throw new IllegalStateException(
                    "the parts of column " + group.field().name() + " disagree in length");
        }
    }

    /** Copies the values into their slots. */
    private static Column spread(Type type, DenseValues values, Slots slots) {
        boolean[] nulls = slots.nulls;
        int count = slots.count;
        Layout layout = Layout.of(type);
        if (layout == Layout.BYTES) {
            return spreadBytes(values, slots);
        }
        long[] numbers = spreadNumbers(values, slots);
        return switch (layout) {
            case BOOLEANS -> {
                boolean[] booleans = new boolean[count];
                for (int i = 0; i < count; i++) {
                    booleans[i] = numbers[i] != 0;
                }
                yield new Column.Booleans(booleans, nulls);
            }
            case INTS -> {
                int[] ints = new int[count];
                Arrays.setAll(ints, i -> (int) numbers[i]);
                yield new Column.Ints(ints, nulls);
            }
            case FLOATS -> {
                float[] floats = new float[count];
                for (int i = 0; i < count; i++) {
                    floats[i] = Float.intBitsToFloat((int) numbers[i]);
                }
                yield new Column.Floats(floats, nulls);
            }
            case DOUBLES -> {
                double[] doubles = new double[count];
                Arrays.setAll(doubles, i -> Double.longBitsToDouble(numbers[i]));
                yield new Column.Doubles(doubles, nulls);
            }
            default -> new Column.Longs(numbers, nulls);
        };
    }

    private static long[] spreadNumbers(DenseValues values, Slots slots) {
        boolean[] nulls = slots.nulls;
        if (nulls == null) {
            return Arrays.copyOf(values.numbers(), slots.count);
        }
        long[] numbers = new long[slots.count];
        for (int slot = 0, value = 0; slot < numbers.length; slot++) {
            if (!nulls[slot]) {
                numbers[slot] = values.numbers()[value++];
            }
        }
        return numbers;
    }

    private static Column spreadBytes(DenseValues values, Slots slots) {
        boolean[] nulls = slots.nulls;
        int[] offsets = new int[slots.count + 1];
        for (int slot = 0, value = 0; slot < slots.count; slot++) {
            value += nulls != null && nulls[slot] ? 0 : 1;
            offsets[slot + 1] = values.offsets()[value];
        }
        return new Column.Bytes(offsets, values.takeData(), nulls);
    }
}
