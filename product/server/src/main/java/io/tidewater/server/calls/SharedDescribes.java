package io.tidewater.server.calls;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets describes of one table share their look-ups, and so their replies, which can be large. Thread-safe. */
final class SharedDescribes {
    private final SharedLookUps<Key, Reply> describes = new SharedLookUps<>();

    /** One that is stuck on its way to a frozen owner must not hold those for its heir. */
    private record Key(TableName table, Object way) {}

    /** Any other call is just sent. Cancelling a describe's future does not affect the others. */
    CompletableFuture<? extends Reply> send(
            Call<?> call, Object way, Supplier<CompletableFuture<? extends Reply>> send) {
        return call instanceof Call.DescribeTable(TableName table)
                ? describes.get(new Key(table, way), send)
                : send.get();
    }
}
