package io.tidewater.core.shard.state;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A shard's tablets as replies. They are true of the instant at which its last object was stored. */
public final class Views {
    private final ShardState state;
    private final ObjectStore store;
    private final LongSupplier readableUntilMillis;
    private final BiPredicate<TableDefinition, BaseTable> isWithheld;

    /** @param isWithheld whether a version's location could lead a stock reader to wrong rows */
    public Views(
            ShardState state,
            ObjectStore store,
            LongSupplier readableUntilMillis,
            BiPredicate<TableDefinition, BaseTable> isWithheld) {
        this.isWithheld = isWithheld;
        this.state = state;
        this.store = store;
        this.readableUntilMillis = readableUntilMillis;
    }

    /** The version was current when the last object was sent, and its files outlive its successor by the retention. */
    public Receipt receipt(Tablet home) {
        BaseTable base = home.home().base();
        var receipt = new Receipt(
                home.ref().table(),
                home.definition().id(),
                store.locationOf(base.metadataKey()),
                base.snapshotId(),
                readableUntilMillis.getAsLong(),
                home.numbering().shown(home.home().published()),
                base.position(home.definition()).toString());
        return isWithheld.test(home.definition(), base) ? receipt.withheld() : receipt;
    }

    public Reply.Table table(Tablet home) {
        return new Reply.Table(home.definition(), home.home().base(), receipt(home));
    }

    /** Without what only a running owner knows. */
    public Reply.TabletView tablet(Tablet tablet) {
        return tablet(tablet, false, false, null, null);
    }

    public Reply.TabletView tablet(
            Tablet tablet,
            boolean withRows,
            boolean withoutSchemas,
            Reply.@Nullable Progress progress,
            NodeStatus.@Nullable Stall stall) {
        Generations rows = tablet.generations();
        GenerationNumbering numbering = tablet.numbering();
        List<Generation> generations = (withRows ? rows.unmergedForAScan() : rows.unmergedWithoutRows())
                .stream()
                        .map(all -> new Generation(
                                numbering.shown(all.number()),
                                all.rows(),
                                all.bytes(),
                                all.openedAtMillis(),
                                all.packed(),
                                withRows ? all.logged() : List.of()))
                        .toList();
        List<Merge> merges = rows.merges().stream()
                .map(merge -> new Merge(
                        merge.tablet(), numbering.shown(merge.from()), numbering.shown(merge.to()), merge.files()))
                .toList();
        LogRecord.Claim claim = state.claim();
        return new Reply.TabletView(
                withoutSchemas ? tablet.definition().withSchemas(List.of()) : tablet.definition(),
                tablet.index(),
                state.shard().name(),
                state.epoch(),
                claim == null ? "" : claim.address(),
                numbering.shown(rows.retiredThrough()),
                merges,
                generations,
                numbering.shown(rows.open()),
                tablet.isHome() ? table(tablet) : null,
                progress,
                stall);
    }
}
