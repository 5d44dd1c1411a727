package io.tidewater.core.format.record;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of a shard's log. An object without records only proves that its writer still owns the shard.
 *
 * @param epoch that of the claim under which it was written; a claim carries the epoch that it begins
 * @param writtenAtMillis the writer's wall time before it first sent the object
 * @param retentionMillis how long after that time the receipts last that its writer gives on its strength
 */
public record LogObject(
        String shard,
        long position,
        long epoch,
        long writtenAtMillis,
        @Nullable Long retentionMillis,
        List<LogRecord> records) {
    /** More than an object with a claim or a split takes. */
    public static final int FENCE_BYTES = 16 << 10;

    /** An object on which no receipt rests. */
    public LogObject(String shard, long position, long epoch, long writtenAtMillis, List<LogRecord> records) {
        this(shard, position, epoch, writtenAtMillis, null, records);
    }

    public byte[] encode() {
        return Envelope.LOG.write(this);
    }

    /** For a cluster at this level. */
    public byte[] encode(int level) {
        return Envelope.LOG.write(this, level);
    }

    public static LogObject decode(ShardId shard, long position, byte[] bytes) {
        String key = Keys.log(shard, position);
        LogObject object = Envelope.LOG.read(key, bytes, LogObject.class);
        if (!shard.name().equals(object.shard) || position != object.position) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "object " + key + " holds position " + object.position + " of shard " + object.shard);
        }
        return object;
    }

    public boolean holdsClaim() {
        return records.size() == 1 && records.getFirst() instanceof LogRecord.Claim;
    }
}
