package io.tidewater.core.format.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.format.Checksums;
import io.tidewater.core.format.Envelope;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The records of a <i>flat</i> log object, read in place. Nearly all records are streams' batches, so from level 5 those are stored as
 * fixed-size <i>entries</i> beside their rows, and only the <i>other</i> records as CBOR. An entry names its stream by a number, which is
 * the place of a {@link StreamLabel} in the same object. docs/format.md has the layout.
 *
 * <p>As a list, this is exactly the records that were written, and each batch is copied when it is read. Whoever applies every object
 * uses the methods for entries instead, which copy no rows and parse no names. It is immutable.
 */
public final class FlatRecords extends AbstractList<LogRecord> implements RandomAccess {
    /** The counts of entries and of labels, and the size of the cursors and batches, which follow. */
    static final int COUNTS_BYTES = 3 * Integer.BYTES;

    // Where the fields of an entry lie.
    static final int STREAM = 0;
    static final int ROWS = 4;
    static final int TOKEN = 8;
    static final int OFFSET = 16;
    static final int SEQUENCE = 24;
    static final int DIGEST = 32;
    static final int SCHEMA_ID = 56;
    static final int CURSOR_LENGTH = 60;
    static final int BATCH_LENGTH = 64;
    static final int ENTRY_BYTES = 68;

    static final int NO_CURSOR = -1;

    private static final byte[] NO_BYTES = {};

    private final String key;
    private final ByteBuffer body;
    private final byte[] array;
    private final int base;
    private final List<LogRecord> others;
    private final int entriesAt;

    /** Where each entry's batch begins. Its cursor lies just before. */
    private final int[] batchStarts;

    /** Where each label begins, and at last where the labels end. */
    private final int[] labelStarts;

    /** The index in this list of each other record. */
    private final int[] places;

    /** Throws unless every length and number in the body lies within its bounds. */
    FlatRecords(String key, ByteBuffer stored, List<LogRecord> others) {
        this.key = key;
        this.body = stored.slice().order(ByteOrder.LITTLE_ENDIAN);
        this.array = body.array();
        this.base = body.arrayOffset();
        this.others = others;
        int entries = body.getInt(0);
        int labels = body.getInt(Integer.BYTES);
        this.entriesAt = endOf(COUNTS_BYTES, body.getInt(2 * Integer.BYTES), 1);
        int placesAt = endOf(entriesAt, entries, ENTRY_BYTES);
        int lengthsAt = endOf(placesAt, others.size(), Integer.BYTES);
        this.labelStarts = findLabels(lengthsAt, labels);
        this.batchStarts = findBatches(entries, labels);
        this.places = new int[others.size()];
        for (int i = 0; i < places.length; i++) {
            places[i] = body.getInt(placesAt + i * Integer.BYTES);
            require(places[i] > (i == 0 ? -1 : places[i - 1]) && places[i] < size(), "its records are out of order");
        }
    }

    private int[] findLabels(int lengthsAt, int labels) {
        int first = endOf(lengthsAt, labels, Integer.BYTES);
        int[] starts = new int[labels + 1];
        starts[0] = first;
        for (int i = 0; i < labels; i++) {
            starts[i + 1] = endOf(starts[i], body.getInt(lengthsAt + i * Integer.BYTES), 1);
        }
        require(starts[labels] == body.limit(), "it has bytes after its labels");
        return starts;
    }

    private int[] findBatches(int entries, int labels) {
        int[] starts = new int[entries];
        int end = COUNTS_BYTES;
        for (int entry = 0; entry < entries; entry++) {
            Objects.checkIndex(streamOf(entry), labels);
            int cursorBytes = intOf(entry, CURSOR_LENGTH);
            starts[entry] = cursorBytes == NO_CURSOR ? end : endOf(end, cursorBytes, 1);
            end = endOf(starts[entry], intOf(entry, BATCH_LENGTH), 1);
        }
        require(end == entriesAt, "its batches do not end where its entries begin");
        return starts;
    }

    private int endOf(int start, int count, int bytesEach) {
        long end = start + (long) count * bytesEach;
        require(count >= 0 && end <= body.limit(), "a length passes its end");
        return (int) end;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    /** The records that are no streams' batches, in order. */
    public List<LogRecord> others() {
        return others;
    }

    /** How many entries come before that one of the {@link #others}. All of them come before the one after the last. */
    public int entriesBefore(int other) {
        return other == places.length ? batchStarts.length : places[other] - other;
    }

    /** The number of the entry's stream, which holds only within this object. */
    public int streamOf(int entry) {
        return intOf(entry, STREAM);
    }

    /** The entry's record with an empty batch, given what its stream's label says. */
    public LogRecord.Append headOf(int entry, TabletRef tablet, String stream) {
        return appendOf(entry, tablet, stream, NO_BYTES);
    }

    /** The entry's rows, which share the whole object's array. */
    public ByteBuffer batchOf(int entry) {
        return ByteBuffer.wrap(array, base + batchStarts[entry], intOf(entry, BATCH_LENGTH));
    }

    public int labels() {
        return labelStarts.length - 1;
    }

    public StreamLabel label(int stream) {
        try {
            return StreamLabel.read(
                    body.slice(labelStarts[stream], labelBytes(stream)).order(body.order()));
        } catch (RuntimeException e) {
            throw Envelope.unreadable(key, e);
        }
    }

    public int hashOfLabel(int stream) {
        return Checksums.crc32c(array, base + labelStarts[stream], labelBytes(stream));
    }

    public byte[] copyOfLabel(int stream) {
        return Arrays.copyOfRange(array, base + labelStarts[stream], base + labelStarts[stream + 1]);
    }

    public boolean hasLabel(int stream, byte[] label) {
        return Arrays.equals(array, base + labelStarts[stream], base + labelStarts[stream + 1], label, 0, label.length);
    }

    private int labelBytes(int stream) {
        return labelStarts[stream + 1] - labelStarts[stream];
    }

    @Override
    public LogRecord get(int index) {
        int other = Arrays.binarySearch(places, Objects.checkIndex(index, size()));
        if (other >= 0) {
            return others.get(other);
        }
        int othersBefore = -other - 1;
        int entry = index - othersBefore;
        StreamLabel label = label(streamOf(entry));
        ByteBuffer batch = batchOf(entry);
        return appendOf(
                entry, label.tablet(), label.stream(), Arrays.copyOfRange(array, batch.position(), batch.limit()));
    }

    @Override
    public int size() {
        return batchStarts.length + others.size();
    }

    private LogRecord.Append appendOf(int entry, TabletRef tablet, String stream, byte[] batch) {
        int rows = intOf(entry, ROWS);
        int cursorBytes = intOf(entry, CURSOR_LENGTH);
        return new LogRecord.Append(
                tablet,
                stream,
                longOf(entry, TOKEN),
                longOf(entry, OFFSET),
                longOf(entry, SEQUENCE),
                intOf(entry, SCHEMA_ID),
                cursorBytes == NO_CURSOR
                        ? null
                        : new String(array, base + batchStarts[entry] - cursorBytes, cursorBytes, UTF_8),
                rows,
                batch,
                rows == 0
                        ? null
                        : new SavedDigest(
                                longOf(entry, DIGEST),
                                longOf(entry, DIGEST + Long.BYTES),
                                longOf(entry, DIGEST + 2 * Long.BYTES)));
    }

    private int intOf(int entry, int field) {
        return body.getInt(entriesAt + entry * ENTRY_BYTES + field);
    }

    private long longOf(int entry, int field) {
        return body.getLong(entriesAt + entry * ENTRY_BYTES + field);
    }
}
