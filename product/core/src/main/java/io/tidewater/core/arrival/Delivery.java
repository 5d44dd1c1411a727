package io.tidewater.core.arrival;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.KnownTablet;
import io.tidewater.core.runtime.Sender;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An append on its way to a shard.
 *
 * @param tablet present if the node served it when the append came
 * @param checked the append's record, if its rows were checked as it came
 * @param checking for many rows: ends, on any thread, with that record, or with nothing if only the tablet's owner can check them
 */
public record Delivery(
        Call.Append call,
        long position,
        @Nullable KnownTablet tablet,
        LogRecord.@Nullable Append checked,
        @Nullable CompletableFuture<Optional<LogRecord.Append>> checking,
        Sender sender)
        implements Arrival {}
