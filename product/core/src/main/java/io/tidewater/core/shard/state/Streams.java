package io.tidewater.core.shard.state;

import io.tidewater.api.Limits;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedTablet;
import io.tidewater.core.format.snapshot.StreamEntry;
import io.tidewater.core.format.snapshot.StreamEntry.FirstRow;
import io.tidewater.core.format.snapshot.StreamEntry.LastBatch;
import io.tidewater.core.format.snapshot.StreamEntry.Place;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tablet's streams, and the checks that make each batch count once (rule R2). */
public final class Streams {
    /** Part of the format, since it decides which logged opens the quota refuses. */
    private static final int ENTRY_BYTES = 200;

    /** Cursors are counted in steps, so that one that gains a digit is hardly ever refused for it. */
    private static final int CURSOR_STEP = 256;

    /** A stopped stream has this writer, at an epoch that fences all others. */
    private static final String STOPPER = "accept-loss";

    private static final String STAND_IN = "lost-streams-";

    /** The writer of a restored stream that nobody has opened yet. No client can have an empty one. */
    private static final String NO_WRITER = "";

    private record Range(long offset, int rows) {}

    /** What a batch turned out to be. */
    sealed interface Verdict {}

    record Fresh() implements Verdict {}

    record Duplicate(boolean unverified) implements Verdict {}

    record Refused(Outcome.Refused failure) implements Verdict {}

    private final TreeMap<String, LiveStream> entries = new TreeMap<>();
    private final FormerWriters formerWriters;
    private long lastToken;
    private long entryBytes;

    // Most tablets have one writer. Its appends carry one string as they come and another as they are applied, and
    // neither need even be read.
    private @Nullable String lastName;
    private @Nullable String sameName;
    private @Nullable LiveStream last;

    public Streams(List<StreamEntry> saved, List<SavedTablet.FormerWriter> formerWriters, long lastToken) {
        saved.forEach(this::put);
        this.formerWriters = new FormerWriters(formerWriters);
        this.lastToken = lastToken;
    }

    /** About how much memory they take. */
    long sizeBytes() {
        return entryBytes + formerWriters.sizeBytes();
    }

    /** The part of {@link #sizeBytes} that a batch can change. */
    long entryBytes() {
        return entryBytes;
    }

    List<SavedTablet.FormerWriter> formerWriters() {
        return formerWriters.saved();
    }

    public List<StreamState> states() {
        return copies().map(Streams::stateOf).toList();
    }

    /** With their {@link WriterTokens} as clients hold them. */
    public List<StreamState> shownStates() {
        return copies().map(entry -> WriterTokens.shown(stateOf(entry), entry.writer()))
                .toList();
    }

    /** The counter that a client's token stands for. Any other is left as it is, for the log to judge. */
    public long counterOf(String stream, long token) {
        LiveStream entry = appendedTo(stream);
        return entry != null && entry.shownToken() == token ? entry.token() : token;
    }

    public Optional<StreamState> stateOf(String stream) {
        return Optional.ofNullable(copyOf(stream)).map(Streams::stateOf);
    }

    boolean has(String stream) {
        return appendedTo(stream) != null;
    }

    public List<StreamEntry> entries() {
        return copies().toList();
    }

    /** Fences every writer, and leaves out the next {@code skipped} tokens. See {@link Reconciler}. */
    public void replaceTokens(long skipped) {
        lastToken += skipped;
        entries().forEach(entry -> put(entry.heldBy(entry.writer(), ++lastToken, entry.epoch())));
    }

    /** For a tablet that lacks rows which these offsets count. */
    public void stopThoseWithRows() {
        entries().stream().filter(entry -> entry.nextOffset() > 0).forEach(this::stop);
    }

    /**
     * For a tablet that holds rows of streams whose opens may be lost too. A stream of no rows stands for all those, so
     * that an operator can let them in by deleting it.
     */
    public void stopAll(int tablet, int tablets) {
        String standIn = IntStream.iterate(1, n -> n + 1)
                .mapToObj(n -> STAND_IN + n)
                .filter(name -> HashSpace.tabletOf(name, tablets) == tablet)
                .findFirst()
                .orElseThrow();
        entries().forEach(this::stop);
        stop(Objects.requireNonNullElse(
                copyOf(standIn), new StreamEntry(standIn, STOPPER, 0, 0, 0, new Place(0, 0), null, null, null)));
    }

    private void stop(StreamEntry entry) {
        put(entry.heldBy(STOPPER, ++lastToken, Long.MAX_VALUE));
    }

    /** The rows that the offsets vouch for. A stopped stream's offset vouches for none. */
    public long acknowledgedRows() {
        return copies().filter(entry -> !isStopped(entry))
                .mapToLong(StreamEntry::nextOffset)
                .sum();
    }

    public boolean anyStopped() {
        return copies().anyMatch(Streams::isStopped);
    }

    /** Why a writer that resumed this stream from its offset might skip or double rows, if it might. */
    public Optional<String> whyStopped(TableName table, String stream) {
        StreamEntry entry = copyOf(stream);
        Optional<StreamEntry> stopped = entry != null ? Optional.of(entry).filter(Streams::isStopped) : standIn();
        return stopped.map(cause -> "stream \"" + stream + "\" of " + table + " was stopped by accept-loss, because "
                + (entry == null
                        ? "the table holds rows of streams that it no longer knows, and this may be one"
                        : "its offset, " + entry.nextOffset() + ", may not match the rows that the table holds")
                + ". Find out which rows are there, run `tidewater stream delete " + table + " " + cause.name()
                + "`, and send only the others");
    }

    /** See {@link #stopAll}. */
    Optional<StreamEntry> standIn() {
        return entries.subMap(STAND_IN, STAND_IN + Character.MAX_VALUE).values().stream()
                .map(LiveStream::entry)
                .filter(Streams::isStopped)
                .findFirst();
    }

    public long lastToken() {
        return lastToken;
    }

    /** The streams may not grow past {@code quota} bytes. */
    Outcome open(LogRecord.Open open, long atMillis, long quota) {
        StreamEntry old = copyOf(open.stream());
        if (old != null && old.writer().equals(open.writer())) {
            return new Outcome.Opened(stateOf(old));
        }
        if (open.once() && formerWriters.include(open.stream(), open.writer())) {
            return refuse(
                    ErrorCode.STREAM_FENCED,
                    open,
                    open.stream(),
                    "was opened by this writer, and has been opened again or deleted since");
        }
        if (old != null && open.epoch() < old.epoch()) {
            return refuse(
                    ErrorCode.STREAM_FENCED,
                    open,
                    open.stream(),
                    "was opened with writer epoch " + old.epoch() + ", so epoch " + open.epoch() + " may not have it");
        }
        if (old == null && entries.size() >= Limits.MAX_STREAMS_PER_TABLET) {
            return refuse(
                    ErrorCode.LIMIT_EXCEEDED,
                    open,
                    open.stream(),
                    "would pass the limit of " + Limits.MAX_STREAMS_PER_TABLET + " streams a tablet; delete some");
        }
        if (old == null && sizeBytes() >= quota) {
            return noRoom(open, open.stream());
        }
        if (old != null) {
            formerWriters.add(old.name(), old.writer(), atMillis, entries.size());
        }
        long nextOffset = old == null ? 0 : old.nextOffset();
        var entry = new StreamEntry(
                open.stream(),
                open.writer(),
                ++lastToken,
                open.epoch(),
                nextOffset,
                new Place(nextOffset, 0),
                old == null ? null : old.cursor(),
                old == null ? null : old.lastBatch(),
                old == null ? null : old.firstRow());
        put(entry).openedAt = nextOffset;
        return new Outcome.Opened(stateOf(entry));
    }

    /** An offset never goes back, so a late copy from an earlier try at the restore cannot undo a later one. */
    boolean mayAdopt(LogRecord.AdoptedStream stream) {
        StreamEntry old = copyOf(stream.name());
        return old == null
                || ((old.writer().equals(NO_WRITER) || (isStopped(old) && stream.epoch() == Long.MAX_VALUE))
                        && old.nextOffset() <= stream.nextOffset());
    }

    void adopt(LogRecord.AdoptedStream stream) {
        put(new StreamEntry(
                stream.name(),
                stream.epoch() == Long.MAX_VALUE ? STOPPER : NO_WRITER,
                ++lastToken,
                stream.epoch(),
                stream.nextOffset(),
                new Place(stream.nextOffset(), 0),
                stream.cursor(),
                null,
                null));
    }

    Outcome delete(LogRecord.Delete delete, long atMillis) {
        StreamEntry entry = copyOf(delete.stream());
        if (entry != null && entry.token() != delete.token()) {
            return refuse(
                    ErrorCode.STREAM_FENCED,
                    delete,
                    delete.stream(),
                    "has been opened again since, so it was not deleted");
        }
        if (entry != null) {
            entries.remove(entry.name());
            forgetLast();
            entryBytes -= sizeOf(entry);
            formerWriters.add(entry.name(), entry.writer(), atMillis, entries.size());
        }
        return Outcome.DONE;
    }

    /** If this batch lies at used offsets, the schema of the stored batch that it can best be compared with. */
    OptionalInt schemaOfFirstCopy(String stream, long offset, RecentBatches recent) {
        LiveStream live = appendedTo(stream);
        if (live == null || offset >= live.nextOffset()) {
            return OptionalInt.empty();
        }
        FirstRow first = rowAt(live, offset, recent);
        LastBatch last = live.entry().lastBatch();
        if (first != null) {
            return OptionalInt.of(first.schemaId());
        }
        return last == null ? OptionalInt.empty() : OptionalInt.of(last.schemaId());
    }

    private static @Nullable FirstRow rowAt(LiveStream stream, long offset, RecentBatches recent) {
        return offset == 0 ? stream.entry().firstRow() : recent.rowAt(stream, offset);
    }

    /** Notes a client's batch without rows, unless it has been stored and another with its offset and sequence has followed it. */
    public boolean admitsCursor(LogRecord.Append sent, RecentBatches recent) {
        LiveStream stream = appendedTo(sent.stream());
        if (stream == null || sent.cursor() == null || stream.token() != counterOf(sent.stream(), sent.token())) {
            return true;
        }
        var own = new LiveStream.Cursor(new Place(sent.offset(), sent.sequence()), sent.cursor());
        LiveStream.Cursor admitted = stream.lastAdmitted;
        var newest = admitted != null && admitted.place().equals(own.place())
                ? admitted
                : new LiveStream.Cursor(stream.savedAt(), stream.entry().cursor());
        if (newest.place().equals(own.place())
                && !newest.equals(own)
                && recent.include(stream, sent.withToken(stream.token()))) {
            return false;
        }
        stream.lastAdmitted = own;
        return true;
    }

    /** Why a writer that was shown this token can append nothing, if it cannot. */
    public Optional<Outcome.Refused> refusalFor(TabletRef tablet, String stream, long token) {
        LiveStream entry = appendedTo(stream);
        return entry == null || entry.token() != counterOf(stream, token)
                ? Optional.of(refuseWriter(tablet, stream, entry != null))
                : Optional.empty();
    }

    private static Outcome.Refused refuseWriter(TabletRef tablet, String stream, boolean exists) {
        return exists
                ? refuse(ErrorCode.STREAM_FENCED, tablet, stream, "has been opened by another writer")
                : refuse(ErrorCode.NO_SUCH_STREAM, tablet, stream, "was deleted or never opened");
    }

    /** Checks the token, then the offset, and moves the stream on if the batch is fresh. */
    Verdict append(LogRecord.Append append, long quota, FormerSchemas schemas, RecentBatches recent) {
        LiveStream entry = appendedTo(append.stream());
        if (entry == null || entry.token() != append.token()) {
            return new Refused(refuseWriter(append.tablet(), append.stream(), entry != null));
        }
        long end = append.offset() + append.rows();
        if (append.offset() > entry.nextOffset()) {
            return misplaced(ErrorCode.OFFSET_GAP, append, entry);
        }
        if (append.rows() > 0 && append.offset() < entry.nextOffset()) {
            return end <= entry.nextOffset()
                    ? repeated(append, entry, schemas, recent)
                    : misplaced(ErrorCode.OFFSET_OVERLAP, append, entry);
        }
        var place = new Place(end, append.rows() == 0 ? append.sequence() : 0);
        if (append.rows() == 0 && place.isBefore(entry.savedAt())) {
            return new Duplicate(!hasCursorOf(append, entry.entry()) && !recent.include(entry, append));
        }
        Optional<Outcome.Refused> outdated = schemas.refusalFor(append.schemaId());
        if (outdated.isPresent() && append.rows() > 0) {
            return new Refused(outdated.get());
        }
        String cursor = append.cursor();
        long growth = cursor == null ? 0 : cursorBytes(cursor.length()) - cursorBytes(entry.cursorLength());
        if (growth > 0 && sizeBytes() >= quota) {
            return new Refused(noRoom(append, append.stream()));
        }
        entryBytes += growth;
        entry.take(append, place);
        recent.add(entry, append);
        return new Fresh();
    }

    /**
     * Judges a batch that lies wholly below the next offset. A library numbers its own batches and repeats them unchanged, so its token and offset are proof
     * enough: it takes an unverified duplicate for stored, and any other sender is told {@code commit_forgotten}.
     */
    private static Verdict repeated(
            LogRecord.Append append, LiveStream stream, FormerSchemas schemas, RecentBatches recent) {
        StreamEntry entry = stream.entry();
        DuplicateVerdict verdict = recent.include(stream, append)
                ? DuplicateVerdict.SAME
                : likenessOf(append, entry, rowAt(stream, append.offset(), recent), schemas);
        if (verdict == DuplicateVerdict.UNKNOWN
                && (append.offset() < stream.openedAt || recent.ruleOut(stream, append))) {
            return new Refused(refuse(
                    ErrorCode.COMMIT_FORGOTTEN,
                    append,
                    entry.name(),
                    "already has rows from offset " + append.offset()
                            + ", and cannot tell whether they are these. Nothing more was stored. If you sent these rows there before, carry on. Send new rows at offset "
                            + entry.nextOffset()));
        }
        if (verdict != DuplicateVerdict.OTHER) {
            return new Duplicate(verdict == DuplicateVerdict.UNKNOWN);
        }
        return new Refused(refuse(
                ErrorCode.OFFSET_OVERLAP,
                append,
                entry.name(),
                "already has other rows where this batch would go, from offset " + append.offset()
                        + ", so it was not stored. Send new rows at offset " + entry.nextOffset()
                        + ", and each later batch at the next_offset of the reply before it"));
    }

    /** A repeat may be cut or joined differently, so only hashes that cover the very same offsets are compared. */
    private static DuplicateVerdict likenessOf(
            LogRecord.Append append, StreamEntry entry, @Nullable FirstRow first, FormerSchemas schemas) {
        SavedDigest digest = append.digest();
        Map<Range, Long> sent = digest == null ? Map.of() : hashesOf(digest, append.offset(), append.rows());
        var compared = new HashMap<Range, DuplicateVerdict>();
        ObjIntConsumer<Map<Range, Long>> compare = (stored, schemaId) -> stored.forEach((range, hash) -> {
            Long own = sent.get(range);
            if (own != null) {
                compared.put(range, schemas.compare(append.schemaId(), own, schemaId, hash));
            }
        });
        if (first != null) {
            compare.accept(Map.of(new Range(append.offset(), 1), first.hash()), first.schemaId());
        }
        LastBatch last = entry.lastBatch();
        if (last != null) {
            compare.accept(hashesOf(last.digest(), entry.nextOffset() - last.rows(), last.rows()), last.schemaId());
        }
        if (compared.containsValue(DuplicateVerdict.OTHER)) {
            return DuplicateVerdict.OTHER;
        }
        return hasCursorOf(append, entry)
                ? compared.getOrDefault(new Range(append.offset(), append.rows()), DuplicateVerdict.UNKNOWN)
                : DuplicateVerdict.UNKNOWN;
    }

    private static boolean hasCursorOf(LogRecord.Append append, StreamEntry entry) {
        return append.cursor() == null || Objects.equals(append.cursor(), entry.cursor());
    }

    private static Map<Range, Long> hashesOf(SavedDigest digest, long offset, int rows) {
        return rows == 1
                ? Map.of(new Range(offset, 1), digest.all())
                : Map.of(
                        new Range(offset, rows), digest.all(),
                        new Range(offset, 1), digest.firstRow(),
                        new Range(offset + rows - 1, 1), digest.lastRow());
    }

    @SuppressWarnings({"ReferenceEquality", "StringEquality"}) // An equal string only costs the look-up.
    private @Nullable LiveStream appendedTo(String stream) {
        if (stream != lastName && stream != sameName) {
            LiveStream found = entries.get(stream);
            sameName = found != null && found == last ? lastName : null;
            last = found;
            lastName = stream;
        }
        return last;
    }

    private void forgetLast() {
        lastName = null;
        sameName = null;
        last = null;
    }

    private @Nullable StreamEntry copyOf(String stream) {
        LiveStream live = entries.get(stream);
        return live == null ? null : live.entry();
    }

    private Stream<StreamEntry> copies() {
        return entries.values().stream().map(LiveStream::entry);
    }

    private LiveStream put(StreamEntry entry) {
        var live = new LiveStream(entry);
        LiveStream old = entries.put(entry.name(), live);
        live.serial = old == null ? 0 : old.serial;
        entryBytes += sizeOf(entry) - (old == null ? 0 : sizeOf(old.entry()));
        forgetLast();
        return live;
    }

    private static StreamState stateOf(StreamEntry entry) {
        return new StreamState(entry.name(), entry.token(), entry.nextOffset(), entry.cursor(), entry.epoch());
    }

    static boolean hasBeenOpened(StreamEntry entry) {
        return !entry.writer().equals(NO_WRITER) && !isStopped(entry);
    }

    private static boolean isStopped(StreamEntry entry) {
        return entry.epoch() == Long.MAX_VALUE && entry.writer().equals(STOPPER);
    }

    private static long sizeOf(StreamEntry entry) {
        String cursor = entry.cursor();
        return ENTRY_BYTES
                + entry.name().length()
                + entry.writer().length()
                + cursorBytes(cursor == null ? 0 : cursor.length());
    }

    /** A short cursor is part of what every stream is charged. */
    private static long cursorBytes(int length) {
        return (long) length / CURSOR_STEP * CURSOR_STEP;
    }

    private Outcome.Refused noRoom(LogRecord.OfTablet record, String stream) {
        return refuse(
                ErrorCode.LIMIT_EXCEEDED,
                record,
                stream,
                "needs more room than its node has: the tablet's " + entries.size() + " streams and their cursors take "
                        + sizeBytes() + " bytes. Delete the streams that are finished");
    }

    private static Refused misplaced(ErrorCode code, LogRecord.Append append, LiveStream entry) {
        return new Refused(refuse(
                code,
                append,
                append.stream(),
                "continues at offset " + entry.nextOffset() + ", but the batch has " + append.rows()
                        + " rows from offset " + append.offset()));
    }

    private static Outcome.Refused refuse(ErrorCode code, LogRecord.OfTablet record, String stream, String why) {
        return refuse(code, record.tablet(), stream, why);
    }

    private static Outcome.Refused refuse(ErrorCode code, TabletRef tablet, String stream, String why) {
        return new Outcome.Refused(code, "stream \"" + stream + "\" of " + tablet.table() + " " + why);
    }
}
