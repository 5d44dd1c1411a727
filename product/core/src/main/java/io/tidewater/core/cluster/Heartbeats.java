package io.tidewater.core.cluster;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.layout.Copies;
import io.tidewater.core.layout.Keys;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The heartbeats in the store. Each is kept in the first bucket and, if there is a second, in that too, so that no one
 * bucket's outage hides who is alive. Thread-safe.
 */
final class Heartbeats {
    private static final Comparator<Heartbeat> AGE = Comparator.<Heartbeat>comparingLong(
                    beat -> beat.status().startedAtMillis())
            .thenComparingLong(beat -> beat.status().beat());

    private final ObjectStore store;
    private final Scheduler loop;
    private final Duration grace;

    /** @param grace how long a bucket is waited for once another has answered */
    Heartbeats(ObjectStore store, Scheduler loop, Duration grace) {
        this.store = store;
        this.loop = loop;
        this.grace = grace;
    }

    /** Succeeds once any copy is stored. */
    CompletableFuture<Void> write(Heartbeat beat) {
        byte[] bytes = beat.encode();
        return Copies.any(keysOf(beat.status().address()).stream()
                .map(key -> store.overwrite(key, bytes))
                .toList());
    }

    /** A node of the last release writes only the first copy, so only the first bucket can say that there is none. */
    CompletableFuture<Optional<Heartbeat>> newest(String address) {
        List<CompletableFuture<Optional<Heartbeat>>> copies = keysOf(address).stream()
                .map(key -> read(key).thenApply(found -> {
                    if (found.isEmpty() && !key.startsWith(Keys.NODES)) {
                        throw new TidewaterException(ErrorCode.UNAVAILABLE, "there is no " + key);
                    }
                    return found;
                }))
                .toList();
        return settle(copies)
                .thenApply(_ -> Copies.answers(copies).stream()
                        .flatMap(Optional::stream)
                        .max(AGE));
    }

    /** Whether a heartbeat at the address is of this run. One copy can say yes, but it takes them all to say no. */
    CompletableFuture<Boolean> show(String address, String run) {
        var shown = new CompletableFuture<Boolean>();
        CompletableFuture.allOf(keysOf(address).stream()
                        .map(key -> read(key).thenAccept(found -> {
                            if (found.isPresent() && found.get().status().run().equals(run)) {
                                shown.complete(true);
                            }
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        shown.complete(false);
                    } else {
                        // Whatever the cause, the call that waits for this may be sent again.
                        shown.completeExceptionally(new TidewaterException(
                                ErrorCode.UNAVAILABLE,
                                "the heartbeat of " + address + " cannot be read: "
                                        + TidewaterException.from(failure).getMessage()));
                    }
                });
        return shown;
    }

    CompletableFuture<Set<String>> addresses() {
        List<CompletableFuture<List<String>>> listings =
                folders().stream().map(store::list).toList();
        return settle(listings)
                .thenApply(_ -> Copies.answers(listings).stream()
                        .flatMap(List::stream)
                        .map(Keys::addressOf)
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    CompletableFuture<Void> delete(String address) {
        return settle(
                keysOf(address).stream().map(key -> store.delete(List.of(key))).toList());
    }

    private CompletableFuture<Optional<Heartbeat>> read(String key) {
        return store.find(key).thenApply(found -> found.map(bytes -> Heartbeat.decode(key, bytes)));
    }

    private CompletableFuture<Void> settle(List<? extends CompletableFuture<?>> requests) {
        return Copies.settle(requests, () -> loop.sleep(grace));
    }

    private List<String> keysOf(String address) {
        return folders().stream().map(folder -> Keys.heartbeat(folder, address)).toList();
    }

    private List<String> folders() {
        return store.buckets().first() == 1 ? List.of(Keys.NODES) : List.of(Keys.NODES, Keys.SPARE_NODES);
    }
}
