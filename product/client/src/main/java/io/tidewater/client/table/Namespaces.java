package io.tidewater.client.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and changes namespaces' rules. A change holds throughout the cluster when its future completes. Thread-safe. */
public final class Namespaces {
    private final Caller caller;
    private final Tables tables;

    /** A namespace's default, and the tables that are to be given it. */
    public record RetentionPlan(Retention.ByName retention, List<TableDefinition> tables) {

        public List<TableName> names() {
            return tables.stream().map(TableDefinition::name).toList();
        }
    }

    public Namespaces(Caller caller, Scheduler scheduler) {
        this.tables = new Tables(caller, scheduler);
        this.caller = caller;
    }

    public CompletableFuture<NamespaceRules> describe(String namespace) {
        return Operation.run(caller, operation -> describe(operation, namespace));
    }

    /** Limits the rate of all the namespace's writers together, or lifts the limit if given none. */
    public CompletableFuture<NamespaceRules> limit(String namespace, @Nullable RateLimit limit) {
        return Operation.run(
                caller,
                operation -> change(
                        operation, namespace, read -> new Call.LimitNamespace(namespace, read.revision(), limit)));
    }

    /** Whether each merge gets a version, in the namespace's tables that have no such rule of their own. */
    public CompletableFuture<NamespaceRules> publishEveryMerge(String namespace, boolean on) {
        return Operation.run(
                caller,
                operation -> change(
                        operation, namespace, read -> new Call.PublishEveryMerge(namespace, read.revision(), on)));
    }

    /** Sets or removes the retention that new tables are given. It changes no table that exists. */
    public CompletableFuture<NamespaceRules> setDefaultRetention(
            String namespace, Retention.@Nullable ByName retention) {
        return Operation.run(
                caller,
                operation -> change(
                        operation,
                        namespace,
                        read -> new Call.SetDefaultRetention(namespace, read.revision(), retention)));
    }

    /**
     * Finds the tables that the default could be copied to. Nothing changes.
     *
     * @param overwrite includes those that have a retention already
     */
    public CompletableFuture<RetentionPlan> planRetention(String namespace, boolean overwrite) {
        return Operation.run(
                caller,
                operation -> describe(operation, namespace).thenCompose(rules -> {
                    Retention.ByName usual = rules.retention();
                    if (usual == null) {
                        throw new TidewaterException(
                                ErrorCode.BAD_REQUEST, "namespace " + namespace + " has no default retention");
                    }
                    return operation
                            .adopt(tables.forEachIn(namespace, name -> ifDue(operation, name, usual, overwrite)))
                            .thenApply(all -> new RetentionPlan(
                                    usual,
                                    all.stream().flatMap(Optional::stream).toList()));
                }));
    }

    /** A table that seems to have the default may have another change under way. Setting what it has waits for that. */
    private CompletableFuture<Optional<TableDefinition>> ifDue(
            Caller caller, TableName name, Retention.ByName usual, boolean overwrite) {
        return tables.describe(name).thenCompose(described -> {
            TableDefinition table = described.definition();
            Retention own = table.rules().retention();
            if (!usual.fits(table.schema()) || (own != null && !overwrite)) {
                return Futures.completed(Optional.empty());
            }
            if (!usual.boundTo(table.schema()).equals(own)) {
                return Futures.completed(Optional.of(table));
            }
            return changeUnlessOvertaken(caller, table, new DefinitionChange.SetRetention(usual))
                    .thenCompose(settled -> settled.isPresent()
                            ? Futures.completed(Optional.empty())
                            : ifDue(caller, name, usual, true));
        });
    }

    /**
     * Gives just those tables the retention, by the columns that they had when it was planned, and returns their names. It leaves
     * out any whose retention has changed since, or whose column has gone.
     */
    public CompletableFuture<List<TableName>> apply(RetentionPlan plan) {
        var change = new DefinitionChange.SetRetention(plan.retention());
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(tables.forEach(plan.tables(), table -> changeUnlessOvertaken(operation, table, change)))
                        .thenApply(changed ->
                                changed.stream().flatMap(Optional::stream).toList()));
    }

    private static CompletableFuture<Optional<TableName>> changeUnlessOvertaken(
            Caller caller, TableDefinition read, DefinitionChange change) {
        return caller.call(new Call.ChangeTable(read, change, false))
                .thenApply(changed -> Optional.of(read.name()))
                .exceptionally(thrown -> {
                    TidewaterException refusal = TidewaterException.from(thrown);
                    if (refusal.code() != ErrorCode.COMMIT_FORGOTTEN && refusal.code() != ErrorCode.SCHEMA_CONFLICT) {
                        throw refusal;
                    }
                    return Optional.empty();
                });
    }

    private static CompletableFuture<NamespaceRules> describe(Caller caller, String namespace) {
        return caller.call(new Call.DescribeNamespace(namespace)).thenApply(Reply.Namespace::rules);
    }

    private static CompletableFuture<NamespaceRules> change(
            Caller caller, String namespace, Function<NamespaceRules, Call.Routed<Reply.Namespace>> change) {
        return describe(caller, namespace)
                .thenCompose(read -> caller.call(change.apply(read)))
                .thenApply(Reply.Namespace::rules);
    }
}
