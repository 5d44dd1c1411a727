package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.client.AsyncTidewater;
import io.tidewater.client.stream.StreamOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** One look at the streams that a connector has in Tidewater. It blocks, and lists each table only once. */
final class Inventory {
    private static final String COLUMNS = "unused string";
    private static final int TABLES_AT_ONCE = 32;
    private static final Pattern PARTITION = Pattern.compile("([^:/]+)-([0-9]+)");

    private final AsyncTidewater client;
    private final SinkSettings settings;
    private final Routing routing;
    private final String progressPrefix;

    /** Each table's cursors, by their streams' names. It is empty for a table that does not exist, or that the token may not see. */
    private final Map<TableName, Optional<NavigableMap<String, String>>> listed = new HashMap<>();

    private final Map<TableName, Map<TopicPartition, Progress>> progressByHome = new HashMap<>();
    private final Map<TableName, Boolean> usable = new HashMap<>();
    private @Nullable List<TableName> possibleTables;

    Inventory(AsyncTidewater client, SinkSettings settings) {
        this.client = client;
        this.settings = settings;
        routing = settings.routing();
        progressPrefix = "kafka-progress:" + settings.connector() + ":";
    }

    /** Opens the partitions' progress, which fences any other task that has it. */
    Map<TopicPartition, ProgressStream> open(Collection<TopicPartition> partitions) {
        list(partitions.stream()
                .flatMap(partition -> settings.progressTablesFor(partition.topic()).stream())
                .toList());
        var homes = new HashMap<TableName, CompletableFuture<TableDefinition>>();
        var opening = new HashMap<TopicPartition, CompletableFuture<ProgressStream>>();
        for (TopicPartition partition : partitions) {
            var home = homes.computeIfAbsent(
                    homeOf(partition), table -> client.tables().describe(table).thenApply(found -> found.definition()));
            opening.put(
                    partition,
                    home.thenCompose(table -> ProgressStream.open(client, table, progressPrefix + partition)));
        }
        var opened = new HashMap<TopicPartition, ProgressStream>();
        opening.forEach((partition, stream) -> opened.put(partition, Futures.await(stream)));
        return opened;
    }

    /** The table that holds the partition's progress. It stays in the first one that the token could use. */
    private TableName homeOf(TopicPartition partition) {
        List<TableName> homes = settings.progressTablesFor(partition.topic());
        return homes.stream()
                .filter(home -> progressIn(home).containsKey(partition))
                .findFirst()
                .or(() -> homes.stream().filter(home -> mayUse(home, partition)).findFirst())
                .orElseThrow(() -> new ConnectException("the sink keeps its progress in the table " + homes.get(0)
                        + ", which its token may not create or use. Have an admin run: tidewater table create "
                        + homes.get(0) + " --columns '" + COLUMNS
                        + "'. Or name any table that the token may write to in "
                        + SinkSettings.PROGRESS_TABLE));
    }

    /** Creates a missing table, unless it is the topic's own. Only opening a stream shows whether the token may write there. */
    private boolean mayUse(TableName home, TopicPartition partition) {
        if (!exists(home) && routing.tableOf(partition.topic()).equals(Optional.of(home))) {
            return false;
        }
        return usable.computeIfAbsent(home, table -> {
            CompletableFuture<?> made = exists(table)
                    ? Futures.done()
                    : client.tables()
                            .unlessItExists(
                                    table, () -> client.tables().create(table, Schema.parse(COLUMNS), 1, List.of()));
            return Futures.await(made.thenCompose(
                            done -> client.streams().open(table, progressPrefix + partition, StreamOptions.defaults()))
                    .thenApply(writer -> true)
                    .exceptionallyCompose(Futures.on(ErrorCode.FORBIDDEN, () -> Futures.completed(false))));
        });
    }

    /** The partitions that have progress in the progress table. */
    Collection<TopicPartition> partitions() {
        return progressIn(settings.progressTable()).keySet();
    }

    /** The progress of all partitions that share this one's home, though without all their tables. */
    Collection<Progress> progressBeside(TopicPartition partition) {
        return progressIn(homeOf(partition)).values();
    }

    /** The number that a partition's {@linkplain Progress#move progress} has if it belongs to the connector's stay on this cluster. */
    int moveTo(String cluster, TopicPartition partition) {
        return progressBeside(partition).stream()
                .mapToInt(each -> each.move() + (each.source().cluster().equals(cluster) ? 0 : 1))
                .max()
                .orElse(0);
    }

    private Map<TopicPartition, Progress> progressIn(TableName home) {
        return progressByHome.computeIfAbsent(home, table -> {
            var found = new HashMap<TopicPartition, Progress>();
            streamsOf(table, progressPrefix).forEach((stream, cursor) -> {
                Matcher name = PARTITION.matcher(stream.substring(progressPrefix.length()));
                if (name.matches()) {
                    var partition = new TopicPartition(name.group(1), Integer.parseInt(name.group(2)));
                    found.put(partition, ProgressText.parse(List.of(cursor)));
                }
            });
            return found;
        });
    }

    /** The tables to which the connector's settings can send the topic's records. One that the topic names may not exist. */
    List<TableName> tablesFor(String topic) {
        if (!routing.goesByValue() && !settings.hasTransforms()) {
            return routing.tableOf(topic).stream().toList();
        }
        if (possibleTables == null) {
            possibleTables = Futures.await(client.tables().list()).stream()
                    .filter(routing::mayGive)
                    .toList();
        }
        return possibleTables;
    }

    /** The cursors that these tables have now. One that is gone, or has no stream, gives {@link Cursor#NONE}. */
    Map<TableName, Cursor> cursorsOf(Collection<TableName> tables, TopicPartition partition, Source source) {
        list(tables);
        String stream = settings.streamOf(partition, source);
        var cursors = new LinkedHashMap<TableName, Cursor>();
        tables.forEach(table ->
                cursors.put(table, Cursor.parse(streamsOf(table, stream).get(stream))));
        return cursors;
    }

    /** The same for whichever tables have had records of the partition. */
    Map<TableName, Cursor> findCursors(TopicPartition partition, Source source) {
        Map<TableName, Cursor> cursors = cursorsOf(tablesFor(partition.topic()), partition, source);
        cursors.values().removeIf(Cursor.NONE::equals);
        return cursors;
    }

    /** Says what a table has of another topic with this one's name, or of the one that release 0.4 noted a mirror to replace. */
    Optional<String> findEarlierTopic(TopicPartition partition, Source source) {
        List<TableName> tables = tablesFor(partition.topic());
        list(tables);
        String own = settings.streamOf(partition, source);
        return tables.stream()
                .flatMap(table -> streamsOf(table, own.substring(0, own.lastIndexOf(':') + 1)).entrySet().stream()
                        .filter(stream -> !stream.getKey().equals(own) || OldCommit.notesAMirror(stream.getValue()))
                        .map(stream -> table + " has the stream " + stream.getKey() + " at " + stream.getValue()))
                .findFirst();
    }

    boolean exists(TableName table) {
        return listingOf(table).isPresent();
    }

    private Map<String, String> streamsOf(TableName table, String prefix) {
        return listingOf(table)
                .<Map<String, String>>map(all -> all.subMap(prefix, prefix + Character.MAX_VALUE))
                .orElse(Map.of());
    }

    private Optional<NavigableMap<String, String>> listingOf(TableName table) {
        list(List.of(table));
        return Objects.requireNonNull(listed.get(table));
    }

    private void list(Collection<TableName> tables) {
        var waiting = new ArrayList<>(tables.stream()
                .filter(table -> !listed.containsKey(table))
                .distinct()
                .toList());
        while (!waiting.isEmpty()) {
            List<TableName> some = waiting.subList(0, Math.min(waiting.size(), TABLES_AT_ONCE));
            var answers = some.stream().map(this::fetchCursors).toList();
            for (int i = 0; i < answers.size(); i++) {
                listed.put(some.get(i), Futures.await(answers.get(i)));
            }
            some.clear();
        }
    }

    private CompletableFuture<Optional<NavigableMap<String, String>>> fetchCursors(TableName table) {
        return client.streams()
                .list(table)
                .thenApply(streams -> Optional.of(cursorsIn(streams)))
                .exceptionallyCompose(Futures.on(ErrorCode.NO_SUCH_TABLE, () -> Futures.completed(Optional.empty())))
                .exceptionallyCompose(Futures.on(ErrorCode.FORBIDDEN, () -> Futures.completed(Optional.empty())));
    }

    private static NavigableMap<String, String> cursorsIn(List<StreamState> streams) {
        var cursors = new TreeMap<String, String>();
        for (StreamState stream : streams) {
            if (stream.cursor() != null) {
                cursors.put(stream.name(), stream.cursor());
            }
        }
        return cursors;
    }
}
