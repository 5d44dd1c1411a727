package io.tidewater.client.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and changes namespaces' rules. A change holds throughout the cluster when its future completes. Thread-safe. */
public final class Namespaces {
    private final Caller caller;

    public Namespaces(Caller caller) {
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

    private static CompletableFuture<NamespaceRules> describe(Caller caller, String namespace) {
        return caller.call(new Call.DescribeNamespace(namespace)).thenApply(Reply.Namespace::rules);
    }

    /** It starts again if another change gets in first. */
    private static CompletableFuture<NamespaceRules> change(
            Caller caller, String namespace, Function<NamespaceRules, Call.Routed<Reply.Namespace>> change) {
        return describe(caller, namespace)
                .thenCompose(read -> caller.call(change.apply(read)))
                .thenApply(Reply.Namespace::rules)
                .exceptionallyCompose(Futures.on(ErrorCode.SCHEMA_CONFLICT, () -> change(caller, namespace, change)));
    }
}
