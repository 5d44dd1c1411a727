package io.tidewater.api.schema;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * What a table's schemas mean for one another. A value belongs to a field id, which is never used twice, while callers know
 * only names, which can move.
 *
 * @param schemas oldest first; the last is current
 */
public record SchemaHistory(List<Schema> schemas) {
    /** The next schema as it is stored. Its author numbered new fields after the current ones, not after dropped ones. */
    public Schema withUnusedIds(Schema next) {
        int current = current().highestId();
        int ever = schemas.stream().mapToInt(Schema::highestId).max().orElseThrow();
        return ever == current ? next : new Schema(shifted(next.fields(), current, ever - current)).validate();
    }

    /** The next schema, unless the field has had that name since {@code readSchemaId}, as after a repeat. */
    public Optional<Schema> afterRename(int readSchemaId, String path, String name) {
        Field field = schemas.get(readSchemaId).fieldAt(path);
        boolean done = schemas.stream()
                .skip(readSchemaId)
                .flatMap(schema -> schema.findField(field.id()).stream())
                .anyMatch(then -> then.name().equals(name));
        if (done) {
            return Optional.empty();
        }
        requireSamePath(readSchemaId, field);
        return Optional.of(current().renameColumn(path, name));
    }

    /**
     * The next schema, unless the field is gone already.
     *
     * @param useOf why the field with an id must stay, if it must
     */
    public Optional<Schema> afterDrop(int readSchemaId, String path, IntFunction<Optional<String>> useOf) {
        Field field = schemas.get(readSchemaId).fieldAt(path);
        Field now = current().findField(field.id()).orElse(null);
        if (now == null) {
            return Optional.empty();
        }
        requireSamePath(readSchemaId, field);
        new Schema(List.of(now))
                .allFields()
                .flatMap(part -> useOf.apply(part.id()).stream())
                .findFirst()
                .ifPresent(use -> {
                    throw new TidewaterException(
                            ErrorCode.BAD_REQUEST, "column " + Lexer.show(path) + " cannot be dropped: " + use);
                });
        return Optional.of(current().dropColumn(path));
    }

    private void requireSamePath(int readSchemaId, Field field) {
        if (!current().pathTo(field.id()).equals(schemas.get(readSchemaId).pathTo(field.id()))) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT,
                    "column " + Lexer.show(field.name()) + " has been renamed or dropped since the table was read");
        }
    }

    private Schema current() {
        return schemas.get(schemas.size() - 1);
    }

    private static List<Field> shifted(List<Field> fields, int above, int by) {
        return fields.stream()
                .map(field -> new Field(
                        field.id() > above ? field.id() + by : field.id(),
                        field.name(),
                        field.type().withChildren(shifted(field.type().children(), above, by)),
                        field.required()))
                .toList();
    }
}
