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
import org.jspecify.annotations.Nullable;

/**
 * One unbroken run of a partition's records, on their way to their tables.
 *
 * <p>A run begins where everything earlier is stored, opening a stream fences its last writer, and the stream's cursor says what to
 * skip. So whichever task holds a stream appends exactly what comes next, and a zombie can cost its successor only time.
 */
final class PartitionFeed {
    private static final long NONE = Long.MAX_VALUE;

    private record Flight(long firstOffset, long bytes, CompletableFuture<Void> stored) {}

    private final @Nullable Uuid topicId;
    private final String stream;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final Map<TableName, CompletableFuture<StreamWriter>> opening = new HashMap<>();
    private final Map<TableName, TableFeed> feeds = new HashMap<>();
    private final Set<TableFeed> unsent = new LinkedHashSet<>();
    private final Deque<Flight> flights = new ArrayDeque<>();
    private long firstUnsent = NONE;
    private long unsentBytes;

    /** One table has taken records that lie beyond another's, which may yet stop the task. No cursor may pass that one. */
    private boolean outOfOrder;

    /** The id is from before any of the run was fetched, and is null if the topic did not exist. */
    PartitionFeed(TopicPartition partition, @Nullable Uuid topicId, Destination destination, DeadLetters deadLetters) {
        this.topicId = topicId;
        this.stream = "kafka:" + destination.settings().connector() + ":" + partition + ":" + topicId;
        this.destination = destination;
        this.deadLetters = deadLetters;
    }

    @Nullable
    Uuid topicId() {
        return topicId;
    }

    /** Notes that records have come from this offset on, and begins to open their streams, all at once. */
    void expect(long firstOffset, Map<TableName, List<Row>> rows) {
        firstUnsent = Math.min(firstUnsent, firstOffset);
        rows.forEach((table, own) -> {
            if (!feeds.containsKey(table)) {
                opening.computeIfAbsent(table, name -> destination.open(name, stream, own));
            }
        });
    }

    /** Takes rows that are {@linkplain #expect expected}, and says how many bytes they added. */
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
                rows.forEach(row -> deadLetters.report(row.record(), noTable));
                return 0;
            }
            opening.remove(table);
            feeds.put(table, feed);
        }
        unsent.add(feed);
        long bytes = feed.add(rows);
        unsentBytes += bytes;
        return bytes;
    }

    boolean hasUnsent() {
        return firstUnsent != NONE;
    }

    void send() {
        if (hasUnsent() && !outOfOrder) {
            deadLetters.awaitWritten();
            var stored =
                    CompletableFuture.allOf(unsent.stream().map(TableFeed::send).toArray(CompletableFuture<?>[]::new));
            flights.add(new Flight(firstUnsent, unsentBytes, stored));
            unsent.clear();
            firstUnsent = NONE;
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

    /** No record of the run before this offset is needed again. It is above all offsets if none is. */
    long firstUnstored() {
        return flights.isEmpty() ? firstUnsent : flights.element().firstOffset();
    }

    void abandon() {
        feeds.values().forEach(TableFeed::abandon);
    }
}
