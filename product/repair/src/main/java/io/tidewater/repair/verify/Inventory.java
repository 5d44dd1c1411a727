package io.tidewater.repair.verify;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.format.snapshot.UploadEpoch;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster's keys, and what the checks have found each upload to be. Thread-safe. */
final class Inventory {
    private final NavigableSet<String> keys = new TreeSet<>();
    private final List<String> heartbeatFolders;
    private final Map<String, List<String>> byEpoch = new HashMap<>();
    private final Map<String, Long> lastEpochs = new HashMap<>();
    private final Set<String> used = ConcurrentHashMap.newKeySet();
    private final Set<String> doomed = ConcurrentHashMap.newKeySet();
    private final Set<String> lingering = ConcurrentHashMap.newKeySet();
    private final Set<String> uncommitted = ConcurrentHashMap.newKeySet();

    /** Nearly all keys are uploads, and a listing's pages come one by one, so they are listed in parts. */
    Inventory(ObjectStore store, List<ShardId> roots) {
        // First, so that whatever a running node commits while the rest is listed shows as a change to these.
        keys.addAll(await(store.list(Keys.SHARDS)));
        heartbeatFolders = IntStream.range(0, store.buckets().first())
                .mapToObj(Keys::heartbeatsIn)
                .toList();
        var prefixes = Stream.of(
                        Stream.of(Keys.CLUSTER, Keys.TRASH),
                        heartbeatFolders.stream(),
                        roots.stream().map(root -> Keys.UPLOADS + root),
                        IntStream.range(0, 16).mapToObj(digit -> TableFolders.ALL + Integer.toHexString(digit)))
                .flatMap(some -> some);
        await(Futures.all(prefixes.map(store::list).toList())).forEach(keys::addAll);
        for (String key : under(Keys.UPLOADS)) {
            UploadKey.of(key).ifPresent(origin -> {
                byEpoch.computeIfAbsent(origin.uploadsOfEpoch(), _ -> new ArrayList<>())
                        .add(key);
                lastEpochs.merge(origin.shard(), origin.epoch(), Math::max);
            });
        }
    }

    /** The last epoch of this shard that has stored anything, or 0. */
    long lastEpochOf(ShardId shard) {
        return lastEpochs.getOrDefault(shard.name(), 0L);
    }

    int size() {
        return keys.size();
    }

    NavigableSet<String> under(String prefix) {
        return keys.subSet(prefix, true, prefix + Character.MAX_VALUE, false);
    }

    /** Every bucket's copies. */
    List<String> heartbeats() {
        return heartbeatFolders.stream()
                .flatMap(folder -> under(folder).stream())
                .toList();
    }

    /** Something current refers to this key. */
    void use(String key) {
        used.add(key);
    }

    /** A node will delete this key, or these folders, without a further look. */
    void doom(String key) {
        doomed.addAll(TableFolders.named(key).isPresent() ? under(key) : Set.of(key));
    }

    /** A node will delete this key once nothing uses it. */
    void linger(String key) {
        lingering.add(key);
    }

    void disown(String key) {
        uncommitted.add(key);
    }

    /** Notes the epoch's uploads that its ledger does not have, wherever they lie. */
    void disown(UploadEpoch epoch) {
        byEpoch.getOrDefault(epoch.uploads(), List.of()).stream()
                .filter(key ->
                        epoch.isUncommitted(UploadKey.of(key).orElseThrow().number()))
                .forEach(uncommitted::add);
    }

    /** Keys in use that a collector or a sweep would delete. */
    List<String> endangered() {
        return used.stream()
                .filter(key -> doomed.contains(key) || uncommitted.contains(key))
                .toList();
    }

    List<String> trash() {
        return unused().filter(this::isTrash).toList();
    }

    List<String> orphans() {
        return unused().filter(key -> !isTrash(key) && uncommitted.contains(key))
                .toList();
    }

    List<String> strays() {
        return unused().filter(key -> !isTrash(key) && !uncommitted.contains(key))
                .toList();
    }

    private Stream<String> unused() {
        return under(Keys.UPLOADS).stream().filter(key -> !used.contains(key));
    }

    private boolean isTrash(String key) {
        return doomed.contains(key) || lingering.contains(key);
    }
}
