package io.tidewater.core.claim;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.layout.ClusterFile;
import io.tidewater.core.layout.ShardMap;
import io.tidewater.core.manifest.Manifest;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.manifest.Views;
import io.tidewater.core.record.TabletRef;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;

/** A cluster read straight from its store, whether or not any node is running. Its methods block. */
public final class StoredCluster {
    private final ObjectStore store;
    private final ShardMap map;
    private final Replay replay;

    public StoredCluster(ObjectStore store) {
        this.store = store;
        this.map = new ShardMap(await(ClusterFile.open(store)).roots());
        this.replay = new Replay(store, ForkJoinPool.commonPool(), map.roots());
    }

    /** Gives the manifest of each unsplit shard in turn. */
    public void forEachManifest(Consumer<Manifest> action) {
        for (long position = 0; position < HashSpace.SIZE; ) {
            Manifest manifest = manifestAt(position);
            action.accept(manifest);
            position = manifest.shard().end();
        }
    }

    /** Every table with its current base table, in order of name. Their receipts promise no time. */
    public List<Reply.Table> tables() {
        var tables = new ArrayList<Reply.Table>();
        forEachManifest(manifest -> manifest.tablets().stream()
                .filter(tablet -> tablet.isHome() && !tablet.isDropped())
                .map(views(manifest)::table)
                .forEach(tables::add));
        tables.sort(Comparator.comparing(table -> table.definition().name()));
        return tables;
    }

    public Reply.TabletView tablet(TableName table, int index) {
        Manifest manifest = manifestAt(HashSpace.positionOf(table, index));
        var ref = new TabletRef(table, null, index);
        Tablet tablet = manifest.find(ref);
        if (tablet == null) {
            throw Manifest.noSuchTable(ref).toException();
        }
        return views(manifest).tablet(tablet, false, false, null);
    }

    private Manifest manifestAt(long position) {
        while (true) {
            Replay.Result result = await(replay.load(map.shardAt(position)));
            if (result.manifest().isSplit()) {
                map.markSplit(result.manifest().shard());
            } else if (!await(replay.isOvertaken(result))) {
                return result.manifest();
            }
        }
    }

    private Views views(Manifest manifest) {
        return new Views(manifest, store, Duration.ZERO);
    }
}
