package io.tidewater.core.shard.state;

import io.tidewater.api.rows.BatchDigest;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import java.util.Arrays;
import java.util.Objects;

/**
 * Fingerprints of the last batches that a shard's streams took, so that a writer with several in flight has its repeats confirmed.
 * They decide only replies, and so need not be stored: a new owner has those of the records that it replays.
 */
final class RecentBatches {
    private static final int MOST = 8192;

    private long[] ring = new long[16];
    private long added;

    void add(LiveStream stream, LogRecord.Append batch) {
        if (added == ring.length && added < MOST) {
            ring = Arrays.copyOf(ring, 2 * ring.length);
        }
        if (stream.serial == 0) {
            stream.serial = added + 1;
        }
        ring[(int) (added++ % MOST)] = fingerprint(stream, batch);
    }

    boolean include(LiveStream stream, LogRecord.Append batch) {
        long wanted = fingerprint(stream, batch);
        for (long at = added - 1; at >= Math.max(0, added - MOST); at--) {
            if (ring[(int) (at % MOST)] == wanted) {
                return true;
            }
        }
        return false;
    }

    private static long fingerprint(LiveStream stream, LogRecord.Append batch) {
        SavedDigest digest = batch.digest();
        long rows = digest == null ? BatchDigest.chain(batch.token(), batch.sequence()) : digest.all();
        long place = BatchDigest.chain(BatchDigest.chain(stream.serial, batch.offset()), batch.rows());
        return BatchDigest.chain(BatchDigest.chain(place, rows), Objects.hashCode(batch.cursor()));
    }
}
