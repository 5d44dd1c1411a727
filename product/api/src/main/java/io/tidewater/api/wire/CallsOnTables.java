package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.SchemaStep;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.TableRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that create, change, describe, list and drop tables, and set the rules of namespaces. Name them through {@link Call}. */
public interface CallsOnTables {
    /**
     * Creates a table under an id that the caller draws, so that a repeat is told from a rival.
     *
     * @param rules those of the table that {@code schema} was taken from, for a table that is to be like it
     * @param restoring for {@link TableRules#restoring}
     * @param history for a restore: the steps that follow {@code schema}. The table is created as they leave it
     * @param primaryKey names columns of {@code schema}
     */
    @JsonTypeName("create_table")
    record CreateTable(
            TableName table,
            String tableId,
            Schema schema,
            int tablets,
            List<String> partitionBy,
            @Nullable TableRules rules,
            @Nullable String restoring,
            @Nullable List<SchemaStep> history,
            PrimaryKey.@Nullable ByName primaryKey)
            implements Call.ToTablet<Reply.Table> {

        public CreateTable(TableName table, String tableId, Schema schema, int tablets, List<String> partitionBy) {
            this(table, tableId, schema, tablets, partitionBy, null);
        }

        public CreateTable(
                TableName table,
                String tableId,
                Schema schema,
                int tablets,
                List<String> partitionBy,
                @Nullable TableRules rules) {
            this(table, tableId, schema, tablets, partitionBy, rules, null, null, null);
        }
    }

    /**
     * With {@code withMerges}, for a reader of the base table, it gives every merged row or a retry signal. If that is absent, it gives the
     * last version in place of that signal. If it is false, as for a writer, no version is made.
     *
     * @param anyFiles whether that reader need not wait for files to be written again for stock readers
     */
    @JsonTypeName("describe_table")
    record DescribeTable(
            TableName table,
            @Nullable Boolean withMerges,
            @Nullable Boolean anyFiles) implements Call.ToTablet<Reply.Table> {
        public DescribeTable(TableName table, @Nullable Boolean withMerges) {
            this(table, withMerges, null);
        }

        /** For the table's definition. */
        public DescribeTable(TableName table) {
            this(table, false);
        }
    }

    /** The table's size and activity, which its home gathers from all its tablets. */
    @JsonTypeName("table_stats")
    record TableStats(TableName table) implements Call.ToTablet<Reply.Stats> {}

    /** Makes {@code schema} the one that follows {@code fromSchemaId}. */
    @JsonTypeName("alter_table")
    record AlterTable(TableName table, String tableId, int fromSchemaId, Schema schema)
            implements Call.ToTablet<Reply.Table> {}

    /**
     * Changes the definition that had these numbers when the caller read it. It goes ahead on a later one unless a column that it
     * names has been renamed, or it would change rules that have changed since.
     *
     * @param dryRun only gives the table as it would be
     */
    @JsonTypeName("change_table")
    record ChangeTable(
            TableName table,
            String tableId,
            int fromSchemaId,
            int fromRevision,
            DefinitionChange change,
            boolean dryRun)
            implements Call.ToTablet<Reply.Table> {
        public ChangeTable(TableDefinition read, DefinitionChange change, boolean dryRun) {
            this(read.name(), read.id(), read.schemaId(), read.rules().revision(), change, dryRun);
        }
    }

    /**
     * A writer in {@code schemaId} has rows with other columns. The table gains them if it has opted in. The reply's last schema is
     * the one to write in, which is the writer's own unless it has.
     */
    @JsonTypeName("bring_columns")
    record BringColumns(TableName table, String tableId, int schemaId, Schema columns)
            implements Call.ToTablet<Reply.Table> {
        public BringColumns(TableDefinition known, Schema columns) {
            this(known.name(), known.id(), known.schemaId(), columns);
        }
    }

    /** With {@code restoring}, it is refused unless the table's rules still have that. */
    @JsonTypeName("drop_table")
    record DropTable(
            TableName table, String tableId, @Nullable String restoring) implements Call.ToTablet<Reply.Done> {
        public DropTable(TableName table, String tableId) {
            this(table, tableId, null);
        }
    }

    @JsonTypeName("describe_namespace")
    record DescribeNamespace(String namespace) implements Call.ToNamespace<Reply.Namespace> {}

    /** Sets or removes the retention that the namespace's new tables are given, in the way of {@link LimitNamespace}. */
    @JsonTypeName("set_default_retention")
    record SetDefaultRetention(String namespace, int fromRevision, Retention.@Nullable ByName retention)
            implements Call.ToNamespace<Reply.Namespace> {}

    /** Sets {@link NamespaceRules#publishesEveryMerge}, in the way of {@link LimitNamespace}. */
    @JsonTypeName("publish_every_merge")
    record PublishEveryMerge(String namespace, int fromRevision, Boolean on)
            implements Call.ToNamespace<Reply.Namespace> {}

    /** Sets or lifts the limit, unless the rules have changed since that revision. It is answered once every shard has it. */
    @JsonTypeName("limit_namespace")
    record LimitNamespace(
            String namespace, int fromRevision, @Nullable RateLimit limit)
            implements Call.ToNamespace<Reply.Namespace> {}

    /**
     * Lists, in order, the tables after {@code after} whose home is the shard that holds {@code position}.
     *
     * @param onePerNamespace gives only the first table of each namespace after that table's
     */
    @JsonTypeName("list_tables")
    record ListTables(
            long position,
            @Nullable String namespace,
            @Nullable String containing,
            @Nullable TableName after,
            int limit,
            boolean onePerNamespace)
            implements Call.Routed<Reply.Tables> {
        public ListTables(
                long position,
                @Nullable String namespace,
                @Nullable String containing,
                @Nullable TableName after,
                int limit) {
            this(position, namespace, containing, after, limit, false);
        }
    }

    /**
     * Cuts the table, which fixes the rows that a delete may remove, and checks its filter. It removes none.
     *
     * @param id drawn at random for each delete, so that a repeat leaves the cut where it is
     */
    @JsonTypeName("begin_delete")
    record BeginDelete(TableName table, String id, String where) implements Call.ToTablet<Reply.DeleteBegun> {}

    /**
     * Removes the matching rows from before a cut, and waits up to {@code waitMillis} for that. It goes on only while it is asked again.
     *
     * @param damagedFile the key or URL of a data file that is missing or fails its checksum. The delete then removes just that
     *     file's rows. Its filter should pass no row, since a node of release 0.4 would go by that instead
     */
    @JsonTypeName("delete_rows")
    record DeleteRows(
            TableName table,
            String tableId,
            String id,
            long begunAtMillis,
            int schemaId,
            String where,
            long waitMillis,
            @Nullable String damagedFile)
            implements Call.ToTablet<Reply.Deleted> {
        public DeleteRows waiting(long millis) {
            return new DeleteRows(table, tableId, id, begunAtMillis, schemaId, where, millis, damagedFile);
        }

        public DeleteRows givingUp(String file) {
            return new DeleteRows(table, tableId, id, begunAtMillis, schemaId, where, waitMillis, file);
        }
    }

    /**
     * Queues a pass over the tablet's sealed generations. A home that has none joins the base table's small files instead. It is never
     * rejected, and a repeat adds nothing.
     *
     * @param waitMillis has the home do both, one after the other, and wait up to this long for that to end
     */
    @JsonTypeName("compact")
    record Compact(
            TableName table,
            String tableId,
            int tablet,
            @Nullable Long waitMillis) implements Call.ToTablet<Reply.Progress> {
        public Compact(TableName table, String tableId, int tablet) {
            this(table, tableId, tablet, null);
        }
    }
}
