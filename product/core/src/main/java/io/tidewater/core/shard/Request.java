package io.tidewater.core.shard;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A routed call on its way to a shard.
 *
 * @param checked an append's record, if its rows have been checked already
 * @param reply cancelled if the caller goes away
 */
public record Request(Call.Routed<?> call, LogRecord.@Nullable Append checked, CompletableFuture<Reply> reply) {}
