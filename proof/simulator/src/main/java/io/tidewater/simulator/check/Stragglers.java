package io.tidewater.simulator.check;

import io.tidewater.core.Settings;
import io.tidewater.core.layout.Keys;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the uploads that no sweep is promised to delete, because they landed after it had looked. With default settings
 * that takes minutes or a day, but the waiting periods of a simulated run are often shorter than its delays.
 */
final class Stragglers implements SimulatedStore.Observer {
    private final World world;
    private final TrueHistory history;
    private final long graceNanos;
    private final Set<String> listed = new HashSet<>();
    private final Set<String> deleted = new HashSet<>();
    private final Set<String> tooLate = new HashSet<>();

    Stragglers(World world, TrueHistory history, Settings settings) {
        this.world = world;
        this.history = history;
        this.graceNanos = settings.retention().toNanos() / 12;
    }

    boolean includes(String key) {
        return tooLate.contains(key);
    }

    @Override
    public void sent(StoreRequest request) {
        if (request.verb() == StoreRequest.Verb.LIST) {
            listed.add(request.key());
        }
    }

    @Override
    public void deleted(Host sender, String key) {
        deleted.add(key);
    }

    @Override
    public void stored(StoreRequest request) {
        String key = request.key();
        if (!key.startsWith(Keys.UPLOADS)) {
            return;
        }
        String epoch = key.substring(0, key.lastIndexOf('/') + 1);
        boolean slow = world.nowNanos() - request.sentAtNanos() >= graceNanos;
        if (deleted.contains(key) || (listed.contains(epoch) && (slow || hasEnded(epoch)))) {
            world.coverage().count("an upload landed after a sweep had looked for it");
            tooLate.add(key);
        }
    }

    private boolean hasEnded(String epoch) {
        return history.manifests().stream()
                .noneMatch(manifest ->
                        Keys.uploadsOf(manifest.shard(), manifest.epoch()).equals(epoch));
    }
}
