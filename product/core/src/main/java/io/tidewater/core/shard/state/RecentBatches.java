package io.tidewater.core.shard.state;

import io.tidewater.api.rows.BatchDigest;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.snapshot.StreamEntry.FirstRow;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints of the last batches that a shard's streams took, which tell their repeats from other rows at their offsets.
 * They decide only replies, and so need not be stored: a new owner has those of the records that it replays.
 */
public final class RecentBatches {
    private static final int MOST = 8192;

    private long[] wholes = new long[16];
    private long[] serials = new long[16];
    private long[] offsets = new long[16];
    private int[] rowCounts = new int[16];
    private long[] firstRows = new long[16];
    private int[] schemaIds = new int[16];
    private long added;

    void add(LiveStream stream, LogRecord.Append batch) {
        if (added == wholes.length && added < MOST) {
            wholes = Arrays.copyOf(wholes, 2 * wholes.length);
            serials = Arrays.copyOf(serials, wholes.length);
            offsets = Arrays.copyOf(offsets, wholes.length);
            rowCounts = Arrays.copyOf(rowCounts, wholes.length);
            firstRows = Arrays.copyOf(firstRows, wholes.length);
            schemaIds = Arrays.copyOf(schemaIds, wholes.length);
        }
        if (stream.serial == 0) {
            stream.serial = added + 1;
        }
        int at = (int) (added++ % MOST);
        SavedDigest digest = batch.rows() == 0 ? null : batch.digest();
        wholes[at] = fingerprint(stream, batch);
        serials[at] = stream.serial;
        offsets[at] = batch.offset();
        rowCounts[at] = digest == null ? 0 : batch.rows();
        firstRows[at] = digest == null ? 0 : batch.rows() == 1 ? digest.all() : digest.firstRow();
        schemaIds[at] = batch.schemaId();
    }

    boolean include(LiveStream stream, LogRecord.Append batch) {
        long wanted = fingerprint(stream, batch);
        // After a stall most appends are repeats, so this search is a plain loop.
        for (int at = (int) Math.min(added, MOST) - 1; at >= 0; at--) {
            if (wholes[at] == wanted) {
                return true;
            }
        }
        return false;
    }

    /** The row at this offset, if a recent batch began with it. */
    @Nullable
    FirstRow rowAt(LiveStream stream, long offset) {
        int at = holderOf(stream, offset);
        return at < 0 || offsets[at] != offset ? null : new FirstRow(schemaIds[at], firstRows[at]);
    }

    /** For a batch that these do not {@link #include}: whether it cannot be an unchanged copy of the one that is in its place. */
    boolean ruleOut(LiveStream stream, LogRecord.Append batch) {
        int at = holderOf(stream, batch.offset());
        return at >= 0
                && (offsets[at] != batch.offset()
                        || rowCounts[at] != batch.rows()
                        || schemaIds[at] == batch.schemaId());
    }

    private int holderOf(LiveStream stream, long offset) {
        return newest(
                at -> serials[at] == stream.serial && offsets[at] <= offset && offset < offsets[at] + rowCounts[at]);
    }

    private int newest(IntPredicate wanted) {
        for (long at = added - 1; at >= Math.max(0, added - MOST); at--) {
            if (wanted.test((int) (at % MOST))) {
                return (int) (at % MOST);
            }
        }
        return -1;
    }

    private static long fingerprint(LiveStream stream, LogRecord.Append batch) {
        SavedDigest digest = batch.digest();
        long rows = digest == null ? BatchDigest.chain(batch.token(), batch.sequence()) : digest.all();
        long place = BatchDigest.chain(BatchDigest.chain(stream.serial, batch.offset()), batch.rows());
        String cursor = batch.cursor();
        // Only the cursor tells batches without rows apart, and hash codes of like texts often agree.
        long saved = cursor == null || digest != null
                ? Objects.hashCode(cursor)
                : cursor.chars().asLongStream().reduce(0, BatchDigest::chain);
        return BatchDigest.chain(BatchDigest.chain(place, rows), saved);
    }
}
