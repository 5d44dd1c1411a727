package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.table.TableName;
import io.tidewater.client.stream.StreamWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * One unbroken run of a partition's records, on their way to their tables.
 *
 * <p>A run begins with the sink's own seek, since gaps are normal in Kafka and nothing else shows that no record was missed. Opening a
 * stream fences its last writer, the ledger says whether its table has all that came before the run, and its cursor says what to
 * skip. So whichever task holds a stream appends exactly what comes next, and a zombie can cost its successor only time.
 */
final class PartitionFeed {
    /** Connect seeks just before it next fetches. Until then, its records and its offsets are not the run's. */
    enum Seek {
        NEEDED,
        ASKED,
        MADE
    }

    private record Flight(Place from, long bytes, CompletableFuture<Void> stored) {}

    private record Opened(StreamWriter writer, long mirroredBefore) {}

    private final TopicPartition partition;
    private final Intake intake;
    private final Ledger ledger;
    private final Cursor reached;
    private final Place first;
    private final Strays strays;
    private final @Nullable Uuid topicId;
    private final EarlierTopics earlierTopics;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Map<TableName, CompletableFuture<Opened>> opening = new HashMap<>();
    private final Map<TableName, TableFeed> feeds = new HashMap<>();
    private final Set<TableFeed> unsent = new LinkedHashSet<>();
    private final Deque<Flight> flights = new ArrayDeque<>();
    private Seek seek = Seek.NEEDED;
    private boolean hadRecords;

    /** Every record before it has been taken. */
    private Place next;

    /** The consumer has passed no record before it that Kafka still had. */
    private long fetched;

    /** The first offset that Kafka had when the run began. */
    private long earliest;

    private @Nullable Place firstUnsent;
    private long unsentBytes;

    /** One table has taken records that lie beyond another's, which may yet stop the task. No cursor may pass that one. */
    private boolean outOfOrder;

    /** The topic's id must be from before any of the run is fetched. */
    PartitionFeed(
            TopicPartition partition,
            Bookmark start,
            Intake intake,
            Destination destination,
            EarlierTopics earlierTopics,
            DeadLetters deadLetters) {
        this.partition = partition;
        this.intake = intake;
        this.topicId = start.topicId();
        this.ledger = start.ledger();
        this.reached = start.reached();
        this.next = start.place();
        this.first = start.place();
        this.strays = new Strays(ledger, Math.max(first.passed().offset(), reached.offset()));
        this.earlierTopics = earlierTopics;
        this.destination = destination;
        this.deadLetters = deadLetters;
    }

    @Nullable
    Uuid topicId() {
        return topicId;
    }

    Seek seek() {
        return seek;
    }

    long fetched() {
        return fetched;
    }

    private void fetchedUpTo(long offset) {
        fetched = Math.max(fetched, offset);
    }

    void seekTo(long offset, long earliestOffset) {
        earliest = earliestOffset;
        fetchedUpTo(offset);
        pass(Seek.NEEDED);
    }

    /** Takes the seek one step on, if it is at this one. */
    void pass(Seek step) {
        if (seek == step) {
            seek = step == Seek.NEEDED ? Seek.ASKED : Seek.MADE;
        }
    }

    /** Gives the records that it has not taken before and may take now, if there are any. */
    Intake.@Nullable Ready receive(List<SinkRecord> records) {
        if (!hadRecords && !records.isEmpty() && first.isPutInDoubtBy(Cursor.after(records.get(0)))) {
            throw new BrokenRun.OffsetsReused();
        }
        // From here on, the consumer notices reused offsets itself.
        hadRecords |= !records.isEmpty();
        if (!records.isEmpty()) {
            fetchedUpTo(records.get(records.size() - 1).originalKafkaOffset() + 1);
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

    /** Whether the sink has gone back by itself to before the offset that it was first given. */
    boolean precedesStart(SinkRecord record) {
        return record.originalKafkaOffset() < ledger.start() && wasReached(record);
    }

    boolean wasSkipped(SinkRecord record, TableName table) {
        return record.originalKafkaOffset() < ledger.skippedBefore() && wasReached(record) && !ledger.lists(table);
    }

    private boolean wasReached(SinkRecord record) {
        return !Cursor.after(record).isAfter(reached);
    }

    /** For a record that is refused before it reaches a table. It comes before any later record is added. */
    void addStray(long offset) {
        strays.add(offset);
    }

    /** A converter may refuse records without end. */
    void tookNothing() {
        strays.tookUpTo(Long.MAX_VALUE);
    }

    /** Each record up to this one is now with its table or reported. */
    void tookUpTo(SinkRecord record) {
        Cursor last = Cursor.after(record);
        next = new Place(last.offset(), last);
        strays.tookUpTo(last.offset());
        intake.removeUpTo(last);
    }

    /** Connect's offset also counts the records that a converter or a transform has dropped. */
    void consumedUpTo(long offset) {
        if (seek == Seek.MADE) {
            fetchedUpTo(offset);
        }
        if (seek == Seek.MADE && intake.isEmpty() && offset > next.offset()) {
            next = new Place(offset, next.last());
        }
    }

    /** Begins to open the rows' streams, all at once. */
    void open(Map<TableName, List<Row>> rows) {
        rows.forEach((table, own) -> {
            if (!feeds.containsKey(table)) {
                opening.computeIfAbsent(
                        table,
                        name -> destination
                                .open(name, earlierTopics.streamOf(partition, topicId), neverReached(own))
                                .thenCompose(this::lookForEarlierTopics));
            }
        });
    }

    /**
     * The records before the start may be a mirror's copies of stored ones, or the first of a topic that was made again. So they
     * leave no gap if an operator chose the start, and the task stops if nobody did.
     */
    private CompletableFuture<Opened> lookForEarlierTopics(StreamWriter writer) {
        TableName table = writer.table().name();
        long chosen = EarlierTopics.startIn(writer.cursor());
        if (chosen > 0 && ledger.start() == 0) {
            throw new ConnectException(table + " may have records of an earlier topic. " + howToGoOnFrom(chosen));
        }
        boolean isMirror =
                ledger.origin() == Ledger.Origin.MIRROR || (chosen > 0 && ledger.origin() == Ledger.Origin.CHOSEN);
        if (!Cursor.parse(writer.cursor()).equals(Cursor.NONE) || ledger.start() == 0 || isMirror) {
            long mirroredBefore = isMirror ? ledger.start() : 0;
            return CompletableFuture.completedFuture(new Opened(writer, mirroredBefore));
        } else if (ledger.origin() != Ledger.Origin.END) {
            return earlierTopics
                    .findIn(table, partition.topic(), topicId)
                    .thenApply(holder -> new Opened(writer, holder.isPresent() ? ledger.start() : 0));
        }
        return earlierTopics.findAnywhere(table, partition.topic(), topicId).thenApply(holder -> {
            if (holder.isPresent()) {
                throw new ConnectException(holder.get() + " has records of an earlier topic called "
                        + partition.topic() + ", and auto.offset.reset would skip this one's before offset "
                        + ledger.start() + " of " + partition
                        + ". Set the connector's offsets to 0 to store them, or to where it should go on");
            }
            return new Opened(writer, 0);
        });
    }

    /** The sink goes back only for tables that have a cursor. It brings no dropped table back, and doubles no deleted stream's rows. */
    private List<Row> neverReached(List<Row> rows) {
        return rows.stream().dropWhile(row -> wasReached(row.record())).toList();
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
                Opened opened = Waits.await(Objects.requireNonNull(opening.get(table)), "Tidewater");
                feed = new TableFeed(
                        opened.writer(),
                        destination,
                        deadLetters,
                        strays,
                        ledger.id(),
                        reached,
                        opened.mirroredBefore());
            } catch (BadRowException noTable) {
                opening.remove(table);
                rows.forEach(row -> addStray(row.record().originalKafkaOffset()));
                neverReached(rows).forEach(row -> deadLetters.report(row.record(), noTable));
                return 0;
            }
            opening.remove(table);
            if (feed.stored().equals(Cursor.NONE) && neverReached(rows).isEmpty()) {
                feed.abandon();
                return 0;
            }
            requireEarlierRecords(table, feed.stored(), feed.wasRepaired());
            requireKnownGaps(table, feed);
            feeds.put(table, feed);
        }
        requireKnownFate(table, feed.stored(), rows);
        unsent.add(feed);
        long bytes = feed.add(feed.stored().equals(Cursor.NONE) ? neverReached(rows) : rows);
        unsentBytes += bytes;
        return bytes;
    }

    private void requireKnownFate(TableName table, Cursor cursor, List<Row> rows) {
        boolean isOld = ledger.origin() == Ledger.Origin.OLD_COMMIT;
        if ((isOld || ledger.origin() == Ledger.Origin.CHOSEN)
                && !cursor.equals(Cursor.NONE)
                && rows.stream()
                        .map(Row::record)
                        .anyMatch(record ->
                                precedesStart(record) && Cursor.after(record).isAfter(cursor))) {
            throw new ConnectException(
                    table + " lacks records of " + partition + " between the offsets " + cursor.offset() + " and "
                            + ledger.start()
                            + (isOld ? ", and release 0.3 did not note" : ", and an offset that was set does not show")
                            + " whether they were skipped or stored. " + howToStartOver()
                            + " to store them, or set this one to " + ledger.start() + " to leave them out"
                            + EarlierTopics.WARNING);
        }
    }

    private void requireKnownGaps(TableName table, TableFeed feed) {
        if (feed.asksAboutGaps(ledger)) {
            throw new ConnectException(
                    table + " has gaps before offset " + feed.stored().offset() + " of " + partition
                            + " that may have been filled before a restore. " + howToStartOver()
                            + " to store those records, or set them to where it should go on" + EarlierTopics.WARNING);
        }
    }

    private String howToStartOver() {
        return destination.settings().howToStartOver();
    }

    private void requireEarlierRecords(TableName table, Cursor cursor, boolean wasRepaired) {
        long from = ledger.lists(table) ? cursor.offset() : Math.max(cursor.offset(), ledger.skippedBefore());
        long expected = ledger.offsetOf(table, wasRepaired);
        boolean isBehind = from < expected;
        // The ledger has no room for epochs, so after a repair any change of leader may have been an unclean one.
        boolean missedElection = wasRepaired
                && (first.last().hasEpoch() ? first.last() : reached).hasLaterLeaderThan(cursor)
                && Math.min(first.passed().offset(), expected) > earliest;
        if (!isBehind && !missedElection) {
            return;
        }
        if (!cursor.equals(Cursor.NONE)) {
            throw new BrokenRun.TableIsBehind(
                    table,
                    from,
                    isBehind && (ledger.lists(table) || wasRepaired),
                    missedElection ? cursor : Cursor.NONE);
        }
        // A stream that was deleted has left its rows, so reading again could double them.
        if (ledger.lists(table)) {
            String loss = table + " had records of " + partition + ", but no longer has the stream that counted them,"
                    + " as after a drop or a restore. ";
            if (topicId != null
                    && ledger.skippedBefore() > 0
                    && earlierTopics.isForeseen(table, partition)
                    && Waits.await(earlierTopics.noteStart(table, partition, topicId, ledger), "Tidewater")) {
                throw new ConnectException(
                        loss + "It may have records of an earlier topic. " + howToGoOnFrom(ledger.start()));
            }
            throw new ConnectException(loss + howToStartOver()
                    + " to store them again, or set them to where it should go on" + EarlierTopics.WARNING);
        }
    }

    private String howToGoOnFrom(long start) {
        return partition + " was last set to begin at " + start + ", as on a mirror. Set its offset to " + start
                + " to leave out the records before that, or to where the earlier topic's end if that is sooner."
                + " Set it to 0 only if the table has none of them";
    }

    boolean hasUnsent() {
        return firstUnsent != null;
    }

    void lookAtTables() {
        unsent.forEach(TableFeed::lookAtTable);
    }

    void send() {
        if (firstUnsent != null && !outOfOrder) {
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

    /** No record before its place is needed again, unless a table loses it. */
    Bookmark bookmark() {
        feeds.forEach((table, feed) -> {
            // Otherwise a reset that is cut short would seem to have come before the repair.
            if (!feed.wasRepaired()) {
                ledger.put(table, feed.stored().offset());
            }
        });
        Place firstUnstored = flights.isEmpty()
                ? Objects.requireNonNullElse(firstUnsent, next)
                : flights.element().from();
        return new Bookmark(
                topicId, firstUnstored, ledger, firstUnstored.last().isAfter(reached) ? Cursor.NONE : reached);
    }

    void abandon() {
        feeds.values().forEach(TableFeed::abandon);
    }
}
