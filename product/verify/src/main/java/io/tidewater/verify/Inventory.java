package io.tidewater.verify;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.time.Futures;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The cluster's keys, and what the checks have found each upload to be. Thread-safe. */
final class Inventory {
    private final NavigableSet<String> keys = new TreeSet<>();
    private final Set<String> used = ConcurrentHashMap.newKeySet();
    private final Set<String> doomed = ConcurrentHashMap.newKeySet();
    private final Set<String> lingering = ConcurrentHashMap.newKeySet();
    private final Set<String> uncommitted = ConcurrentHashMap.newKeySet();

    /** Nearly all keys are uploads, and a listing's pages come one by one, so each first shard gets its own. */
    Inventory(ObjectStore store, List<ShardId> roots) {
        var prefixes = Stream.concat(
                Stream.of(Keys.CLUSTER, Keys.NODES, Keys.SHARDS, Keys.TRASH),
                roots.stream().map(root -> Keys.UPLOADS + root));
        await(Futures.all(prefixes.map(store::list).toList())).forEach(keys::addAll);
    }

    int size() {
        return keys.size();
    }

    NavigableSet<String> under(String prefix) {
        return keys.subSet(prefix, true, prefix + Character.MAX_VALUE, false);
    }

    /** Something current refers to this key. */
    void use(String key) {
        used.add(key);
    }

    /** A node will delete this key without a further look. */
    void doom(String key) {
        doomed.add(key);
    }

    /** A node will delete this key once nothing uses it. */
    void linger(String key) {
        lingering.add(key);
    }

    void disown(String key) {
        uncommitted.add(key);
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
