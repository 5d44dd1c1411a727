package io.tidewater.repair.loss;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.commit.VersionNames;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Makes, with no node, the versions that a look-up would have asked for. They lie in a folder of their own and no record names
 * them, so nodes that are running, or that come back, neither build on them nor take them for orphans.
 */
public final class OfflineVersions {
    /** Each takes two reads and three writes of a few kilobytes. */
    private static final int AT_ONCE = 128;

    public record Location(TableName table, String metadataLocation) {}

    private final ObjectStore store;
    private final IcebergLake lake;
    private final long nowMillis;

    public OfflineVersions(ObjectStore store, long nowMillis) {
        this.store = store;
        this.nowMillis = nowMillis;
        this.lake = IcebergLake.forOneCommand(store, Levels.NEWEST);
    }

    /**
     * Where each table has a version with its home's merges. One whose version cannot be stored keeps its last, and is described to
     * {@code faults}, on any thread. It blocks.
     */
    public List<Location> of(List<StoredCluster.Home> homes, Consumer<String> faults) {
        return Futures.await(LakeStore.inTurns(homes, AT_ONCE, home -> {
            TableName name = home.table().definition().name();
            String last = home.table().receipt().metadataLocation();
            return (home.merges().isEmpty() ? Futures.completed(last) : build(home))
                    .exceptionally(failure -> {
                        faults.accept(
                                name + " is listed without its newest merges, since their version could not be stored: "
                                        + TidewaterException.from(failure).getMessage());
                        return last;
                    })
                    .thenApplyAsync(location -> new Location(name, location));
        }));
    }

    private CompletableFuture<String> build(StoredCluster.Home home) {
        TableDefinition table = home.table().definition();
        return lake.commit(
                        table,
                        home.table().base(),
                        new TableChange.Append(home.merges()),
                        TableFolders.of(table).offlineAt(nowMillis),
                        nowMillis,
                        this::upload)
                .thenCompose(version -> upload(version.uploads()).thenApply(_ -> locationOf(home, version.base())));
    }

    private String locationOf(StoredCluster.Home home, BaseTable base) {
        Receipt last = home.table().receipt();
        var built = new Receipt(
                last.table(),
                last.tableId(),
                store.locationOf(base.metadataKey()),
                base.snapshotId(),
                last.readableUntilMillis(),
                last.published(),
                last.position());
        return (VersionNames.wasFoundMisleading(base) ? built.withheld() : built).metadataLocation();
    }

    private CompletableFuture<Void> upload(List<Lake.Upload> objects) {
        return Futures.allOf(objects.stream()
                .map(object -> store.upload(object.key(), object.bytes()))
                .toArray(CompletableFuture[]::new));
    }
}
