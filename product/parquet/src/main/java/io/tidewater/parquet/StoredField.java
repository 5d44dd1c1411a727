package io.tidewater.parquet;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.parquet.format.SchemaElement;

/** A field as some Parquet file stores it. */
sealed interface StoredField {
    Field field();

    Levels levels();

    /** The columns that hold it, in the file's order. */
    List<Primitive> leaves();

    /** The stored fields that are wanted, by id. Each struct outside lists and maps is cut down in the same way. */
    static List<StoredField> pruned(List<StoredField> stored, List<Field> wanted) {
        Map<Integer, Field> byId = wanted.stream().collect(Collectors.toMap(Field::id, field -> field));
        var kept = new ArrayList<StoredField>();
        for (StoredField each : stored) {
            Field target = byId.get(each.field().id());
            if (target != null) {
                kept.add(each.prunedTo(target.type().children()));
            }
        }
        return kept;
    }

    private StoredField prunedTo(List<Field> wantedChildren) {
        if (!(this instanceof Group group && field().type() instanceof Type.Struct)) {
            return this;
        }
        List<StoredField> kept = pruned(group.children, wantedChildren);
        // Only its fields say where a struct is null, so one stays even if the file has none that is wanted.
        return group.structOf(kept.isEmpty() ? List.of(group.children.get(0).prunedTo(List.of())) : kept);
    }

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

        /** This struct with only some of its fields. */
        Group structOf(List<StoredField> kept) {
            var type = new Type.Struct(kept.stream().map(StoredField::field).toList());
            return new Group(field.withType(type), levels, kept);
        }
    }
}
