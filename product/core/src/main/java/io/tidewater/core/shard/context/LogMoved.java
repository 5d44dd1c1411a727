package io.tidewater.core.shard.context;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.ShardId;

/** Work was given up because the log left its bucket. Nothing is wrong, and it can be done again at once. */
final class LogMoved extends TidewaterException {
    private static final long serialVersionUID = 1;

    LogMoved(ShardId shard) {
        super(ErrorCode.UNAVAILABLE, "the log of shard " + shard + " has moved to another bucket");
    }
}
