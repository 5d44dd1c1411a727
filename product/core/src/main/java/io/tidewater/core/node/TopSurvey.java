package io.tidewater.core.node;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.table.Activity;
import io.tidewater.api.table.Ranking;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Asks shards which of their tables and namespaces stand out, and ranks them together. */
final class TopSurvey {
    /** People ask when something is wrong, so a shard that is silent is named and not waited for. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private TopSurvey() {}

    static CompletableFuture<Reply.Top> of(List<Route> shards, Call.Top call, Caller caller, Scheduler loop) {
        return Futures.all(shards.stream()
                        .map(shard -> loop.cancelAfter(
                                        PATIENCE,
                                        caller.call(
                                                new Call.MeasureShard(shard.start(), call.namespaces(), call.limit())))
                                .handle((answer, _) -> Optional.ofNullable(answer)))
                        .toList())
                .thenApply(answers -> new Reply.Top(
                        rank(answers, Reply.ShardMeasure::tables, call.limit()),
                        rank(answers, Reply.ShardMeasure::namespaces, call.limit()),
                        IntStream.range(0, shards.size())
                                .filter(i -> answers.get(i).isEmpty())
                                .mapToObj(i -> shards.get(i).shard())
                                .toList()));
    }

    private static Ranking rank(
            List<Optional<Reply.ShardMeasure>> answers, Function<Reply.ShardMeasure, List<Activity>> kind, int limit) {
        return Ranking.of(answers.stream().flatMap(Optional::stream).map(kind).flatMap(List::stream), limit);
    }
}
