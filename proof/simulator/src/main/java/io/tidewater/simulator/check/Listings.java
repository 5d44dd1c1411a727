package io.tidewater.simulator.check;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Holds each listing against the tables that the logs had while it ran. */
public final class Listings implements SimulatedStore.Observer {
    private final World world;
    private final TrueHistory history;
    private final Losses losses;
    private final List<Runnable> watchers = new ArrayList<>();

    Listings(World world, TrueHistory history, Losses losses) {
        this.world = world;
        this.history = history;
        this.losses = losses;
    }

    public CompletableFuture<List<TableName>> check(Supplier<CompletableFuture<List<TableName>>> listing) {
        long began = world.steps();
        Set<TableName> always = names();
        Set<TableName> ever = names();
        Runnable watcher = () -> {
            Set<TableName> now = names();
            always.retainAll(now);
            ever.addAll(now);
        };
        watchers.add(watcher);
        return listing.get().whenComplete((_, _) -> watchers.remove(watcher)).thenApply(listed -> {
            always.stream().filter(table -> !listed.contains(table)).forEach(table -> fail("lacks", table, began));
            listed.stream().filter(table -> !ever.contains(table)).forEach(table -> fail("still has", table, began));
            return listed;
        });
    }

    private void fail(String how, TableName table, long began) {
        if (!losses.touchedSince(table, began)) {
            world.fail(Promise.ListingsAreCurrent.broken(
                    "a listing that began at step " + began + " " + how + " " + table));
        }
    }

    private Set<TableName> names() {
        return new TreeSet<>(
                history.tables().stream().map(TableDefinition::name).toList());
    }

    @Override
    public void stored(StoreRequest request) {
        if (!watchers.isEmpty() && history.shardOf(request.key()).isPresent()) {
            watchers.forEach(Runnable::run);
        }
    }
}
