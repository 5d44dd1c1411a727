package io.tidewater.server.calls;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets describes of one table, and listings of its streams, share their look-ups and so their large replies. Thread-safe. */
final class SharedDescribes {
    private final SharedLookUps<Key, Reply> describes = new SharedLookUps<>();

    /** Each look-up at another node brings a copy of the definition, and its replies may have to wait. */
    private final Cache<TableName, TableDefinition> inUse =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    /** One that is stuck on its way to a frozen owner must not hold those for its standby. */
    private record Key(Call<?> call, Object way) {}

    /** Any other call is just sent. Cancelling a shared call's future does not affect the others. */
    CompletableFuture<? extends Reply> send(
            Call<?> call, Object way, Supplier<CompletableFuture<? extends Reply>> send) {
        if (!(call instanceof Call.DescribeTable || call instanceof Call.ListStreams)) {
            return send.get();
        }
        return describes.get(new Key(call, way), () -> {
            CompletableFuture<? extends Reply> sent = send.get();
            CompletableFuture<Reply> shared = sent.thenApply(this::withoutCopy);
            shared.whenComplete((_, _) -> sent.cancel(false));
            return shared;
        });
    }

    private Reply withoutCopy(Reply reply) {
        if (!(reply instanceof Reply.Table table) || !LargeReplies.isLarge(table)) {
            return reply;
        }
        TableDefinition one = inUse.asMap()
                .merge(table.definition().name(), table.definition(), (old, now) -> old.equals(now) ? old : now);
        return new Reply.Table(one, table.base(), table.receipt());
    }
}
