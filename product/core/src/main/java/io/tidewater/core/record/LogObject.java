package io.tidewater.core.record;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.layout.Envelope;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import java.util.List;

/**
 * One position of a shard's log. An object without records only proves that its writer still owns the shard.
 *
 * @param epoch that of the claim under which it was written; a claim carries the epoch that it begins
 * @param writtenAtMillis the writer's wall time before it first sent the object
 */
public record LogObject(String shard, long position, long epoch, long writtenAtMillis, List<LogRecord> records) {
    public byte[] encode() {
        return Envelope.LOG.write(this);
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
