package io.tidewater.core.node;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.UsageDay;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.Shard;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up what the live nodes say of each namespace, and what other runs and days have left in the store. Runs on the loop. */
final class UsageSurvey {
    /** A shard's first measure reads the metadata of each of its tables. */
    private static final Duration PATIENCE_WITH_A_SHARD = Duration.ofSeconds(15);

    private static final Duration PATIENCE_WITH_A_NODE = PATIENCE_WITH_A_SHARD.plusSeconds(3);
    private static final int READS_AT_ONCE = 128;

    private UsageSurvey() {}

    /** This node's part. */
    static CompletableFuture<Reply> measure(
            Call.MeasureUsage call, UsageBook book, List<Shard> served, Environment env) {
        Set<String> wanted = call.namespaces() == null ? null : Set.copyOf(call.namespaces());
        var held = new TreeMap<String, List<NamespaceUsage>>();
        return Futures.all(served.stream()
                        .map(shard -> env.loop()
                                .resume(env.loop().cancelAfter(PATIENCE_WITH_A_SHARD, shard.held(wanted)))
                                .handle((parts, _) -> Optional.ofNullable(parts)
                                        .map(found -> held.put(shard.id().name(), found))))
                        .toList())
                .thenApply(_ -> new Reply.UsageMeasure(book.key(), only(wanted, book.used().stream()), held));
    }

    static CompletableFuture<Reply> of(Call.Usage call, Reply.Routes routes, Transport peers, Environment env) {
        Set<String> wanted = call.namespaces() == null ? null : Set.copyOf(call.namespaces());
        LocalDate first = UsageBook.today(env).minusDays(call.days() - 1L);
        String start = UsageDay.startOf(first);
        return Futures.all(routes.nodes().stream()
                        .map(node -> env.loop()
                                .cancelAfter(
                                        PATIENCE_WITH_A_NODE,
                                        peers.send(node, List.of(new Call.MeasureUsage(call.namespaces()))))
                                .handle((replies, _) ->
                                        replies != null && replies.getFirst() instanceof Reply.UsageMeasure measure
                                                ? Optional.of(measure)
                                                : Optional.<Reply.UsageMeasure>empty()))
                        .toList())
                .thenCompose(answers -> {
                    var used = new TreeMap<String, List<NamespaceUsage>>();
                    var held = new TreeMap<String, List<NamespaceUsage>>();
                    answers.stream().flatMap(Optional::stream).forEach(measure -> {
                        used.put(measure.key(), measure.used());
                        held.putAll(measure.held());
                    });
                    List<String> shards =
                            routes.routes().stream().map(Route::shard).toList();
                    held.keySet().retainAll(Set.copyOf(shards));
                    return env.store()
                            .list(UsageDay.FOLDER, start, Integer.MAX_VALUE)
                            .thenCompose(keys -> stored(
                                    keys.stream().filter(key -> !used.containsKey(key) && !key.endsWith("/")), env))
                            .thenApply(stored -> new Reply.Usage(
                                    first.atStartOfDay(ZoneOffset.UTC)
                                            .toInstant()
                                            .toEpochMilli(),
                                    only(
                                            wanted,
                                            Stream.of(stored.stream(), all(used.tailMap(start)), all(held))
                                                    .flatMap(parts -> parts)),
                                    shards.stream()
                                            .filter(shard -> !held.containsKey(shard))
                                            .toList()));
                });
    }

    private static CompletableFuture<List<NamespaceUsage>> stored(Stream<String> keys, Environment env) {
        CompletableFuture<List<NamespaceUsage>> total = Futures.completed(List.of());
        for (List<String> some :
                keys.gather(Gatherers.windowFixed(READS_AT_ONCE)).toList()) {
            total = total.thenCompose(before -> Futures.all(some.stream()
                            .map(key -> env.store()
                                    .find(key)
                                    .thenApplyAsync(
                                            found -> found.map(bytes -> UsageDay.decode(key, bytes))
                                                    .orElse(List.of()),
                                            env.background()))
                            .toList())
                    .thenApply(pages -> NamespaceUsage.sum(
                            Stream.concat(before.stream(), pages.stream().flatMap(List::stream)))));
        }
        return total;
    }

    private static Stream<NamespaceUsage> all(Map<String, List<NamespaceUsage>> parts) {
        return parts.values().stream().flatMap(List::stream);
    }

    private static List<NamespaceUsage> only(@Nullable Set<String> wanted, Stream<NamespaceUsage> parts) {
        return NamespaceUsage.sum(parts.filter(part -> wanted == null || wanted.contains(part.name())));
    }
}
