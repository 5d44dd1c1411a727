package io.tidewater.core.shard.deletion;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TrashFate;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.format.TrashList;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Stores and removes trash lists, each with its {@link TrashKey#permitFor permit} and its {@link TrashFate}. Runs on the loop. */
final class TrashLists {
    private static final Duration LEAST_WAIT_FOR_LIST = Duration.ofMinutes(1);

    private final ShardContext context;
    private final ObjectStore store;

    /** Deletes what a list names. */
    private final BiFunction<List<String>, Permit, CompletableFuture<Void>> delete;

    TrashLists(ShardContext context, BiFunction<List<String>, Permit, CompletableFuture<Void>> delete) {
        this.context = context;
        this.store = context.env().store();
        this.delete = delete;
    }

    /** Whether every list will keep its permit. One that was very slow to land may not, and must be filed again. */
    CompletableFuture<Boolean> file(Map<String, List<String>> listsByKey) {
        List<String> permits = listsByKey.keySet().stream()
                .map(key -> TrashKey.permitFor(key).orElseThrow())
                .toList();
        return forEach(permits, permit -> upload(permit, List.of()))
                .thenCompose(_ -> context.log().barrier(ShardLog.Pace.GATHER))
                .thenCompose(_ -> forEach(listsByKey.entrySet(), list -> upload(list.getKey(), list.getValue())))
                .thenCompose(_ -> context.resume(
                        Futures.all(permits.stream().map(store::find).toList())))
                .thenApply(found -> found.stream().allMatch(Optional::isPresent)
                        && permits.stream().noneMatch(this::mayBeGivenUp));
    }

    /** An emptier may have missed the list by now, and its deletion of the permit may still be on its way. */
    private boolean mayBeGivenUp(String permit) {
        long latest = store.storeTime(permit)
                .map(StoreTime::latestMillis)
                .orElse(context.env().loop().wallMillis());
        return latest - Keys.numberIn(permit) >= LEAST_WAIT_FOR_LIST.toMillis();
    }

    /** Takes the keys of lists, permits and fates, as a listing gives them. */
    CompletableFuture<Void> empty(List<String> due, long nowMillis) {
        return forEach(due, key -> {
            Optional<String> permitted = TrashKey.permittedBy(key);
            String list = permitted.or(() -> TrashKey.decidedBy(key)).orElse(key);
            if (list.equals(key)) {
                return emptyIfPermitted(list);
            }
            if (due.contains(list)) {
                return Futures.done();
            }
            return permitted.isPresent() ? dropUnused(key, list, nowMillis) : dropSpentFate(list);
        });
    }

    private CompletableFuture<Void> dropSpentFate(String list) {
        return TrashFate.find(store, list)
                .thenCombine(
                        store.find(list),
                        (fate, found) -> found.isEmpty() && fate.equals(Optional.of(TrashFate.EMPTIED)))
                .thenCompose(spent -> spent ? store.delete(List.of(TrashKey.fateOf(list))) : Futures.done());
    }

    /** A permit is given time, since its list may be on its way. */
    private CompletableFuture<Void> dropUnused(String permit, String list, long nowMillis) {
        return nowMillis - Keys.numberIn(permit)
                        < Math.max(context.settings().retention().toMillis(), LEAST_WAIT_FOR_LIST.toMillis())
                ? Futures.done()
                : store.find(list)
                        .thenCompose(found -> found.isEmpty() ? store.delete(List.of(permit)) : Futures.done());
    }

    private CompletableFuture<Void> emptyIfPermitted(String list) {
        // An earlier release's list is its own permit.
        String permit = TrashKey.permitFor(list).orElse(list);
        var leave = new Permit(context.env(), permit);
        List<String> spent = Stream.of(list, permit).distinct().toList();
        return store.find(permit)
                .thenCompose(
                        found -> found.isPresent() ? TrashFate.EMPTIED.settle(store, list) : Futures.completed(false))
                .thenCompose(mayDelete -> mayDelete
                        ? deleteListed(list, leave)
                                .thenCompose(_ ->
                                        store.delete(Stream.concat(spent.stream(), Stream.of(TrashKey.fateOf(list)))
                                                .toList()))
                        : store.delete(spent));
    }

    private CompletableFuture<Void> deleteListed(String list, Permit permit) {
        return store.find(list)
                .thenApplyAsync(
                        found -> found.map(bytes -> Envelope.TRASH
                                        .read(list, bytes, TrashList.class)
                                        .keys())
                                .orElse(List.of()),
                        context.env().background())
                .thenCompose(garbage -> garbage.isEmpty() ? Futures.done() : delete.apply(garbage, permit));
    }

    private CompletableFuture<Void> upload(String key, List<String> keys) {
        return context.env()
                .offload(() -> Envelope.TRASH.write(
                        new TrashList(keys), context.env().level().current()))
                .thenCompose(bytes -> store.upload(key, bytes));
    }

    private <T> CompletableFuture<Void> forEach(Collection<T> items, Function<T, CompletableFuture<Void>> request) {
        return context.resume(Futures.allOf(items.stream().map(request).toArray(CompletableFuture[]::new)));
    }
}
