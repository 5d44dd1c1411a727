package io.tidewater.simulator.check;

import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.runtime.Settings;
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
    private final Set<String> emptied = new HashSet<>();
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
            if (request.key().startsWith(TableFolders.ALL) && request.key().endsWith("/")) {
                emptied.add(request.key().substring(0, request.key().lastIndexOf('-') + 1));
            }
        }
    }

    @Override
    public void deleted(Host sender, String key) {
        deleted.add(key);
    }

    @Override
    public void stored(StoreRequest request) {
        String key = request.key();
        UploadKey origin = UploadKey.of(key).orElse(null);
        if (origin == null) {
            return;
        }
        String epoch = origin.uploadsOfEpoch();
        String folder = key.substring(0, key.lastIndexOf('/') + 1);
        boolean ofTable = key.startsWith(TableFolders.ALL);
        String uploads = ofTable ? TableFolders.uploadsIn(folder, epoch) : folder;
        boolean slow = world.nowNanos() - request.sentAtNanos() >= graceNanos;
        // A sweep lists the epoch's own prefix first, when it has chosen which folders to list.
        if (deleted.contains(key)
                || (ofTable && emptied.stream().anyMatch(key::startsWith))
                || (listed.contains(epoch) && hasEnded(epoch))
                || (listed.contains(Keys.upload(uploads, origin.number())) && slow)) {
            world.coverage().count("an upload landed after a sweep had looked for it");
            tooLate.add(key);
        }
    }

    private boolean hasEnded(String epoch) {
        return history.manifests().stream()
                .noneMatch(state -> Keys.uploadsOf(state.shard(), state.epoch()).equals(epoch));
    }
}
