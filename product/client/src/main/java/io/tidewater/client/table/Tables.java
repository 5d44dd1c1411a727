package io.tidewater.client.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Ids;
import io.tidewater.protocol.routing.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates, finds, changes and drops tables. A change is durable when its future completes. Thread-safe. */
public final class Tables {
    private static final int TABLES_AT_ONCE = 2_000;

    /** A table, and whether this call made it. */
    public record Creation(Reply.Table table, boolean isNew) {}

    private final Caller caller;
    private final Scheduler scheduler;

    public Tables(Caller caller, Scheduler scheduler) {
        this.caller = caller;
        this.scheduler = scheduler;
    }

    /** Fails with {@code table_exists} if the name is taken. {@code partitionBy} holds transforms like {@code day(at)}. */
    public CompletableFuture<Reply.Table> create(
            TableName table, Schema schema, int tablets, List<String> partitionBy) {
        return caller.call(new Call.CreateTable(table, Ids.draw(scheduler), schema, tablets, partitionBy));
    }

    /** The same for a table with a primary key. */
    public CompletableFuture<Reply.Table> create(
            TableName table, Schema schema, List<String> partitionBy, PrimaryKey.ByName key) {
        return create(table, schema, 1, partitionBy, key);
    }

    /** The same for either kind of table. One with a key is refused unless it has one tablet. */
    public CompletableFuture<Reply.Table> create(
            TableName table, Schema schema, int tablets, List<String> partitionBy, PrimaryKey.@Nullable ByName key) {
        return create(
                new Call.CreateTable(table, Ids.draw(scheduler), schema, tablets, partitionBy, null, null, null, key));
    }

    /** A node of release 0.4 ignores the key. The table that it makes would keep every row, so it is dropped again. */
    public CompletableFuture<Reply.Table> create(Call.CreateTable call) {
        if (call.primaryKey() == null) {
            return caller.call(call);
        }
        return Operation.run(
                caller,
                operation -> operation.call(call).thenCompose(made -> {
                    if (made.definition().primaryKey() != null) {
                        return Futures.completed(made);
                    }
                    return operation
                            .call(new Call.DropTable(call.table(), call.tableId()))
                            .thenApply(dropped -> {
                                throw new TidewaterException(
                                        ErrorCode.BAD_REQUEST,
                                        "a primary key needs every node to run release 0.5 or later");
                            });
                }));
    }

    /** Creates an empty table with another's columns, key and rules, and with its tablets and partitioning unless others are given. */
    public CompletableFuture<Reply.Table> createLike(
            TableName table, TableDefinition model, @Nullable Integer tablets, @Nullable List<String> partitionBy) {
        return createLike(table, model, tablets, partitionBy, null);
    }

    /** The same, with this key if one is given. */
    public CompletableFuture<Reply.Table> createLike(
            TableName table,
            TableDefinition model,
            @Nullable Integer tablets,
            @Nullable List<String> partitionBy,
            PrimaryKey.@Nullable ByName key) {
        return create(new Call.CreateTable(
                table,
                Ids.draw(scheduler),
                model.schema(),
                Objects.requireNonNullElse(tablets, key == null ? model.tablets() : 1),
                Objects.requireNonNullElse(partitionBy, model.partitionBy()),
                model.rules(),
                null,
                null,
                key == null ? model.keyByName() : key));
    }

    /** Gives what {@code create} makes, or else the table that has the name, as it is. */
    public CompletableFuture<Creation> unlessItExists(
            TableName table, Supplier<CompletableFuture<Reply.Table>> create) {
        return Operation.run(caller, operation -> unlessItExists(operation, table, create));
    }

    /** The same, but if a key is given, a table that exists without just that key fails as {@code table_exists}. */
    public CompletableFuture<Creation> unlessItExists(
            TableName table, PrimaryKey.@Nullable ByName key, Supplier<CompletableFuture<Reply.Table>> create) {
        return Operation.run(
                caller,
                operation -> unlessItExists(operation, table, create).thenApply(creation -> {
                    TableDefinition found = creation.table().definition();
                    if (key == null || key.isOf(found)) {
                        return creation;
                    }
                    PrimaryKey.ByName own = found.keyByName();
                    throw new TidewaterException(
                            ErrorCode.TABLE_EXISTS,
                            "table \"" + table + "\" already exists, with "
                                    + (own == null ? "no key" : "the key " + own) + " and not " + key
                                    + ". A table's key cannot change");
                }));
    }

    private static CompletableFuture<Creation> unlessItExists(
            Operation operation, TableName table, Supplier<CompletableFuture<Reply.Table>> create) {
        return operation
                .adopt(create.get())
                .thenApply(made -> new Creation(made, true))
                .exceptionallyCompose(Futures.on(
                        ErrorCode.TABLE_EXISTS,
                        () -> operation
                                .call(new Call.DescribeTable(table))
                                .thenApply(found -> new Creation(found, false))
                                .exceptionallyCompose(Futures.on(
                                        ErrorCode.NO_SUCH_TABLE, () -> unlessItExists(operation, table, create)))));
    }

    /**
     * Does the same work on each of the namespace's tables, many at a time, and gives the results in the order of their names. It leaves
     * out a table that is dropped meanwhile. A namespace without tables fails as {@code no_such_table}, since it is likely misspelt.
     */
    public <T> CompletableFuture<List<T>> forEachIn(String namespace, Function<TableName, CompletableFuture<T>> work) {
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(list(TableName.requireNamespace(namespace), null, null, Integer.MAX_VALUE))
                        .thenCompose(names -> {
                            if (names.isEmpty()) {
                                throw new TidewaterException(
                                        ErrorCode.NO_SUCH_TABLE, "namespace " + namespace + " has no tables");
                            }
                            return operation.adopt(forEach(names, work));
                        }));
    }

    <S, T> CompletableFuture<List<T>> forEach(List<S> tables, Function<S, CompletableFuture<T>> work) {
        return Operation.run(caller, operation -> {
            var results = new ArrayList<T>();
            CompletableFuture<Void> done = Futures.done();
            for (int first = 0; first < tables.size(); first += TABLES_AT_ONCE) {
                List<S> some = tables.subList(first, Math.min(tables.size(), first + TABLES_AT_ONCE));
                done = done.thenComposeAsync(
                                earlier -> operation.all(some.stream()
                                        .map(table -> unlessDropped(operation.adopt(work.apply(table))))
                                        .toList()),
                                scheduler)
                        .thenAccept(each -> each.forEach(result -> result.ifPresent(results::add)));
            }
            return done.thenApply(all -> List.copyOf(results));
        });
    }

    private static <T> CompletableFuture<Optional<T>> unlessDropped(CompletableFuture<T> work) {
        return work.thenApply(Optional::of)
                .exceptionallyCompose(
                        Futures.on(ErrorCode.NO_SUCH_TABLE, () -> Futures.completed(Optional.<T>empty())));
    }

    /** For the table's definition. Its base table may lack merges that nobody has asked for. */
    public CompletableFuture<Reply.Table> describe(TableName table) {
        return caller.call(new Call.DescribeTable(table));
    }

    /** The same for a person. Those merges are published first, unless that fails or takes long. */
    public CompletableFuture<Reply.Table> show(TableName table) {
        return caller.call(new Call.DescribeTable(table, null));
    }

    /** The same for a reader of the base table. It waits for a version that holds every row that has been merged. */
    public CompletableFuture<Reply.Table> lookUp(TableName table) {
        return caller.call(new Call.DescribeTable(table, true));
    }

    /** The table's size and activity. It reads no rows. */
    public CompletableFuture<Reply.Stats> stats(TableName table) {
        return caller.call(new Call.TableStats(table));
    }

    /** Every table, in order. */
    public CompletableFuture<List<TableName>> list() {
        return list(null, null, null, Integer.MAX_VALUE);
    }

    /** The first {@code limit} tables after {@code after}, in order. A shorter page is the last. */
    public CompletableFuture<List<TableName>> list(
            @Nullable String namespace, @Nullable String containing, @Nullable TableName after, int limit) {
        var query = new Call.ListTables(0, namespace, containing, after, limit);
        return Operation.run(caller, operation -> new Listing(operation, query).fetch());
    }

    /** The same for the namespaces that have tables. */
    public CompletableFuture<List<String>> listNamespaces(@Nullable String after, int limit) {
        var query = new Call.ListTables(0, null, null, after == null ? null : new TableName(after, "any"), limit, true);
        return Operation.run(
                caller,
                operation -> new Listing(operation, query)
                        .fetch()
                        .thenApply(tables ->
                                tables.stream().map(TableName::namespace).toList()));
    }

    /** Adds an optional column. Writers on the older schema carry on, and their rows hold null there. */
    public CompletableFuture<Reply.Table> addColumn(TableName table, String column, Type type) {
        return alter(table, schema -> schema.addColumn(column, type));
    }

    public CompletableFuture<Reply.Table> widenColumn(TableName table, String column, Type wider) {
        return alter(table, schema -> schema.widen(column, wider));
    }

    /** Applies {@code change} to the current schema, and again to a newer one if someone else gets in first. */
    public CompletableFuture<Reply.Table> alter(TableName table, UnaryOperator<Schema> change) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.DescribeTable(table))
                        .thenCompose(current -> alter(operation, current.definition(), change)));
    }

    private static CompletableFuture<Reply.Table> alter(
            Caller caller, TableDefinition from, UnaryOperator<Schema> change) {
        Schema wanted = change.apply(from.schema());
        return caller.call(new Call.AlterTable(from.name(), from.id(), from.schemaId(), wanted))
                .exceptionallyCompose(thrown -> {
                    TidewaterException refusal = TidewaterException.from(thrown);
                    if (refusal.code() != ErrorCode.SCHEMA_CONFLICT) {
                        throw refusal;
                    }
                    return caller.call(new Call.DescribeTable(from.name())).thenCompose(current -> {
                        TableDefinition now = current.definition();
                        if (!now.id().equals(from.id()) || now.schemaId() <= from.schemaId()) {
                            throw refusal;
                        }
                        // The conflict may be with this very change, if its first answer was lost.
                        return now.schemas()
                                        .get(from.schemaId() + 1)
                                        .equals(from.history().withUnusedIds(wanted))
                                ? CompletableFuture.completedFuture(current)
                                : alter(caller, now, change);
                    });
                });
    }

    /** Makes a change to the table that has this name now. */
    public CompletableFuture<Reply.Table> change(TableName table, DefinitionChange change) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.DescribeTable(table))
                        .thenCompose(
                                current -> operation.call(new Call.ChangeTable(current.definition(), change, false))));
    }

    /**
     * The same to a table that was read earlier, so that the change names the columns that the caller saw. It fails as
     * {@code commit_forgotten} if the rule that it sets has changed since.
     */
    public CompletableFuture<Reply.Table> change(TableDefinition read, DefinitionChange change) {
        return caller.call(new Call.ChangeTable(read, change, false));
    }

    /** The table as the change would leave it, or the change's refusal. Nothing is stored. */
    public CompletableFuture<Reply.Table> tryOut(TableDefinition read, DefinitionChange change) {
        return caller.call(new Call.ChangeTable(read, change, true));
    }

    /** Drops the table that has this name now. A retry can never drop a later table of the same name. */
    public CompletableFuture<Reply.Done> drop(TableName table) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.DescribeTable(table))
                        .thenCompose(current -> operation.call(
                                new Call.DropTable(table, current.definition().id()))));
    }
}
