package io.tidewater.kafka;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.TableRules;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.AsyncTidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.client.table.Tables;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets writers that fit some rows, by creating tables and adding columns where that is allowed. It never blocks. */
record Destination(AsyncTidewater client, SinkSettings settings) {
    private static final Logger LOG = LoggerFactory.getLogger(Destination.class);

    /** The task bounds what all its writers hold together. */
    private static final StreamOptions OPTIONS = StreamOptions.defaults().withBufferBytes(Long.MAX_VALUE);

    CompletableFuture<StreamWriter> open(TableName table, String stream) {
        return client.streams().open(table, stream, OPTIONS);
    }

    /** Gives the first text that any task has proposed for this stream, which keeps it as its cursor and has no rows. */
    CompletableFuture<String> agreeOn(TableName table, String stream, String proposed) {
        return open(table, stream)
                .thenCompose(writer -> {
                    String agreed = Objects.requireNonNullElse(writer.cursor(), proposed);
                    if (writer.cursor() == null) {
                        writer.append(RowBatch.builder(writer.schema()).build(), proposed);
                    }
                    return writer.flush()
                            .whenComplete((offset, failure) -> writer.abandon())
                            .thenApply(offset -> agreed);
                })
                .exceptionallyCompose(Futures.on(ErrorCode.STREAM_FENCED, () -> agreeOn(table, stream, proposed)));
    }

    /** Fails with a {@link BadRowException} if it is these rows' own fault that they have no table. */
    CompletableFuture<StreamWriter> openOrCreate(TableName table, String stream, List<Row> rows) {
        return client.tables()
                .describe(table)
                .exceptionallyCompose(Futures.on(ErrorCode.NO_SUCH_TABLE, () -> create(table, rows)))
                .thenCompose(found -> client.streams().open(found.definition(), stream, OPTIONS));
    }

    private CompletableFuture<Reply.Table> create(TableName table, List<Row> rows) {
        if (!settings.creates()) {
            String message = "there is no table " + table + ": create it, or set " + SinkSettings.CREATE + " to true";
            throw settings.routing().goesByValue()
                    ? new BadRowException(message)
                    : new TidewaterException(ErrorCode.NO_SUCH_TABLE, message);
        }
        List<Row> whole = rows.stream()
                .filter(row -> !row.isTombstone() && !row.isTruncation())
                .toList();
        PrimaryKey.ByName key =
                whole.isEmpty() ? null : settings.keyOf(whole.get(0).key());
        Schema columns = newColumns(whole, new Fitting(null, settings), own -> created(own, key))
                .orElseThrow(
                        () -> new BadRowException("table " + table + " cannot be created from this record's fields"));
        TableRules gaining = TableRules.NONE.withGainsColumns(true);
        var call = new Call.CreateTable(
                table,
                UUID.randomUUID().toString(),
                columns,
                settings.tablets(),
                settings.partitionBy(),
                gaining,
                null,
                null,
                key);
        return client.tables()
                .unlessItExists(table, () -> client.tables().create(call))
                .thenApply(Tables.Creation::table);
    }

    /** Gives a writer that carries on from this one in the table's newest schema, with the rows' new columns if it gains them. */
    CompletableFuture<StreamWriter> refit(StreamWriter writer, List<Row> rows) {
        return client.tables()
                .describe(writer.table().name())
                .thenApply(Reply.Table::definition)
                .thenCompose(table ->
                        inNewestSchema(writer, table).thenCompose(newest -> bringColumns(newest, table, rows)));
    }

    private CompletableFuture<StreamWriter> inNewestSchema(StreamWriter old, TableDefinition table) {
        if (!table.id().equals(old.table().id())) {
            throw new TidewaterException(ErrorCode.NO_SUCH_TABLE, "table " + table.name() + " was dropped");
        }
        if (table.schemaId() < old.table().schemaId()
                || !table.schemas().get(old.table().schemaId()).equals(old.schema())) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT, "an accepted loss has undone columns of " + table.name());
        }
        if (table.schemaId() == old.table().schemaId()) {
            return CompletableFuture.completedFuture(old);
        }
        return old.flush()
                .thenCompose(stored -> client.streams().open(table, old.name(), OPTIONS))
                .thenApply(next -> {
                    if (!Objects.equals(next.cursor(), old.cursor())) {
                        throw new TidewaterException(
                                ErrorCode.STREAM_FENCED, "another task has written to " + old.name());
                    }
                    return next;
                });
    }

    private CompletableFuture<StreamWriter> bringColumns(StreamWriter writer, TableDefinition table, List<Row> rows) {
        Optional<Schema> columns = table.rules().gainsColumns()
                ? newColumns(rows, new Fitting(table, settings), own -> gained(table, own))
                : Optional.empty();
        if (columns.isEmpty()) {
            return CompletableFuture.completedFuture(writer);
        }
        return writer.bringColumns(columns.get())
                .thenApply(schema -> writer)
                .exceptionallyCompose(thrown -> client.tables()
                        .describe(table.name())
                        .thenCompose(now -> {
                            // Another writer's columns may have been in the way of only some of these.
                            if (now.definition().schemaId() != table.schemaId()) {
                                return inNewestSchema(writer, now.definition());
                            }
                            TidewaterException refusal = TidewaterException.from(thrown);
                            if (refusal.code() != ErrorCode.LIMIT_EXCEEDED && refusal.code() != ErrorCode.BAD_ROWS) {
                                throw refusal;
                            }
                            LOG.warn("Records with new fields will be refused: {}", refusal.getMessage());
                            return CompletableFuture.completedFuture(writer);
                        }));
    }

    /**
     * Only rows that will be stored have a say. A bad one would add columns for nothing, or take the others with it.
     *
     * @param with the schema that some new columns would give, unless they would be refused
     */
    private Optional<Schema> newColumns(List<Row> rows, Fitting table, Function<Schema, Optional<Schema>> with) {
        if (settings.copiesDatabase()) {
            // Each later change of the source's columns is judged when its turn comes.
            return table.newColumns(rows.stream().limit(1).toList())
                    .filter(own -> with.apply(own).isPresent());
        }
        List<Row> fitting = rows.stream()
                .filter(row -> table.newColumns(List.of(row))
                        .flatMap(with)
                        .filter(all -> table.fits(row, all))
                        .isPresent())
                .toList();
        // Rows that fit by themselves may disagree on a column's type, or together bring what no table can have. Then
        // the earlier ones go first.
        while (true) {
            Optional<Schema> columns = table.newColumns(fitting);
            Schema all = columns.flatMap(with).orElse(null);
            List<Row> agreeing = all == null
                    ? fitting.subList(0, fitting.size() / 2)
                    : fitting.stream().filter(row -> table.fits(row, all)).toList();
            if (agreeing.size() == fitting.size()) {
                return columns;
            }
            fitting = agreeing.isEmpty() ? fitting.subList(0, 1) : agreeing;
        }
    }

    private static Optional<Schema> created(Schema columns, PrimaryKey.@Nullable ByName key) {
        try {
            return Optional.of(key == null ? columns : key.complete(columns)).filter(Destination::isWithinLimit);
        } catch (TidewaterException lacksAColumnOfTheKey) {
            return Optional.empty();
        }
    }

    private static Optional<Schema> gained(TableDefinition table, Schema columns) {
        try {
            return Optional.of(table.history().with(columns).validate())
                    .filter(all -> isWithinLimit(all)
                            && columns.names().stream().noneMatch(table.partitionFields()::containsValue));
        } catch (TidewaterException refused) {
            return Optional.empty();
        }
    }

    private static boolean isWithinLimit(Schema schema) {
        return schema.allFields().count() <= Limits.MAX_GAINED_COLUMNS;
    }
}
