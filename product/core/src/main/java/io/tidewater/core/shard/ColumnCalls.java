package io.tidewater.core.shard;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.manifest.Views;
import io.tidewater.core.merge.Publisher;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Changing a table's columns, at its home. Each change is a new schema after the current one, or nothing. */
final class ColumnCalls {
    private final Tenure tenure;
    private final Lookup lookup;
    private final Intents intents;
    private final Views views;
    private final Publisher publisher;

    ColumnCalls(Tenure tenure, Lookup lookup, Intents intents, Views views, Publisher publisher) {
        this.tenure = tenure;
        this.lookup = lookup;
        this.intents = intents;
        this.views = views;
        this.publisher = publisher;
    }

    CompletableFuture<Reply> alter(Call.AlterTable call) {
        return change(new TabletRef(call.table(), call.tableId(), 0), call.fromSchemaId(), table -> {
            call.schema().validate().checkEvolvesFrom(table.schema());
            return table.history().withUnusedIds(call.schema());
        });
    }

    CompletableFuture<Reply> rename(Call.RenameColumn call) {
        return change(
                new TabletRef(call.table(), call.tableId(), 0),
                call.fromSchemaId(),
                table -> table.schema().renameColumn(call.column(), call.to()));
    }

    CompletableFuture<Reply> drop(Call.DropColumn call) {
        return change(
                new TabletRef(call.table(), call.tableId(), 0),
                call.fromSchemaId(),
                table -> table.schema().dropColumn(call.column()));
    }

    CompletableFuture<Reply> setAuto(Call.SetAutoColumns call) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        return tenure.log()
                .submit(new LogRecord.AutoColumns(ref, call.fromVersion(), call.on()), Pace.NOW)
                .thenCompose(_ -> lookup.expected(ref, home -> !home.hasIntent()))
                .thenApply(home -> {
                    if (home.definition().autoColumns() != call.on()) {
                        throw new TidewaterException(
                                ErrorCode.SCHEMA_CONFLICT,
                                "somebody else has set auto columns for \"" + call.table() + "\" meanwhile");
                    }
                    return views.table(home);
                });
    }

    /** Writers that race take turns, so the first to bring a name gives it its type. */
    CompletableFuture<Reply> bring(Call.BringColumns call) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        return lookup.confirmed(ref).thenCompose(home -> {
            TableDefinition table = home.definition();
            TableDefinition known = upTo(table, call.schemaId());
            SchemaHistory history = table.history();
            Schema joined = history.with(call.columns());
            if (!table.autoColumns() && !history.hasAnyOf(call.columns())) {
                return CompletableFuture.completedFuture(new Reply.Columns(known));
            }
            history.reassignedName(call.schemaId()).ifPresent(name -> {
                throw Tablet.outdated(table.name(), name).toException();
            });
            if (!table.autoColumns() || joined.equals(table.schema())) {
                return intents.finish(home).thenApply(_ -> new Reply.Columns(table));
            }
            requireRoomForWriters(table, joined);
            return commit(home, table.schemaId(), history.withUnusedIds(joined.validate()))
                    .thenCompose(_ -> bring(call));
        });
    }

    /** {@code next} is given the table as it was at {@code from}, so that a repeat makes the same schema. */
    private CompletableFuture<Reply> change(TabletRef ref, int from, Function<TableDefinition, Schema> next) {
        return lookup.confirmed(ref).thenCompose(home -> {
            Schema wanted = next.apply(upTo(home.definition(), from));
            return commit(home, from, wanted)
                    .thenCompose(_ -> lookup.confirmed(ref))
                    .thenApply(changed -> {
                        if (!changed.definition().schemas().get(from + 1).equals(wanted)) {
                            throw new TidewaterException(
                                    ErrorCode.SCHEMA_CONFLICT,
                                    "the schema of \"" + ref.table() + "\" has changed since it was read");
                        }
                        return views.table(changed);
                    });
        });
    }

    /** Completes once every tablet has some schema after {@code from}. */
    private CompletableFuture<Void> commit(Tablet home, int from, Schema schema) {
        if (from == home.definition().schemaId()) {
            Integer timed = home.keeping().columnId();
            if (timed != null
                    && home.definition().schema().findField(timed).isPresent()
                    && schema.findField(timed).isEmpty()) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "rows expire by that column, so it cannot be dropped: change the table's retention first");
            }
            TableCalls.requireRoom(
                    tenure.manifest(), home.ref().table(), home.definition().schemas());
        }
        return publisher
                .alter(home, from, schema)
                // The parent version may be gone because the table or the shard is, which is no damage.
                .exceptionallyCompose(failure ->
                        lookup.confirmed(home.ref()).thenCompose(_ -> CompletableFuture.failedFuture(failure)))
                .thenCompose(_ -> intents.finish(home));
    }

    private static TableDefinition upTo(TableDefinition table, int schemaId) {
        if (schemaId < 0 || schemaId > table.schemaId()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "table \"" + table.name() + "\" has no schema " + schemaId);
        }
        return table.withSchemas(table.schemas().subList(0, schemaId + 1));
    }

    private static void requireRoomForWriters(TableDefinition table, Schema next) {
        if (next.allFields().count() > Limits.MAX_AUTO_COLUMNS
                || table.schemas().size() >= Limits.MAX_AUTO_SCHEMAS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "writers may add columns to \"" + table.name() + "\" only up to " + Limits.MAX_AUTO_COLUMNS
                            + " columns and " + Limits.MAX_AUTO_SCHEMAS
                            + " schemas. If the rows' keys are data, put them in a map column. Otherwise add the columns by hand");
        }
    }
}
