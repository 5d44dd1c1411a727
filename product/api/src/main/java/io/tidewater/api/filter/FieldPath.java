package io.tidewater.api.filter;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * What a filter tests: a column, or a field that is reached through structs, such as {@code user.id}.
 *
 * @param steps the column first, and the tested field last
 */
public record FieldPath(List<Field> steps) {
    public FieldPath {
        steps = List.copyOf(steps);
    }

    public static FieldPath of(Field... steps) {
        return new FieldPath(List.of(steps));
    }

    public Field leaf() {
        return steps.get(steps.size() - 1);
    }

    /** Its values in a batch. The field is null wherever a struct around it is. */
    Column valuesIn(RowBatch batch) {
        Column column = batch.project(new Schema(columnsOf(List.of(this)))).column(0);
        for (int depth = 1; depth < steps.size(); depth++) {
            column = ((Column.Structs) column).children().get(0);
        }
        return column;
    }

    /**
     * The columns that these paths begin at. Each struct keeps only the fields on a path, so that no others are read. All of
     * those are optional, because a column can be allowed nulls while a delete is using the filter.
     */
    static List<Field> columnsOf(Collection<FieldPath> paths) {
        return pruned(paths, 0);
    }

    private static List<Field> pruned(Collection<FieldPath> paths, int depth) {
        Map<Integer, List<FieldPath>> byField = paths.stream()
                .collect(Collectors.groupingBy(
                        path -> path.steps.get(depth).id(), LinkedHashMap::new, Collectors.toList()));
        var fields = new ArrayList<Field>();
        for (List<FieldPath> through : byField.values()) {
            Field field = through.get(0).steps.get(depth).asOptional();
            boolean isTested = through.stream().anyMatch(path -> path.steps.size() == depth + 1);
            fields.add(isTested ? field : field.withType(new Type.Struct(pruned(through, depth + 1))));
        }
        return fields;
    }

    /** Whether a later schema still has this field, with the same names and type. The structs' other fields do not matter. */
    public boolean isUnchangedIn(Schema later) {
        return isIn(
                later,
                (step, siblings) -> siblings.stream()
                        .anyMatch(same -> same.id() == step.id() && same.name().equals(step.name())));
    }

    /** Like {@link #isUnchangedIn}, but a step may have been renamed, as long as no other field has taken its name. */
    public boolean isAtMostRenamedIn(Schema later) {
        return isIn(
                later,
                (step, siblings) -> siblings.stream()
                        .noneMatch(
                                other -> other.id() != step.id() && other.name().equalsIgnoreCase(step.name())));
    }

    private boolean isIn(Schema later, BiPredicate<Field, List<Field>> isRightlyNamed) {
        List<Field> siblings = later.fields();
        for (Field step : steps) {
            if (!isRightlyNamed.test(step, siblings)) {
                return false;
            }
            siblings = later.findField(step.id())
                    .map(same -> same.type().children())
                    .orElse(List.of());
        }
        // A struct that is tested for null is read as it was, so each field that it had must still be readable.
        return new Schema(List.of(leaf()))
                .allFields()
                .allMatch(old -> later.findField(old.id())
                        .filter(same -> old.type().isNested() || same.type().equals(old.type()))
                        .isPresent());
    }

    /** As a filter spells it. */
    @Override
    public String toString() {
        return steps.stream().map(step -> Lexer.quoteName(step.name())).collect(Collectors.joining("."));
    }
}
