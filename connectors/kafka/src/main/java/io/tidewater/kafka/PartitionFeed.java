package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.kafka.BrokenRun.Remedy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * One unbroken run of a partition's records, on their way to their tables.
 *
 * <p>A run begins with the sink's own seek, since missing offsets are normal in Kafka and nothing else shows that no record was
 * missed. Opening a table's stream fences its last writer, the progress says whether the table has all that came before the run, and
 * its cursor says what to skip. So whichever task holds a stream appends exactly what comes next, and a zombie can cost its successor
 * only time.
 */
final class PartitionFeed {
    /** Connect seeks just before it next fetches. Until then, its records and its offsets are not the run's. */
    enum Seek {
        NEEDED,
        ASKED,
        MADE
    }

    private record Flight(Place from, long bytes, CompletableFuture<Void> stored) {}

    private final TopicPartition partition;
    private final int partitions;
    private final Bookmark start;
    private final Intake intake;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Map<TableName, CompletableFuture<StreamWriter>> opening = new HashMap<>();
    private final Map<TableName, TableFeed> feeds = new HashMap<>();
    private final Set<TableFeed> unsent = new LinkedHashSet<>();
    private final Deque<Flight> flights = new ArrayDeque<>();
    private Seek seek = Seek.NEEDED;
    private boolean hadRecords;

    /** As it was when the run began. */
    private Progress progress;

    /** No row is sent before Tidewater knows which topic it is from, and where the connector began there. */
    private CompletableFuture<Void> progressSaved = Futures.done();

    /** Every record before it has been taken. */
    private Place next;

    /** The consumer has missed no record before it. */
    private long fetched;

    private long fetchedAtLastCommit = -1;
    private @Nullable Place firstUnsent;
    private long unsentBytes;

    /** One table has taken records that lie beyond another's, which may yet stop the task. No cursor may pass that one. */
    private boolean outOfOrder;

    /** The topic's id must be from before any of the run is fetched. */
    PartitionFeed(
            TopicPartition partition,
            int partitions,
            Bookmark start,
            Intake intake,
            Destination destination,
            DeadLetters deadLetters) {
        this.partition = partition;
        this.partitions = partitions;
        this.start = start;
        this.intake = intake;
        this.destination = destination;
        this.deadLetters = deadLetters;
        progress = start.progress();
        next = start.place();
    }

    Source source() {
        return progress.source();
    }

    /** Whether the run has judged change events by another number of the topic's partitions. */
    boolean countsPartitionsOtherThan(int now) {
        return now != partitions && destination.settings().copiesDatabase();
    }

    Seek seek() {
        return seek;
    }

    long fetched() {
        return fetched;
    }

    /** Stops the task if Kafka has deleted offsets that the run needs. */
    void requireOffsetsFrom(long earliest) {
        long needed = progress.hasBegun()
                ? next.passed().offset()
                : progress.tables().values().stream()
                        .mapToLong(Cursor::offset)
                        .max()
                        .orElse(earliest);
        if (needed < earliest) {
            throw start.refills().entrySet().stream()
                    .filter(table -> table.getValue().offset() < earliest)
                    .findAny()
                    .map(table -> Stops.cannotRefill(
                            partition,
                            table.getKey(),
                            table.getValue().offset(),
                            "Kafka now begins at " + earliest,
                            earliest))
                    .orElseGet(() -> Stops.gap(partition, needed, earliest));
        }
    }

    /** Gives the offset to which Connect must now be asked to seek. */
    long beginSeek(long earliest) {
        if (!progress.hasBegun()) {
            progress = Progress.beginningAt(source(), progress.move(), earliest, progress.tables());
            next = progress.place();
        }
        progressSaved = start.stream().save(progress);
        fetched = next.seekOffset(earliest);
        pass(Seek.NEEDED);
        return fetched;
    }

    /** Takes the seek one step on, if it is at this one. */
    void pass(Seek step) {
        if (seek == step) {
            seek = step == Seek.NEEDED ? Seek.ASKED : Seek.MADE;
        }
    }

    /** Gives the records that it has not taken before and may take now, if there are any. */
    Intake.@Nullable Ready receive(List<SinkRecord> records) {
        if (!records.isEmpty()) {
            // After the first record, the consumer notices reused offsets itself.
            if (!hadRecords && start.place().isPutInDoubtBy(Cursor.after(records.get(0)))) {
                throw new BrokenRun(Remedy.SEARCH_FROM_START, "an unclean leader election may have reused offsets");
            }
            hadRecords = true;
            fetched = records.get(records.size() - 1).originalKafkaOffset() + 1;
        }
        firstUnsent = Objects.requireNonNullElse(firstUnsent, next);
        intake.add(records.stream()
                .dropWhile(record -> !Cursor.after(record).isAfter(next.last()))
                .toList());
        return intake.peek();
    }

    boolean holdsRecords() {
        return !intake.isEmpty();
    }

    /** Whether an earlier run has dealt with the record, so that it is read only to refill tables. */
    boolean wasDealtWith(SinkRecord record) {
        long offset = record.originalKafkaOffset();
        if (offset >= progress.reached().offset()) {
            return false;
        }
        boolean reusesOffset = Cursor.after(record).hasLaterLeaderThan(progress.reached());
        if (reusesOffset) {
            // What an operator skipped from here on is lost to Kafka, and these are other records.
            progress = progress.withoutSkipsFrom(offset);
        }
        return !reusesOffset;
    }

    /** Whether the table may once have had this row. A restore also undoes what an operator did about a truncation. */
    boolean refills(TableName table, Row row) {
        SinkRecord record = row.record();
        return start.refills().containsKey(table)
                && (row.isTruncation()
                        || (!progress.cursorOf(table).isBefore(Cursor.after(record))
                                && !progress.isSkipped(record.originalKafkaOffset())));
    }

    /** Each record up to this one is now with its table or reported. */
    void tookUpTo(SinkRecord record) {
        Cursor last = Cursor.after(record);
        next = new Place(last.offset(), last);
        intake.removeUpTo(last);
    }

    /** Passes the offsets that bring no record to the sink: transactions' markers, and what a converter or a transform drops. */
    void consumedUpTo(long offset) {
        if (seek == Seek.MADE) {
            fetched = Math.max(fetched, offset);
            next = intake.isEmpty() && offset > next.offset() ? new Place(offset, next.last()) : next;
        }
    }

    /** Whether the consumer has fetched nothing since this was last asked. */
    boolean hasBeenIdle() {
        boolean isIdle = seek == Seek.MADE && intake.isEmpty() && fetched == fetchedAtLastCommit;
        fetchedAtLastCommit = fetched;
        return isIdle;
    }

    /** Begins to open the rows' streams, all at once. */
    void open(Map<TableName, List<Row>> tables) {
        tables.forEach((table, rows) -> {
            if (!feeds.containsKey(table)) {
                opening.computeIfAbsent(table, first -> open(table, rows));
            }
        });
    }

    private CompletableFuture<StreamWriter> open(TableName table, List<Row> rows) {
        String stream = destination.settings().streamOf(partition, source());
        if (progress.cursorOf(table).equals(Cursor.NONE)) {
            return destination.openOrCreate(table, stream, rows);
        }
        var stop = Stops.lostStream(partition, table, progress);
        return destination
                .open(table, stream)
                .exceptionallyCompose(Futures.on(ErrorCode.NO_SUCH_TABLE, () -> Futures.failed(stop)));
    }

    /** Takes rows whose streams are being {@linkplain #open opened}, and says how many bytes they added. */
    long add(Map<TableName, List<Row>> tables) {
        long bytes = 0;
        outOfOrder = tables.size() > 1;
        for (var table : tables.entrySet()) {
            bytes += add(table.getKey(), table.getValue());
        }
        outOfOrder = false;
        return bytes;
    }

    private long add(TableName table, List<Row> rows) {
        TableFeed feed = feeds.get(table);
        if (feed == null) {
            try {
                StreamWriter writer = Waits.await(Objects.requireNonNull(opening.get(table)), "Tidewater");
                feed = new TableFeed(writer, eventsFor(table), destination, deadLetters);
            } catch (BadRowException noTable) {
                opening.remove(table);
                // Without a table, a tombstone has nothing to delete.
                rows.stream().filter(row -> !row.isTombstone()).forEach(row -> {
                    Debezium.refuseTruncation(row);
                    deadLetters.report(row.record(), noTable);
                });
                return 0;
            }
            opening.remove(table);
            Place offeredFrom = start.refills().containsKey(table) ? start.place() : progress.place();
            if (progress.isMissedBy(offeredFrom, table, feed.stored())) {
                throw new BrokenRun(Remedy.PLACE_AGAIN, table + " has lost records");
            }
            feeds.put(table, feed);
        }
        unsent.add(feed);
        long bytes = feed.add(rows);
        unsentBytes += bytes;
        return bytes;
    }

    private @Nullable Debezium eventsFor(TableName table) {
        SinkSettings settings = destination.settings();
        UnaryOperator<String> firstColumns =
                own -> Waits.await(destination.agreeOn(table, "debezium:" + source().topicId(), own), "Tidewater");
        return settings.copiesDatabase() ? new Debezium(settings, partitions, progress.setTo(), firstColumns) : null;
    }

    boolean hasUnsent() {
        return firstUnsent != null;
    }

    void lookAtTables() {
        unsent.forEach(TableFeed::lookAtTable);
    }

    void send() {
        if (firstUnsent != null && !outOfOrder) {
            Waits.await(progressSaved, "Tidewater");
            deadLetters.awaitWritten();
            var stored =
                    CompletableFuture.allOf(unsent.stream().map(TableFeed::send).toArray(CompletableFuture<?>[]::new));
            flights.add(new Flight(firstUnsent, unsentBytes, stored));
            unsent.clear();
            firstUnsent = null;
            unsentBytes = 0;
        }
    }

    /** The bytes that are sent and not yet stored. Throws if a batch has failed. */
    long bytesUnderWay() {
        while (!flights.isEmpty() && flights.element().stored().isDone()) {
            awaitOldest();
        }
        return flights.stream().mapToLong(Flight::bytes).sum();
    }

    void awaitStored() {
        while (!flights.isEmpty()) {
            awaitOldest();
        }
    }

    private void awaitOldest() {
        Waits.await(flights.element().stored(), "Tidewater");
        flights.remove();
    }

    /** Where another run could take over. No record before its place is needed again, unless a table loses it. */
    Bookmark bookmark() {
        Place unstored = flights.isEmpty()
                ? Objects.requireNonNullElse(firstUnsent, next)
                : flights.element().from();
        if (unstored.passed().isBefore(progress.reached())) {
            return new Bookmark(start.stream(), progress, unstored, start.refills());
        }
        var cursors = new HashMap<>(start.refills());
        feeds.forEach((table, feed) -> cursors.put(table, feed.stored()));
        return new Bookmark(start.stream(), progress.at(unstored, cursors), unstored, Map.of());
    }

    /** Begins to save how far the run has come. {@link #awaitSaved} waits for that. */
    void save() {
        if (progress.hasBegun()) {
            progressSaved = start.stream().save(bookmark().progress());
        }
    }

    void awaitSaved() {
        Waits.await(progressSaved, "Tidewater");
    }

    void abandon() {
        feeds.values().forEach(TableFeed::abandon);
    }
}
