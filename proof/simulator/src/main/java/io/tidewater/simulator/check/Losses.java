package io.tidewater.simulator.check;

import io.tidewater.api.table.TableName;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Which tables an accepted loss has touched, and when. Nothing else excuses a missing row or a refused token. */
public final class Losses {
    private final World world;
    private final Map<TableName, Long> lastStepByName = new HashMap<>();
    private final Map<String, Long> lastStepById = new HashMap<>();
    private final Map<TableName, Integer> stoppings = new HashMap<>();
    private final List<TableName> shut = new ArrayList<>();
    private final Map<TableName, Long> lastShutStep = new HashMap<>();

    private long lastStep = -1;

    Losses(World world) {
        this.world = world;
    }

    void accepted() {
        lastStep = world.steps();
    }

    public boolean anySince(long step) {
        return lastStep >= step;
    }

    void touch(TableName table) {
        lastStepByName.put(table, world.steps());
    }

    void touch(TableName table, String tableId) {
        touch(table);
        lastStepById.put(tableId, world.steps());
    }

    void stopStreamsOf(TableName table) {
        stoppings.merge(table, 1, Integer::sum);
    }

    public boolean touchedSince(TableName table, long step) {
        return lastStepByName.getOrDefault(table, -1L) >= step;
    }

    boolean touchedSince(String tableId, long step) {
        return lastStepById.getOrDefault(tableId, -1L) >= step;
    }

    /** The table admits no new stream or transaction until the operator has done this. */
    public void shutUntil(TableName table, CompletableFuture<?> admitted) {
        shut.add(table);
        admitted.whenComplete((_, _) -> {
            shut.remove(table);
            lastShutStep.put(table, world.steps());
        });
    }

    public boolean wasShutSince(TableName table, long step) {
        return shut.contains(table) || lastShutStep.getOrDefault(table, -1L) >= step;
    }

    /** Writers take new names once a table's streams have been stopped, as they would if told to send only what is missing. */
    public String streamName(TableName table, int number) {
        return "s" + number + suffixOf(table);
    }

    /** Whether the stream's offset still has to match its rows. */
    boolean isSound(TableName table, String stream) {
        return stream.endsWith(suffixOf(table));
    }

    private String suffixOf(TableName table) {
        return stoppings.containsKey(table) ? "-after-" + stoppings.get(table) : "";
    }
}
