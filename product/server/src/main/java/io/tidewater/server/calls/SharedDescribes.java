package io.tidewater.server.calls;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps one describe of a table under way at a time. Those that arrive meanwhile share the next, and never the one that
 * was sent before they came, whose answer may be too old for them (rule R6). Thread-safe.
 */
final class SharedDescribes {
    /** Has each table that is being described, with the reply that later callers wait for, if there are any. */
    private final Map<TableName, Optional<CompletableFuture<Reply>>> next = new HashMap<>();

    /** Any other call is just sent. Cancelling a describe's future does not affect the others. */
    CompletableFuture<? extends Reply> send(Call<?> call, Supplier<CompletableFuture<? extends Reply>> send) {
        if (!(call instanceof Call.DescribeTable(TableName table))) {
            return send.get();
        }
        var own = new CompletableFuture<Reply>();
        synchronized (this) {
            Optional<CompletableFuture<Reply>> waiting = next.putIfAbsent(table, Optional.empty());
            if (waiting != null) {
                next.put(table, Optional.of(waiting.orElse(own)));
                return waiting.orElse(own).copy();
            }
        }
        run(table, send, own);
        return own.copy();
    }

    private void run(
            TableName table, Supplier<CompletableFuture<? extends Reply>> send, CompletableFuture<Reply> shared) {
        send.get().whenComplete((reply, thrown) -> {
            Optional<CompletableFuture<Reply>> waiting;
            synchronized (this) {
                waiting = Objects.requireNonNull(next.remove(table));
                if (waiting.isPresent()) {
                    next.put(table, Optional.empty());
                }
            }
            waiting.ifPresent(later -> run(table, send, later));
            if (thrown == null) {
                shared.complete(reply);
            } else {
                shared.completeExceptionally(thrown);
            }
        });
    }
}
