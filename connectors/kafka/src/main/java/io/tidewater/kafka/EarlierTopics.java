package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.client.AsyncTidewater;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Kafka forgets a topic that is deleted, and knows nothing of one that it mirrors. Only the names of the tables' streams tell of them. */
final class EarlierTopics {
    /** Ends any advice to start over, since the sink does not see every move. */
    static final String WARNING = ". But if the connector has moved to or from a mirror, that can double rows: set the"
            + " offsets to no earlier than where it last moved";

    private static final int TABLES_AT_ONCE = 32;

    /** A cursor that is before every record, followed by an offset. */
    private static final String START = Cursor.NONE + " " + Gaps.NOTE;

    private record Topic(String name, String id) {}

    private final AsyncTidewater client;
    private final String prefix;
    private final Routing routing;
    private final boolean routesMayVary;
    private @Nullable CompletableFuture<Map<Topic, TableName>> everywhere;

    EarlierTopics(AsyncTidewater client, SinkSettings settings) {
        this.client = client;
        prefix = "kafka:" + settings.connector() + ":";
        routing = settings.routing();
        routesMayVary = routing.goesByValue() || settings.states("transforms");
    }

    String streamOf(TopicPartition partition, @Nullable Uuid topicId) {
        return prefix + partition.topic() + "-" + partition.partition() + ":" + topicId;
    }

    /** Gives the stream's cursor, without fencing its writer. */
    CompletableFuture<Cursor> fetchCursor(TableName table, TopicPartition partition, Uuid topicId) {
        return client.streams()
                .list(table)
                .thenApply(streams -> streams.stream()
                        .filter(stream -> stream.name().equals(streamOf(partition, topicId)))
                        .map(stream -> Cursor.parse(stream.cursor()))
                        .findAny()
                        .orElse(Cursor.NONE));
    }

    /**
     * A reset erases an offset that was set or mirrored, and a mirror then looks like a topic that was made again. So a stream that has
     * had no record notes that offset, if it is a mirror's or the table has records of an earlier topic. Says whether it did.
     */
    CompletableFuture<Boolean> noteStart(TableName table, TopicPartition partition, Uuid topicId, Ledger ledger) {
        String name = streamOf(partition, topicId);
        return client.streams().list(table).thenCompose(streams -> {
            var found = new HashMap<Topic, TableName>();
            streams.forEach(stream -> note(stream, table, found));
            if (ledger.origin() != Ledger.Origin.MIRROR
                    && holderOfAnother(found, partition.topic(), topicId).isEmpty()
                    && streams.stream()
                            .noneMatch(stream -> stream.name().equals(name) && startIn(stream.cursor()) > 0)) {
                return CompletableFuture.completedFuture(false);
            }
            return client.streams()
                    .open(table, name, StreamOptions.defaults())
                    .thenCompose(writer -> noteStart(writer, ledger.start()))
                    .thenApply(saved -> true);
        });
    }

    /** Whether the table is known before any record, so that an offset that is set can replace its note. */
    boolean isForeseen(TableName table, TopicPartition partition) {
        try {
            return !routing.goesByValue()
                    && routing.tableOf(partition.topic(), Map.of()).equals(table);
        } catch (TidewaterException noName) {
            return false;
        }
    }

    private static CompletableFuture<Void> noteStart(StreamWriter writer, long offset) {
        CompletableFuture<?> saved =
                Cursor.parse(writer.cursor()).equals(Cursor.NONE) ? writer.saveCursor(START + offset) : Futures.done();
        return saved.thenRun(writer::abandon);
    }

    /** Is 0 if the cursor {@linkplain #noteStart notes} none. */
    static long startIn(@Nullable String cursor) {
        return cursor != null && cursor.startsWith(START) ? Long.parseLong(cursor.substring(START.length())) : 0;
    }

    /** Gives the table if it has records of another topic of this name. */
    CompletableFuture<Optional<TableName>> findIn(TableName table, String topic, @Nullable Uuid id) {
        return list(List.of(table)).thenApply(found -> holderOfAnother(found, topic, id));
    }

    /** The same for any table to which the topic's records could have gone. */
    synchronized CompletableFuture<Optional<TableName>> findAnywhere(TableName table, String topic, @Nullable Uuid id) {
        if (!routesMayVary) {
            return findIn(table, topic, id);
        }
        if (everywhere == null) {
            everywhere = client.tables()
                    .list()
                    .thenCompose(
                            all -> list(all.stream().filter(routing::mayGive).toList()));
        }
        return everywhere.thenApply(found -> holderOfAnother(found, topic, id));
    }

    /** For when a topic may have been made again since the tables were listed. */
    synchronized void forget() {
        everywhere = null;
    }

    private static Optional<TableName> holderOfAnother(Map<Topic, TableName> found, String topic, @Nullable Uuid id) {
        return found.entrySet().stream()
                .filter(each -> each.getKey().name().equals(topic)
                        && !each.getKey().id().equals(String.valueOf(id)))
                .map(Map.Entry::getValue)
                .findAny();
    }

    private CompletableFuture<Map<Topic, TableName>> list(List<TableName> tables) {
        var found = new ConcurrentHashMap<Topic, TableName>();
        CompletableFuture<Void> done = Futures.done();
        for (int first = 0; first < tables.size(); first += TABLES_AT_ONCE) {
            List<TableName> some = tables.subList(first, Math.min(tables.size(), first + TABLES_AT_ONCE));
            done = done.thenCompose(earlier -> CompletableFuture.allOf(some.stream()
                    .map(table -> client.streams()
                            .list(table)
                            .thenAccept(streams -> streams.forEach(stream -> note(stream, table, found)))
                            .exceptionallyCompose(Futures.on(ErrorCode.NO_SUCH_TABLE, Futures::done)))
                    .toArray(CompletableFuture<?>[]::new)));
        }
        return done.thenApply(all -> found);
    }

    private void note(StreamState stream, TableName table, Map<Topic, TableName> found) {
        String[] parts = stream.name().startsWith(prefix)
                ? stream.name().substring(prefix.length()).split("-[0-9]+:", -1)
                : new String[0];
        if (parts.length == 2) {
            found.put(new Topic(parts[0], parts[1]), table);
        }
    }
}
