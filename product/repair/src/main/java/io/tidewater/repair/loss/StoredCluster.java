package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.LossGuard;
import io.tidewater.core.log.Replay;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.Views;
import io.tidewater.lake.commit.VersionNames;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;

/** A cluster read straight from its store, whether or not any node is running. Its methods block. */
public final class StoredCluster {
    private final ObjectStore store;
    private final ShardMap map;
    private final List<ShardId> roots;
    private final Replay<ShardState> replay;

    public StoredCluster(ObjectStore store) {
        this.store = store;
        this.map = new ShardMap(await(ClusterFile.open(store)).roots());
        this.roots = map.shards();
        this.replay = new Replay<>(ShardState::new, store, ForkJoinPool.commonPool(), map.roots());
    }

    /** Gives the manifest of each unsplit shard in turn, as far as its log goes. */
    public void forEachState(Consumer<ShardState> action) {
        for (long position = 0; position < HashSpace.SIZE; ) {
            ShardState state = manifestAt(position);
            action.accept(state);
            position = state.shard().end();
        }
    }

    /** Every table with its current base table, in order of name. Their receipts promise no time. */
    public List<Reply.Table> tables() {
        return tables(fault -> {
            throw new TidewaterException(ErrorCode.CORRUPT, fault);
        });
    }

    /** The same, without the tables of damaged shards, each of which is described to {@code faults}. */
    public List<Reply.Table> tables(Consumer<String> faults) {
        return homes(faults).stream().map(Home::table).toList();
    }

    /** A table, and the merges at its home that its base table lacks. */
    public record Home(Reply.Table table, List<Merge> merges) {}

    /** As {@link #tables(Consumer)}. */
    public List<Home> homes(Consumer<String> faults) {
        HighWaterMarks highWater = LogEvidence.positions(store, roots);
        var tables = new ArrayList<Home>();
        for (long position = 0;
                position < HashSpace.SIZE;
                position = map.shardAt(position).end()) {
            try {
                ShardState state = wholeManifestAt(position, highWater);
                state.tablets().stream()
                        .filter(tablet -> tablet.isHome() && !tablet.isDropped())
                        .map(home -> new Home(
                                views(state).table(home),
                                List.copyOf(home.generations().merges())))
                        .forEach(tables::add);
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                faults.accept(e.getMessage());
            }
        }
        tables.sort(Comparator.comparing(home -> home.table().definition().name()));
        return tables;
    }

    public Reply.TabletView tablet(TableName table, int index) {
        ShardState state = wholeManifestAt(HashSpace.positionOf(table, index), LogEvidence.positions(store, roots));
        var ref = new TabletRef(table, null, index);
        Tablet tablet = state.find(ref);
        if (tablet == null) {
            throw ShardState.noSuchTable(ref).toException();
        }
        return views(state).tablet(tablet);
    }

    /** A short log replays to an old version, which would pass for the current one. */
    private ShardState wholeManifestAt(long position, HighWaterMarks highWater) {
        ShardState state = manifestAt(position);
        long reached = highWater.owedBy(state.shard());
        if (state.position() < reached) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the log in " + state.folder().log() + " ends at position " + state.position()
                            + ", but had reached " + reached + ". " + LossGuard.ADVICE);
        }
        return state;
    }

    private ShardState manifestAt(long position) {
        while (true) {
            Replay.Result<ShardState> result = await(replay.load(map.shardAt(position)));
            if (result.state().isSplit()) {
                map.markSplit(result.state().shard());
            } else if (!await(replay.isOvertaken(result))) {
                return result.state();
            }
        }
    }

    private Views views(ShardState state) {
        return new Views(state, store, state::writtenAtMillis, (_, base) -> VersionNames.wasFoundMisleading(base));
    }
}
