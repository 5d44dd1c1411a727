package io.tidewater.core.claim;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.core.cluster.Heartbeat;
import io.tidewater.core.layout.ClusterFile;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.layout.ShardMap;
import io.tidewater.core.manifest.Manifest;
import io.tidewater.core.manifest.Mending;
import io.tidewater.core.manifest.Snapshot;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;

/**
 * Finds the shards whose logs have lost objects, and lets them carry on from what is left. No node may be running. Its
 * methods block.
 */
public final class Salvage {
    /** A log that is whole through {@code kept}, and is known to have reached {@code reached}. */
    public record Loss(String shard, long kept, long reached) {}

    private final ObjectStore store;
    private final Witness witness;
    private final Replay replay;
    private final List<ShardId> roots;

    public Salvage(ObjectStore store) {
        this.store = store;
        this.witness = new Witness(store);
        this.roots = new ShardMap(await(ClusterFile.open(store)).roots()).shards();
        this.replay = new Replay(store, ForkJoinPool.commonPool(), roots.size());
    }

    /** What each node last said. Two readings some seconds apart are equal only if every node has stopped. */
    public List<NodeStatus> heartbeats() {
        return await(store.list(Keys.NODES)).stream()
                .flatMap(key -> await(Heartbeat.fetch(store, Keys.addressOf(key))).stream())
                .map(Heartbeat::status)
                .toList();
    }

    /** Changes nothing. */
    public List<Loss> losses() {
        heartbeats().forEach(witness::saw);
        var losses = new ArrayList<Loss>();
        for (ShardId root : roots) {
            await(witness.readMarks(root));
            findLosses(root, 0, losses);
        }
        return losses;
    }

    private void findLosses(ShardId shard, long origin, List<Loss> losses) {
        List<Long> snapshots = positionsUnder(Keys.snapshotsOf(shard));
        long kept = snapshots.isEmpty() ? origin : snapshots.getLast();
        long reached = witness.reached(shard);
        for (long position : positionsUnder(Keys.logOf(shard))) {
            kept = position == kept + 1 ? position : kept;
            reached = Math.max(reached, position);
        }
        Manifest whole = positionsUnder(Keys.logOf(shard)).stream().allMatch(atMost(kept)) ? load(shard) : null;
        if (whole != null && Mending.lacksRows(whole)) {
            reached = Math.max(reached, kept + 1);
        }
        if (whole != null && whole.isSplit()) {
            for (ShardId child : shard.children()) {
                findLosses(child, kept, losses);
            }
        } else if (kept < reached) {
            losses.add(new Loss(shard.name(), kept, reached));
        }
    }

    private static Predicate<Long> atMost(long most) {
        return position -> position <= most;
    }

    /**
     * Gives up the losses for good. If it is cut short it can be run again, since the shards that lost go last.
     *
     * @return the tables that have lost rows which their streams' offsets still count
     */
    public Set<TableName> accept(List<Loss> losses) {
        var holed = new TreeSet<TableName>();
        var lost = new HashMap<String, Loss>();
        for (Loss loss : losses) {
            lost.put(loss.shard(), loss);
            await(witness.keep(loss.shard(), loss.reached()));
            ShardId shard = ShardId.parse(loss.shard(), roots.size());
            discardBeyond(shard, loss.kept());
            Manifest left = load(shard);
            if (Mending.lacksRows(left)) {
                holed.addAll(Mending.forgetMissingRows(left));
                save(left);
            }
        }
        var manifests = new ArrayList<Manifest>();
        new StoredCluster(store).forEachManifest(manifests::add);
        holed.addAll(new Mending(manifests).reconcile());
        manifests.sort(Comparator.comparing(
                manifest -> lost.containsKey(manifest.shard().name())));
        for (Manifest manifest : manifests) {
            if (lost.containsKey(manifest.shard().name())) {
                Mending.forgetUploads(manifest);
            }
            Mending.leap(manifest, witness.reached(manifest.shard()));
            save(manifest);
        }
        return holed;
    }

    private void save(Manifest manifest) {
        Snapshot snapshot = manifest.snapshot();
        await(store.upload(snapshot.key(), snapshot.encode()));
    }

    /**
     * What follows a hole can never be replayed, and nor can the children of a split that is lost. Trash that the lost part
     * filed may name objects that are in use again, so the shard's is forgotten, and what it lists is left as strays.
     */
    private void discardBeyond(ShardId shard, long kept) {
        await(store.delete(await(store.list(Keys.logOf(shard), Keys.log(shard, kept), Integer.MAX_VALUE))));
        await(store.delete(await(store.list(Keys.trashOf(shard))).stream()
                .filter(key -> key.contains("-" + shard))
                .toList()));
        for (ShardId child : shard.children()) {
            await(store.delete(await(store.list(Keys.SHARDS + child.name()))));
        }
    }

    private Manifest load(ShardId shard) {
        return await(replay.loadWhatIsLeft(shard)).manifest();
    }

    private List<Long> positionsUnder(String prefix) {
        return await(store.list(prefix)).stream().map(Keys::numberIn).toList();
    }
}
