package io.tidewater.parquet;

import io.tidewater.api.schema.Field;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.SchemaElement;

/** A field as some Parquet file stores it. */
sealed interface StoredField {
    Field field();

    Levels levels();

    /** The columns that hold it, in the file's order. */
    List<Primitive> leaves();

    /**
     * How to tell a field's slots from any of its leaves' levels.
     *
     * @param repetition the lists and maps around it; a higher level continues the same slot
     * @param slotDefinition below this, the nearest of them is null or empty, and the field has no slot
     * @param definition below this, the slot is null
     */
    record Levels(int repetition, int slotDefinition, int definition) {
        static final Levels ROOT = new Levels(0, 0, 0);

        Levels optional() {
            return new Levels(repetition, slotDefinition, definition + 1);
        }

        Levels repeated() {
            return new Levels(repetition + 1, definition + 1, definition + 1);
        }
    }

    /**
     * One column of the file.
     *
     * @param conversion brings stored values to the units and the form that a batch holds
     */
    record Primitive(
            Field field, Levels levels, int column, SchemaElement element, UnaryOperator<DenseValues> conversion)
            implements StoredField {
        @Override
        public List<Primitive> leaves() {
            return List.of(this);
        }
    }

    /** A struct, list or map. */
    record Group(Field field, Levels levels, List<StoredField> children) implements StoredField {
        @Override
        public List<Primitive> leaves() {
            return children.stream().flatMap(child -> child.leaves().stream()).toList();
        }
    }
}
