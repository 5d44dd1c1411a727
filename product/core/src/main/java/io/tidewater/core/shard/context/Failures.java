package io.tidewater.core.shard.context;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.state.Tablet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator why a shard's background work fails. Runs on the loop. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private final ShardId shard;
    private final ShardLog log;
    private final Map<Tablet, String> causes = new HashMap<>();

    Failures(ShardId shard, ShardLog log) {
        this.shard = shard;
        this.log = log;
    }

    /** Logs a failure of work that will be tried again, and gives its cause in words. */
    public String report(String work, Throwable failure) {
        TidewaterException cause = TidewaterException.from(failure);
        if (log.isOpen() && cause.code() != ErrorCode.NO_SUCH_TABLE && !(cause instanceof LogMoved)) {
            LOG.warn(
                    "shard {}: {} failed: {}",
                    shard,
                    work,
                    cause.getMessage(),
                    cause.code() == ErrorCode.INTERNAL ? cause : null);
        }
        return String.valueOf(cause.getMessage());
    }

    /** Like {@link #report(String, Throwable)}, and the cause is kept until {@link #recovered}, in case the tablet stalls. */
    public void report(String work, Tablet tablet, Throwable failure) {
        causes.put(tablet, report(work, failure));
    }

    public void recovered(Tablet tablet) {
        causes.remove(tablet);
    }

    public Optional<String> causeOf(Tablet tablet) {
        return Optional.ofNullable(causes.get(tablet));
    }
}
