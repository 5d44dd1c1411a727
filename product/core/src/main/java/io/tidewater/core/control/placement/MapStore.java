package io.tidewater.core.control.placement;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** The row of {@link ClusterMap}s in the first bucket. It is read only when a peer has a newer one. Runs on the loop. */
final class MapStore {

    /** A reader is seldom further behind than this, and otherwise lists the folder. */
    private static final int MAPS_KEPT = 4;

    private final Environment env;
    private final Duration pause;
    private ClusterMap newest = ClusterMap.empty(0);
    private boolean listed;
    private boolean busy;

    /** @param pause how long the store is left alone after it has failed */
    MapStore(Environment env, Duration pause) {
        this.env = env;
        this.pause = pause;
    }

    ClusterMap newest() {
        return newest;
    }

    boolean isBusy() {
        return busy;
    }

    /** Whether the store may hold a newer map, given the highest number that any node has told of. */
    boolean isBehind(long heard) {
        return !listed || heard > newest.number();
    }

    /** A map that is lost or damaged counts as empty, so that the row goes on after it. */
    CompletableFuture<Void> catchUp(long heard) {
        return keep((heard == 0 ? Futures.completed(Optional.<ClusterMap>empty()) : read(heard))
                .thenCompose(found -> found.map(Futures::completed).orElseGet(() -> readLast(heard))));
    }

    private CompletableFuture<ClusterMap> readLast(long heard) {
        return stored().thenCompose(keys -> {
            long last = keys.isEmpty() ? 0 : Keys.numberIn(keys.getLast());
            return last <= heard
                    ? Futures.completed(ClusterMap.empty(heard))
                    : read(last).thenApply(found -> found.orElse(ClusterMap.empty(last)));
        });
    }

    /** Stores the map, or learns the one that another node has stored under its number. */
    CompletableFuture<Void> write(ClusterMap next) {
        long number = next.number();
        boolean claims = !Objects.equals(next.placer(), newest.placer());
        return keep(Futures.supplyAsync(
                        () -> Envelope.MAP.write(next, env.level().current()), env.background())
                .thenCompose(bytes -> env.store().create(Keys.map(number), bytes))
                .thenApplyAsync(
                        rival -> {
                            if (rival.isEmpty() && number > MAPS_KEPT) {
                                trim(number - MAPS_KEPT, claims);
                            }
                            return rival.map(bytes -> decode(number, bytes)).orElse(next);
                        },
                        env.loop()));
    }

    /** A new placer also deletes whatever earlier ones have left. */
    private void trim(long through, boolean all) {
        (all ? stored() : Futures.completed(List.of(Keys.map(through))))
                .thenCompose(keys -> env.store()
                        .delete(keys.stream()
                                .filter(key -> Keys.numberIn(key) <= through)
                                .toList()));
    }

    private CompletableFuture<List<String>> stored() {
        return env.store()
                .list(Keys.MAPS)
                .thenApply(keys -> keys.stream().filter(Keys::isMap).toList());
    }

    private CompletableFuture<Optional<ClusterMap>> read(long number) {
        return env.store()
                .find(Keys.map(number))
                .thenApplyAsync(found -> found.map(bytes -> decode(number, bytes)), env.loop());
    }

    private static ClusterMap decode(long number, byte[] bytes) {
        try {
            ClusterMap map = Envelope.MAP.read(Keys.map(number), bytes, ClusterMap.class);
            return map.number() == number ? map : ClusterMap.empty(number);
        } catch (TidewaterException e) {
            LoggerFactory.getLogger(MapStore.class).warn("the cluster map will be made anew: {}", e.getMessage());
            return ClusterMap.empty(number);
        }
    }

    private CompletableFuture<Void> keep(CompletableFuture<ClusterMap> request) {
        busy = true;
        return env.loop()
                .resume(request)
                .thenAccept(map -> {
                    newest = map;
                    listed = true;
                    busy = false;
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        listed = false;
                        env.loop().schedule(pause, () -> busy = false);
                    }
                });
    }
}
