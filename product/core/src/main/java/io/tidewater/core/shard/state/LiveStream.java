package io.tidewater.core.shard.state;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.snapshot.StreamEntry;
import io.tidewater.core.format.snapshot.StreamEntry.FirstRow;
import io.tidewater.core.format.snapshot.StreamEntry.LastBatch;
import io.tidewater.core.format.snapshot.StreamEntry.Place;
import org.jspecify.annotations.Nullable;

/** A {@link StreamEntry} that changes in place, so that an append touches this object and no other. */
final class LiveStream {
    private final String name;
    private final String writer;
    private final long token;
    private final long shownToken;
    private final long epoch;
    private long nextOffset;
    private long savedOffset;
    private long savedSequence;
    private @Nullable String cursor;
    private int cursorLength;
    private @Nullable FirstRow firstRow;
    // The last batch that had rows, if it is known. As an object, it would live just long enough to be copied.
    private int lastRows;
    private int lastSchemaId;
    private long hashOfAll;
    private long hashOfFirstRow;
    private long hashOfLastRow;

    /** Kept by {@link RecentBatches}, which tells streams apart by it. */
    long serial;

    /** Its present writer has stored no row below this offset. A snapshot does not keep it. */
    long openedAt;

    /** Of the batches without rows, which may still be on its way to the log. */
    @Nullable
    Cursor lastAdmitted;

    record Cursor(Place place, @Nullable String text) {}

    LiveStream(StreamEntry saved) {
        name = saved.name();
        writer = saved.writer();
        token = saved.token();
        shownToken = WriterTokens.shown(token, writer);
        epoch = saved.epoch();
        nextOffset = saved.nextOffset();
        saveCursor(saved.cursor(), saved.savedAt());
        firstRow = saved.firstRow();
        LastBatch last = saved.lastBatch();
        if (last != null) {
            saveBatch(last.rows(), last.schemaId(), last.digest());
        }
    }

    /** A copy, which other threads may read. */
    StreamEntry entry() {
        LastBatch lastBatch = lastRows == 0
                ? null
                : new LastBatch(lastRows, lastSchemaId, new SavedDigest(hashOfAll, hashOfFirstRow, hashOfLastRow));
        return new StreamEntry(name, writer, token, epoch, nextOffset, savedAt(), cursor, lastBatch, firstRow);
    }

    long token() {
        return token;
    }

    /** See {@link WriterTokens}. */
    long shownToken() {
        return shownToken;
    }

    long nextOffset() {
        return nextOffset;
    }

    Place savedAt() {
        return new Place(savedOffset, savedSequence);
    }

    int cursorLength() {
        return cursorLength;
    }

    /** Moves on by a fresh batch, which ends at this place. */
    void take(LogRecord.Append append, Place place) {
        nextOffset = Math.max(place.offset(), nextOffset);
        if (append.cursor() != null) {
            saveCursor(append.cursor(), place);
        }
        if (append.rows() != 0) {
            saveBatch(append.rows(), append.schemaId(), append.digest());
            if (append.offset() == 0 && append.digest() != null) {
                firstRow = new FirstRow(append.schemaId(), hashOfFirstRow);
            }
        }
    }

    private void saveBatch(int rows, int schemaId, @Nullable SavedDigest digest) {
        lastRows = digest == null ? 0 : rows;
        if (digest != null) {
            lastSchemaId = schemaId;
            hashOfAll = digest.all();
            hashOfFirstRow = digest.firstRow();
            hashOfLastRow = digest.lastRow();
        }
    }

    private void saveCursor(@Nullable String saved, Place place) {
        cursor = saved;
        cursorLength = saved == null ? 0 : saved.length();
        savedOffset = place.offset();
        savedSequence = place.sequence();
    }
}
