package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a table is, apart from its rows.
 *
 * @param id a UUID that is never reused
 * @param schemas every schema that the table has had; a schema's id is its index, and the last is current
 * @param partitionBy Iceberg transforms such as {@code day(at)}; empty when unpartitioned. It follows the rules' last
 *     partitioning, if they have any
 * @param folderSalt moves the table's folder, if its bucket was failing when the table was created
 * @param primaryKey absent if the table keeps every row that is appended
 */
public record TableDefinition(
        TableName name,
        String id,
        int tablets,
        List<Schema> schemas,
        List<String> partitionBy,
        @Nullable Integer folderSalt,
        TableRules rules,
        @Nullable PrimaryKey primaryKey) {

    public TableDefinition {
        schemas = List.copyOf(schemas);
        partitionBy = List.copyOf(partitionBy);
        rules = Objects.requireNonNullElse(rules, TableRules.NONE);
        if (!rules.partitionings().isEmpty() && !schemas.isEmpty()) {
            partitionBy =
                    rules.partitionings().get(rules.partitionings().size() - 1).textIn(schemas.get(schemas.size() - 1));
        }
    }

    public TableDefinition(TableName name, String id, int tablets, List<Schema> schemas, List<String> partitionBy) {
        this(name, id, tablets, schemas, partitionBy, null, TableRules.NONE, null);
    }

    /** Gives a new table its key, and the columns that the key needs. */
    public TableDefinition keyedBy(PrimaryKey.ByName key) {
        Schema first = key.complete(schema());
        return withSchemas(List.of(first)).withPrimaryKey(key.boundTo(first));
    }

    public TableDefinition withPrimaryKey(@Nullable PrimaryKey key) {
        return new TableDefinition(name, id, tablets, schemas, partitionBy, folderSalt, rules, key);
    }

    /** The primary key under its columns' present names. */
    public PrimaryKey.@Nullable ByName keyByName() {
        return primaryKey == null ? null : primaryKey.namedIn(schema());
    }

    public Rounding rounding() {
        return rules.gainsColumns() ? Rounding.gainingSince(schemas.get(0)) : Rounding.USUAL;
    }

    public int schemaId() {
        return schemas.size() - 1;
    }

    public Schema schema() {
        return schemas.get(schemaId());
    }

    public TableDefinition withSchema(Schema next) {
        if (primaryKey != null) {
            primaryKey.requireKeptBy(schema(), next);
        }
        var all = new ArrayList<>(schemas);
        all.add(next);
        return withSchemas(all);
    }

    public TableDefinition withSchemas(List<Schema> others) {
        return new TableDefinition(name, id, tablets, others, partitionBy, folderSalt, rules, primaryKey);
    }

    public TableDefinition withFolderSalt(int salt) {
        return new TableDefinition(name, id, tablets, schemas, partitionBy, salt, rules, primaryKey);
    }

    /** With these rules, under the next revision if they differ from its own. */
    public TableDefinition revised(TableRules next) {
        return next.withRevision(rules.revision()).equals(rules)
                ? this
                : withRules(next.withRevision(rules.revision() + 1));
    }

    /** With just these rules, revision and all. */
    public TableDefinition withRules(TableRules others) {
        return new TableDefinition(name, id, tablets, schemas, partitionBy, folderSalt, others, primaryKey);
    }

    /** With the columns and the partitioning that it had when this schema was current. */
    public TableDefinition upTo(int schemaId) {
        if (schemaId < 0 || schemaId > schemaId()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "table \"" + name + "\" has no schema " + schemaId);
        }
        TableRules then = rules.withPartitionings(rules.partitionings().stream()
                .filter(each -> each.schemaId() <= schemaId)
                .toList());
        return new TableDefinition(
                name, id, tablets, schemas.subList(0, schemaId + 1), partitionBy, folderSalt, then, primaryKey);
    }

    /** Every partitioning that the table has had. The last is current. */
    public List<Partitioning> partitionings() {
        return rules.partitionings().isEmpty()
                ? List.of(Partitioning.parse(partitionBy, 0, schemas.get(0)))
                : rules.partitionings();
    }

    /** Each term of any partitioning, in order of first use, with the name that its partition field has for ever. */
    public Map<PartitionTerm, String> partitionFields() {
        var names = new LinkedHashMap<PartitionTerm, String>();
        for (Partitioning each : partitionings()) {
            Schema then = schemas.get(each.schemaId());
            for (PartitionTerm term : each.terms()) {
                String name = term.fieldNameIn(then);
                // A clash is refused only in a new table's partitioning as it was typed. There letter case tells names
                // apart, so it always does in the first.
                while (!rules.partitionings().isEmpty()
                        && (names.containsValue(name)
                                || ((each.schemaId() == 0 ? then.names().contains(name) : then.indexOf(name) >= 0)
                                        && !(term.isIdentity()
                                                && then.field(name).id() == term.fieldId())))) {
                    name += "_" + names.size();
                }
                names.putIfAbsent(term, name);
            }
        }
        return names;
    }

    /** A new partitioning comes with a copy of the schema, so that it reaches every tablet as a new schema does. */
    public TableDefinition partitionedBy(List<PartitionTerm> terms) {
        var all = new ArrayList<>(partitionings());
        if (all.get(all.size() - 1).terms().equals(terms)) {
            return this;
        }
        all.add(new Partitioning(schemaId() + 1, terms));
        return withSchema(schema()).revised(rules.withPartitionings(all));
    }

    void requireField(int id) {
        if (schema().findField(id).isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT, "a column of " + name + " has been dropped since the table was read");
        }
    }

    /** With a schema in which a column has another name, which {@code partitionBy} then has too. */
    TableDefinition withRenaming(Schema next) {
        List<Partitioning> all = partitionings();
        Partitioning last = all.get(all.size() - 1);
        return last.textIn(next).equals(last.textIn(schema()))
                ? withSchema(next)
                : withSchema(next).revised(rules.withPartitionings(all));
    }

    /** The change that made this schema of the one before. Nothing if it only added or widened columns. */
    public Optional<DefinitionChange> changeThatMade(int schemaId) {
        Schema before = schemas.get(schemaId - 1);
        Schema after = schemas.get(schemaId);
        if (after.isExtensionOf(before)) {
            return partitionings().stream()
                    .filter(each -> each.schemaId() == schemaId)
                    .findAny()
                    .<DefinitionChange>map(begun -> new DefinitionChange.PartitionBy(begun.textIn(after)))
                    .or(() -> after.madeOptionalSince(before)
                            .map(field -> new DefinitionChange.AllowNull(quotedPathTo(field, before))));
        }
        Map<Integer, String> names = after.allFields().collect(Collectors.toMap(Field::id, Field::name));
        return before.allFields()
                .filter(field -> !field.name().equals(names.get(field.id())))
                .findFirst()
                .map(field -> {
                    String path = quotedPathTo(field, before);
                    String name = names.get(field.id());
                    return name == null
                            ? new DefinitionChange.DropColumn(path)
                            : new DefinitionChange.RenameColumn(path, name);
                });
    }

    private static String quotedPathTo(Field field, Schema schema) {
        return schema.pathTo(field.id()).stream().map(Lexer::quoteName).collect(Collectors.joining("."));
    }

    public SchemaHistory history() {
        return new SchemaHistory(schemas);
    }

    /** Why the field with this id cannot be dropped, if it cannot. */
    Optional<String> useOf(int fieldId) {
        return partitionings().stream().anyMatch(each -> each.uses(fieldId))
                ? Optional.of("the table is or was partitioned by it")
                : rules.useOf(fieldId);
    }
}
