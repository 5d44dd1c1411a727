package io.tidewater.server.metrics;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.tidewater.api.table.Activity;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.node.Node;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The metrics that have a label for a table or a namespace. A cluster may have a million tables, so a node names only a few of
 * its own that stand out, and those that the scraper asks for. Thread-safe.
 */
public final class TableMetrics {
    static final int MOST_ASKED_FOR = 100;
    private static final int PATIENCE_SECONDS = 3;

    private record Figure<T>(String name, String help, ToDoubleFunction<T> measure) {}

    private static final List<Figure<Activity>> ACTIVITY = List.of(
            new Figure<>("rows_per_second", "Rows written, over the last half minute", Activity::rowsPerSecond),
            new Figure<>("bytes_per_second", "Their size before compression", Activity::bytesPerSecond),
            new Figure<>("pending_rows", "Rows that are not in a base table yet", Activity::pendingRows),
            new Figure<>("behind_seconds", "The age of the oldest of those", each -> each.behindMillis() / 1e3),
            new Figure<>(
                    "checkpoint_seconds", "The wait of the latest checkpoint", each -> each.checkpointMillis() / 1e3),
            new Figure<>(
                    "last_write_timestamp_seconds",
                    "When rows were last stored, or 0",
                    each -> Objects.requireNonNullElse(each.lastWriteMillis(), 0L) / 1e3));

    private static final List<Figure<Reply.Stats>> SIZE = List.of(
            new Figure<>("rows", "All its rows", Reply.Stats::rows),
            new Figure<>("bytes", "The size of the base table's data files", Reply.Stats::bytes),
            new Figure<>("files", "How many those are", Reply.Stats::files));

    private final Node node;
    private final Spotlight tables = new Spotlight();
    private final Spotlight namespaces = new Spotlight();

    public TableMetrics(Node node) {
        this.node = node;
    }

    /** This node's share of the tables and namespaces that stand out on it. It costs no request to the store. */
    CompletableFuture<List<GaugeSnapshot>> ofThisNode() {
        return node.ownTop(Call.Top.MAX_LIMIT)
                .thenApply(top -> Stream.concat(
                                gauges("top_", "table", ACTIVITY, tables.choose(top.tables()), Activity::name),
                                gauges(
                                        "top_",
                                        "namespace",
                                        ACTIVITY,
                                        namespaces.choose(top.namespaces()),
                                        Activity::name))
                        .toList());
    }

    /** These tables as a whole, wherever they are. One that does not exist or does not answer in time has no series. */
    CompletableFuture<List<GaugeSnapshot>> of(List<TableName> wanted) {
        return Futures.all(wanted.stream().map(this::measure).toList()).thenApply(answers -> {
            List<Reply.Stats> found = answers.stream().flatMap(Optional::stream).toList();
            return Stream.concat(
                            gauges(
                                    "",
                                    "table",
                                    SIZE,
                                    found,
                                    stats -> stats.activity().name()),
                            gauges(
                                    "",
                                    "table",
                                    ACTIVITY,
                                    found.stream().map(Reply.Stats::activity).toList(),
                                    Activity::name))
                    .toList();
        });
    }

    private CompletableFuture<Optional<Reply.Stats>> measure(TableName table) {
        CompletableFuture<Reply.Stats> call = node.caller().call(new Call.TableStats(table));
        return call.handle((stats, _) -> Optional.ofNullable(stats))
                .completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, TimeUnit.SECONDS)
                .whenComplete((_, _) -> call.cancel(false));
    }

    private static <T> Stream<GaugeSnapshot> gauges(
            String prefix, String label, List<Figure<T>> figures, List<T> subjects, Function<T, String> name) {
        return figures.stream().map(figure -> {
            var gauge = GaugeSnapshot.builder()
                    .name(Metrics.PREFIX + prefix + label + "_" + figure.name)
                    .help(figure.help);
            subjects.forEach(subject -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, name.apply(subject)))
                    .value(figure.measure.applyAsDouble(subject))
                    .build()));
            return gauge.build();
        });
    }
}
