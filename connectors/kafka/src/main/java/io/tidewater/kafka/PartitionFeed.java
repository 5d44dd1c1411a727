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

    private final TopicPartition partition;
    private final Ledger ledger;
    private final Cursor reached;
    private final @Nullable Uuid topicId;
    private final String stream;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Map<TableName, CompletableFuture<StreamWriter>> opening = new HashMap<>();
    private final Map<TableName, TableFeed> feeds = new HashMap<>();
    private final Set<TableFeed> unsent = new LinkedHashSet<>();
    private final Deque<Flight> flights = new ArrayDeque<>();
    private Seek seek = Seek.NEEDED;
    private boolean hadRecords;

    /** Every record before it has been taken. */
    private Place next;

    private @Nullable Place firstUnsent;
    private long unsentBytes;

    /** One table has taken records that lie beyond another's, which may yet stop the task. No cursor may pass that one. */
    private boolean outOfOrder;

    /** The topic's id must be from before any of the run is fetched. */
    PartitionFeed(TopicPartition partition, Bookmark start, Destination destination, DeadLetters deadLetters) {
        this.partition = partition;
        this.topicId = start.topicId();
        this.ledger = start.ledger();
        this.reached = start.reached();
        this.next = start.place();
        this.stream = "kafka:" + destination.settings().connector() + ":" + partition + ":" + topicId;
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

    /** Takes the seek one step on, if it is at this one. */
    void pass(Seek step) {
        if (seek == step) {
            seek = step == Seek.NEEDED ? Seek.ASKED : Seek.MADE;
        }
    }

    /** Notes that records have come, and leaves out those that it has taken before. */
    List<SinkRecord> receive(List<SinkRecord> records) {
        Cursor first = Cursor.after(records.get(0));
        if (!hadRecords && next.isPutInDoubtBy(first)) {
            throw new BrokenRun.OffsetsReused();
        }
        firstUnsent = Objects.requireNonNullElse(firstUnsent, next);
        return records.stream()
                .dropWhile(record -> !Cursor.after(record).isAfter(next.last()))
                .toList();
    }

    /** Each record up to this one is now with its table or reported. From here on, the consumer notices reused offsets itself. */
    void tookUpTo(SinkRecord record) {
        Cursor last = Cursor.after(record);
        next = new Place(last.offset(), last);
        hadRecords = true;
    }

    /** Connect's offset also counts the records that a converter or a transform has dropped. */
    void consumedUpTo(long offset) {
        if (seek == Seek.MADE && offset > next.offset()) {
            next = new Place(offset, next.last());
        }
    }

    /** Begins to open the rows' streams, all at once. */
    void open(Map<TableName, List<Row>> rows) {
        rows.forEach((table, own) -> {
            if (!feeds.containsKey(table)) {
                opening.computeIfAbsent(table, name -> destination.open(name, stream, neverReached(own)));
            }
        });
    }

    /** The sink goes back only for tables that have a cursor. It brings no dropped table back, and doubles no deleted stream's rows. */
    private List<Row> neverReached(List<Row> rows) {
        return rows.stream()
                .dropWhile(row -> !Cursor.after(row.record()).isAfter(reached))
                .toList();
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
                feed = new TableFeed(
                        Waits.await(Objects.requireNonNull(opening.get(table)), "Tidewater"), destination, deadLetters);
            } catch (BadRowException noTable) {
                opening.remove(table);
                neverReached(rows).forEach(row -> deadLetters.report(row.record(), noTable));
                return 0;
            }
            opening.remove(table);
            if (feed.stored().equals(Cursor.NONE) && neverReached(rows).isEmpty()) {
                feed.abandon();
                return 0;
            }
            requireEarlierRecords(table, feed.stored());
            feeds.put(table, feed);
        }
        unsent.add(feed);
        long bytes = feed.add(feed.stored().equals(Cursor.NONE) ? neverReached(rows) : rows);
        unsentBytes += bytes;
        return bytes;
    }

    private void requireEarlierRecords(TableName table, Cursor cursor) {
        if (cursor.offset() >= ledger.offsetOf(table)) {
            return;
        }
        if (!cursor.equals(Cursor.NONE)) {
            throw new BrokenRun.TableIsBehind(table, cursor.offset(), ledger.lists(table));
        }
        // A stream that was deleted has left its rows, so reading again could double them.
        if (ledger.lists(table)) {
            throw new ConnectException(table + " had records of " + partition + ", but no longer has the stream that"
                    + " counted them, as after a drop or a restore. Reset the connector's offsets to store them again,"
                    + " or set them to where it should go on");
        }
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
        feeds.forEach((table, feed) -> ledger.put(table, feed.stored().offset()));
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
