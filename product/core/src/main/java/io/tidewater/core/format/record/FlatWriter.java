package io.tidewater.core.format.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lays out the body that {@link FlatRecords} reads. It measures the records first, so that their rows are copied only once. */
final class FlatWriter {
    private static final int USUAL_LABEL_BYTES = 96;

    private final List<LogRecord> others = new ArrayList<>();
    private final LogRecord.Append[] batches;
    private final byte[] @Nullable [] cursors;
    private final int[] streams;
    private final byte[][] rows;
    private final ByteBuffer table;
    private final int[] places;
    private final int[] labelLengths;

    /**
     * By a hash of a stream's name, one more than the last entry that had the hash. A stream that another has pushed out gets a second
     * label, which costs a few bytes. So no choice of names makes the search slow.
     */
    private final int[] seen;

    private ByteBuffer labels;
    private int labelCount;
    private int entries;
    private int dataBytes;

    FlatWriter(List<LogRecord> records) {
        int most = records.size();
        batches = new LogRecord.Append[most];
        cursors = new byte[most][];
        streams = new int[most];
        rows = new byte[most][];
        table = allocate(FlatRecords.ENTRY_BYTES * most);
        places = new int[most];
        labelLengths = new int[most];
        seen = new int[8 * Integer.highestOneBit(most + 1)];
        labels = allocate(USUAL_LABEL_BYTES * most);
        for (LogRecord record : records) {
            if (record instanceof LogRecord.Append batch && fitsAnEntry(batch)) {
                add(batch);
            } else {
                places[others.size()] = others.size() + entries;
                others.add(record);
            }
        }
    }

    /** An entry has no room for what makes a commit or a post, and has a digest exactly if it has rows. */
    private static boolean fitsAnEntry(LogRecord.Append append) {
        return !append.commit() && !append.posted() && (append.digest() == null) == (append.rows() == 0);
    }

    private void add(LogRecord.Append batch) {
        byte[] cursor = batch.cursor() == null ? null : batch.cursor().getBytes(UTF_8);
        batches[entries] = batch;
        cursors[entries] = cursor;
        streams[entries] = numberOf(batch);
        rows[entries] = batch.batch();
        writeEntry(batch, cursor);
        dataBytes = Math.addExact(dataBytes, batch.batch().length + (cursor == null ? 0 : cursor.length));
        entries++;
    }

    private int numberOf(LogRecord.Append batch) {
        int hash =
                31 * batch.stream().hashCode() + Objects.hashCode(batch.tablet().tableId());
        int slot = (hash ^ hash >>> Short.SIZE) & (seen.length - 1);
        int earlier = seen[slot] - 1;
        seen[slot] = entries + 1;
        if (earlier >= 0
                && batches[earlier].stream().equals(batch.stream())
                && batches[earlier].tablet().equals(batch.tablet())) {
            return streams[earlier];
        }
        var label = new StreamLabel(batch.tablet(), batch.stream());
        if (labels.remaining() < label.mostBytes()) {
            labels = allocate(2 * labels.capacity() + label.mostBytes()).put(labels.flip());
        }
        int start = labels.position();
        label.write(labels);
        labelLengths[labelCount] = labels.position() - start;
        return labelCount++;
    }

    private static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    boolean hasEntries() {
        return entries > 0;
    }

    List<LogRecord> others() {
        return others;
    }

    int sizeBytes() {
        return FlatRecords.COUNTS_BYTES
                + dataBytes
                + entries * FlatRecords.ENTRY_BYTES
                + (others.size() + labelCount) * Integer.BYTES
                + labels.position();
    }

    /** Fills a body of {@link #sizeBytes} zeros. */
    void writeTo(ByteBuffer body) {
        ByteBuffer out = body.slice().order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(entries).putInt(labelCount).putInt(dataBytes);
        for (int entry = 0; entry < entries; entry++) {
            if (cursors[entry] != null) {
                out.put(cursors[entry]);
            }
            out.put(rows[entry]);
        }
        out.put(table.slice(0, entries * FlatRecords.ENTRY_BYTES));
        for (int other = 0; other < others.size(); other++) {
            out.putInt(places[other]);
        }
        for (int label = 0; label < labelCount; label++) {
            out.putInt(labelLengths[label]);
        }
        out.put(labels.slice(0, labels.position()));
    }

    /** Into a table of its own, so that each record is fetched from memory only once. */
    private void writeEntry(LogRecord.Append batch, byte @Nullable [] cursor) {
        int at = entries * FlatRecords.ENTRY_BYTES;
        table.putInt(at + FlatRecords.STREAM, streams[entries])
                .putInt(at + FlatRecords.ROWS, batch.rows())
                .putLong(at + FlatRecords.TOKEN, batch.token())
                .putLong(at + FlatRecords.OFFSET, batch.offset())
                .putLong(at + FlatRecords.SEQUENCE, batch.sequence())
                .putInt(at + FlatRecords.SCHEMA_ID, batch.schemaId())
                .putInt(at + FlatRecords.CURSOR_LENGTH, cursor == null ? FlatRecords.NO_CURSOR : cursor.length)
                .putInt(at + FlatRecords.BATCH_LENGTH, batch.batch().length);
        SavedDigest digest = batch.digest();
        if (digest != null) {
            table.putLong(at + FlatRecords.DIGEST, digest.all())
                    .putLong(at + FlatRecords.DIGEST + Long.BYTES, digest.firstRow())
                    .putLong(at + FlatRecords.DIGEST + 2 * Long.BYTES, digest.lastRow());
        }
    }
}
