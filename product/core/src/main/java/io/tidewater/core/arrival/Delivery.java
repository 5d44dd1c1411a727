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
 * @param checked ends, on any thread, with the append's record, or with nothing if only the tablet's owner can check its rows
 */
public record Delivery(
        Call.Append call,
        long position,
        @Nullable KnownTablet tablet,
        CompletableFuture<Optional<LogRecord.Append>> checked,
        Sender sender)
        implements Arrival {}
