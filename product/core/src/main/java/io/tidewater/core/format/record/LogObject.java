package io.tidewater.core.format.record;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.Segment;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One position of a shard's log. An object without records only proves that its writer still owns the shard. One with a claim
 * and a next segment is a <i>link</i>.
 *
 * @param segment absent in {@link Segment#FIRST}
 * @param counted if it was sent before the position below it had counted, the last that had
 * @param epoch that of the claim under which it was written; a link carries that of the segment which it begins
 * @param writtenAtMillis the writer's wall time before it first sent the object
 * @param retentionMillis how long after that time the receipts last that its writer gives on its strength
 * @param next absent from the claims of formats 1 and 2, after which the same segment goes on
 */
public record LogObject(
        String shard,
        long position,
        @Nullable Segment segment,
        @Nullable Long counted,
        long epoch,
        long writtenAtMillis,
        @Nullable Long retentionMillis,
        List<LogRecord> records,
        @Nullable Segment next) {
    /** More than an object with a claim or a split takes. */
    public static final int FENCE_BYTES = 16 << 10;

    /** An object's bytes, and the object as {@link #decode} would give it from them. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Encoded(LogObject object, byte[] bytes) {}

    /** An object of the first segment, on which no receipt rests. */
    public LogObject(String shard, long position, long epoch, long writtenAtMillis, List<LogRecord> records) {
        this(shard, Segment.FIRST.at(position), epoch, writtenAtMillis, records);
    }

    /** The same in any segment. */
    public LogObject(String shard, LogPlace place, long epoch, long writtenAtMillis, List<LogRecord> records) {
        this(shard, place, place.position() - 1, epoch, writtenAtMillis, null, records);
    }

    /** From a writer that has counted the log through {@code counted}. */
    public LogObject(
            String shard,
            LogPlace place,
            long counted,
            long epoch,
            long writtenAtMillis,
            @Nullable Long retentionMillis,
            List<LogRecord> records) {
        this(
                shard,
                place.position(),
                place.segment().equals(Segment.FIRST) ? null : place.segment(),
                counted == place.position() - 1 ? null : Long.valueOf(counted),
                epoch,
                writtenAtMillis,
                retentionMillis,
                records,
                null);
    }

    /** This claim as a link to a new segment in that bucket. The id is a hash of the link, so no other link has it. */
    public LogObject linkingTo(@Nullable Integer bucket) {
        var claim = (LogRecord.Claim) records.getFirst();
        String unique =
                key() + " " + counted + " " + epoch + " " + writtenAtMillis + " " + claim.address() + " " + claim.run();
        UUID hash = UUID.nameUUIDFromBytes(unique.getBytes(StandardCharsets.UTF_8));
        String id = HexFormat.of().toHexDigits(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits());
        return new LogObject(
                shard,
                position,
                segment,
                counted,
                epoch,
                writtenAtMillis,
                retentionMillis,
                records,
                new Segment(bucket, id));
    }

    public LogPlace place() {
        return Objects.requireNonNullElse(segment, Segment.FIRST).at(position);
    }

    /** Where the log goes on, if this object is part of it. */
    public LogPlace placeAfter() {
        return next == null ? place().next() : next.at(position + 1);
    }

    public String key() {
        return place().keyIn(shard);
    }

    public long countedWhenSent() {
        return counted == null ? position - 1 : counted;
    }

    /** How far the log must have come for this to be stored. One that was sent early may lie beyond a hole or a link. */
    public long vouchesFor() {
        return counted == null ? position : counted;
    }

    public byte[] encode() {
        return Envelope.LOG.write(this);
    }

    /** For a cluster at this level. */
    public byte[] encode(int level) {
        return Envelope.LOG.write(this, level);
    }

    /**
     * Encodes the object as {@link FlatRecords} describes, if it has any stream's batch. The cluster must have reached
     * {@link Envelope#FLAT_LOG_LEVEL}.
     */
    public Encoded encodeFlat(int level) {
        return encodeFlat(level, false);
    }

    /** The same, but for a full link it spends time on compressing the rows. */
    public Encoded encodeFlat(int level, boolean linkIsFull) {
        var flat = new FlatWriter(records);
        if (!flat.hasEntries()) {
            return new Encoded(this, encode(level));
        }
        Envelope.WithBody<byte[]> stored = Envelope.FLAT_LOG.writeWithBody(
                with(flat.others()), level, linkIsFull, flat.sizeBytes(), flat::writeTo);
        return new Encoded(with(new FlatRecords(key(), stored.body(), flat.others())), stored.value());
    }

    private static LogObject decodeFlat(String key, byte[] bytes) {
        Envelope.WithBody<LogObject> head = Envelope.FLAT_LOG.readWithBody(key, bytes, LogObject.class);
        try {
            return head.value().with(new FlatRecords(key, head.body(), head.value().records));
        } catch (RuntimeException e) {
            throw Envelope.unreadable(key, e);
        }
    }

    /** The same position with these records. */
    public LogObject with(List<LogRecord> other) {
        return new LogObject(shard, position, segment, counted, epoch, writtenAtMillis, retentionMillis, other, next);
    }

    public static LogObject decode(String key, byte[] bytes) {
        LogObject object = Envelope.FLAT_LOG.isKindOf(bytes)
                ? decodeFlat(key, bytes)
                : Envelope.LOG.read(key, bytes, LogObject.class);
        if (!object.key().equals(key)) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "object " + key + " holds position " + object.position + " of shard " + object.shard
                            + ", which belongs at " + object.key());
        }
        return object;
    }

    public boolean holdsClaim() {
        return records.size() == 1
                && !(records instanceof FlatRecords)
                && records.getFirst() instanceof LogRecord.Claim;
    }
}
