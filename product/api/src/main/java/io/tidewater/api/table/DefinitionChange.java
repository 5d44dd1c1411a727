package io.tidewater.api.table;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What an admin asks of a table's definition. On the wire it is an object whose {@code kind} field names it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
public sealed interface DefinitionChange {
    /**
     * The table after the change, with at most one more schema. If the change has been made already, that is the table as it is.
     *
     * @param readSchemaId the schema in which the change names its columns
     */
    TableDefinition applyTo(TableDefinition table, int readSchemaId);

    /** The rule that it sets, if it sets one. */
    default Optional<TableRules.Rule> rule() {
        return Optional.empty();
    }

    /** The field stays where it is, so {@code to} is a name and not a path. */
    @JsonTypeName("rename_column")
    record RenameColumn(String column, String to) implements DefinitionChange {
        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            return table.history()
                    .afterRename(readSchemaId, column, to)
                    .map(table::withRenaming)
                    .orElse(table);
        }
    }

    /** Without a retention, the table keeps its rows for ever. */
    @JsonTypeName("set_retention")
    record SetRetention(Retention.@Nullable ByName retention) implements DefinitionChange {
        @Override
        public Optional<TableRules.Rule> rule() {
            return Optional.of(TableRules.Rule.RETENTION);
        }

        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            Retention bound =
                    retention == null ? null : retention.boundTo(table.schemas().get(readSchemaId));
            if (bound != null && table.schema().findField(bound.fieldId()).isEmpty()) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "that column of " + table.name() + " has been dropped since it was read");
            }
            return table.revised(table.rules().withRetention(bound));
        }
    }

    @JsonTypeName("drop_column")
    record DropColumn(String column) implements DefinitionChange {
        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            return table.history()
                    .afterDrop(readSchemaId, column, table::useOf)
                    .map(table::withSchema)
                    .orElse(table);
        }
    }

    /** Makes a required column or field optional, for good. It follows the column through any rename since it was read. */
    @JsonTypeName("allow_null")
    record AllowNull(String column) implements DefinitionChange {
        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            int fieldId = table.schemas().get(readSchemaId).fieldAt(column).id();
            table.requireField(fieldId);
            Schema next = table.schema().allowNull(fieldId);
            return next.equals(table.schema()) ? table : table.withSchema(next);
        }
    }

    @JsonTypeName("allow_replace")
    record AllowReplace(Boolean allowed) implements DefinitionChange {
        @Override
        public Optional<TableRules.Rule> rule() {
            return Optional.of(TableRules.Rule.ALLOW_REPLACE);
        }

        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            return table.revised(table.rules().withWritersMayReplace(allowed));
        }
    }
    /** Lets writers add the columns that they bring, or stops that. */
    @JsonTypeName("gain_columns")
    record GainColumns(Boolean on) implements DefinitionChange {
        @Override
        public Optional<TableRules.Rule> rule() {
            return Optional.of(TableRules.Rule.GAIN_COLUMNS);
        }

        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            return table.revised(table.rules().withGainsColumns(on));
        }
    }

    /** Sets {@link TableRules#keepDeletes}, or without a time takes it back to the usual one. */
    @JsonTypeName("keep_deletes")
    record KeepDeletes(@Nullable Long keepMillis) implements DefinitionChange {

        @Override
        public Optional<TableRules.Rule> rule() {
            return Optional.of(TableRules.Rule.KEEP_DELETES);
        }

        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            if (keepMillis != null) {
                if (table.primaryKey() == null || table.primaryKey().keepFirst()) {
                    throw new TidewaterException(
                            ErrorCode.BAD_REQUEST, table.name() + " has no deletes of keys to keep");
                }
                Retention.requireInRange(keepMillis);
            }
            return table.revised(table.rules().withKeepDeletes(keepMillis));
        }
    }

    /** Sets {@link TableRules#publishesEveryMerge}, or without a value leaves that to the namespace. */
    @JsonTypeName("publish_every_merge")
    record PublishEveryMerge(@Nullable Boolean on) implements DefinitionChange {
        @Override
        public Optional<TableRules.Rule> rule() {
            return Optional.of(TableRules.Rule.PUBLISHING);
        }

        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            return table.revised(table.rules().withPublishesEveryMerge(on));
        }
    }

    /** Opens a restored table to writers. Its other tablets hear of that with a copy of the schema. */
    @JsonTypeName("finish_restore")
    record FinishRestore() implements DefinitionChange {
        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            if (table.rules().restoring() == null) {
                return table;
            }
            return (table.tablets() == 1 ? table : table.withSchema(table.schema()))
                    .revised(table.rules().withRestoring(null));
        }
    }

    /** Rows that are merged from now on go by these transforms. Older files keep their partitions. */
    @JsonTypeName("partition_by")
    record PartitionBy(List<String> terms) implements DefinitionChange {
        @Override
        public Optional<TableRules.Rule> rule() {
            return Optional.of(TableRules.Rule.PARTITIONING);
        }

        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            List<PartitionTerm> parsed = Partitioning.parse(
                            terms, readSchemaId, table.schemas().get(readSchemaId))
                    .terms();
            parsed.forEach(term -> table.requireField(term.fieldId()));
            return table.partitionedBy(parsed);
        }
    }

    /** Maintenance sorts every file by these columns, each of which may be followed by {@code desc}. */
    @JsonTypeName("sort_by")
    record SortBy(List<String> terms) implements DefinitionChange {
        @Override
        public Optional<TableRules.Rule> rule() {
            return Optional.of(TableRules.Rule.SORTING);
        }

        @Override
        public TableDefinition applyTo(TableDefinition table, int readSchemaId) {
            List<Sorting.Key> keys = Sorting.parse(terms, table.schemas().get(readSchemaId));
            keys.forEach(key -> table.requireField(key.fieldId()));
            TableRules rules = table.rules();
            return keys.equals(rules.sorting().keys())
                    ? table
                    : table.revised(rules.withSorting(
                            keys.isEmpty() ? Sorting.NONE : Sorting.atRevision(rules.revision() + 1, keys)));
        }
    }
}
