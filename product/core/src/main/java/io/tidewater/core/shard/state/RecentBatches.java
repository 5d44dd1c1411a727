package io.tidewater.core.shard.state;

import io.tidewater.api.rows.BatchDigest;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.snapshot.StreamEntry.FirstRow;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints of the last batches that a shard's streams took, which tell their repeats from other rows at their offsets.
 * They decide only replies, and so need not be stored: a new owner has those of the records that it replays.
 */
public final class RecentBatches {
    private static final int MOST = 8192;

    private long[] wholes = new long[16];
    private long[] starts = new long[16];
    private long[] firstRows = new long[16];
    private int[] schemaIds = new int[16];
    private long added;

    void add(LiveStream stream, LogRecord.Append batch) {
        if (added == wholes.length && added < MOST) {
            wholes = Arrays.copyOf(wholes, 2 * wholes.length);
            starts = Arrays.copyOf(starts, wholes.length);
            firstRows = Arrays.copyOf(firstRows, wholes.length);
            schemaIds = Arrays.copyOf(schemaIds, wholes.length);
        }
        if (stream.serial == 0) {
            stream.serial = added + 1;
        }
        int at = (int) (added++ % MOST);
        SavedDigest digest = batch.rows() == 0 ? null : batch.digest();
        wholes[at] = fingerprint(stream, batch);
        starts[at] = digest == null ? 0 : startOf(stream, batch.offset());
        firstRows[at] = digest == null ? 0 : batch.rows() == 1 ? digest.all() : digest.firstRow();
        schemaIds[at] = batch.schemaId();
    }

    boolean include(LiveStream stream, LogRecord.Append batch) {
        return newestIn(wholes, fingerprint(stream, batch)) >= 0;
    }

    /** The row at this offset, if a recent batch began with it. */
    @Nullable
    FirstRow rowAt(LiveStream stream, long offset) {
        int at = stream.serial == 0 ? -1 : newestIn(starts, startOf(stream, offset));
        return at < 0 ? null : new FirstRow(schemaIds[at], firstRows[at]);
    }

    private int newestIn(long[] ring, long wanted) {
        for (long at = added - 1; at >= Math.max(0, added - MOST); at--) {
            if (ring[(int) (at % MOST)] == wanted) {
                return (int) (at % MOST);
            }
        }
        return -1;
    }

    private static long startOf(LiveStream stream, long offset) {
        return BatchDigest.chain(stream.serial, offset);
    }

    private static long fingerprint(LiveStream stream, LogRecord.Append batch) {
        SavedDigest digest = batch.digest();
        long rows = digest == null ? BatchDigest.chain(batch.token(), batch.sequence()) : digest.all();
        long place = BatchDigest.chain(startOf(stream, batch.offset()), batch.rows());
        String cursor = batch.cursor();
        // Only the cursor tells batches without rows apart, and hash codes of like texts often agree.
        long saved = cursor == null || digest != null
                ? Objects.hashCode(cursor)
                : cursor.chars().asLongStream().reduce(0, BatchDigest::chain);
        return BatchDigest.chain(BatchDigest.chain(place, rows), saved);
    }
}
