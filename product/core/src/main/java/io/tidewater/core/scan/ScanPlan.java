package io.tidewater.core.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.shard.state.GenerationNumbering;
import io.tidewater.protocol.routing.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Where every acknowledged row of a table lies, each in exactly one place.
 *
 * @param table the definition to read with, and the base table
 * @param merged files that the base table does not hold yet
 * @param generations rows that are in no file yet
 */
public record ScanPlan(Reply.Table table, List<DataFile> merged, List<Generation> generations) {

    private static final long WATCH_MILLIS = 2_000;

    /**
     * Rule R11: the tablets are read first and the base table after them, so that it covers whatever they had retired,
     * and then whatever it covers is left out.
     */
    public static CompletableFuture<ScanPlan> fetch(Caller caller, TableName name, boolean baseOnly) {
        if (baseOnly) {
            return caller.call(new Call.DescribeTable(name, true, true)).thenApply(table -> of(table, List.of()));
        }
        return caller.call(new Call.ReadTablet(name, null, 0, true)).thenCompose(home -> {
            TableDefinition definition = home.definition();
            if (definition.tablets() == 1) {
                ScanPlan plan = of(Objects.requireNonNull(home.table()), List.of(home));
                return definition.primaryKey() == null || plan.isAllInBase()
                        ? Futures.completed(plan)
                        : afterCheckpoint(caller, home);
            }
            var views = new ArrayList<>(List.of(Futures.completed(home)));
            for (int tablet = 1; tablet < definition.tablets(); tablet++) {
                views.add(caller.call(new Call.ReadTablet(name, definition.id(), tablet, true, true)));
            }
            return Futures.all(views)
                    .thenCompose(tablets ->
                            caller.call(new Call.DescribeTable(name)).thenApply(table -> of(table, tablets)));
        });
    }

    /**
     * Keys are resolved only when a version is published, so a scan of a table with a primary key takes a checkpoint and reads that. If it
     * merged on read, a staged commit could later overtake a row that it had shown.
     */
    private static CompletableFuture<ScanPlan> afterCheckpoint(Caller caller, Reply.TabletView home) {
        TableDefinition table = home.definition();
        return caller.call(new Call.Seal(table.name(), table.id(), 0, true))
                .thenCompose(seal -> oncePublished(
                        caller,
                        home,
                        new Call.Watch(
                                table.name(), table.id(), 0, List.of(seal.generation()), WATCH_MILLIS, seal.origin())));
    }

    /** A watch also waits while files are rewritten for stock readers, which a scan need not. So the base table is looked at between watches. */
    private static CompletableFuture<ScanPlan> oncePublished(Caller caller, Reply.TabletView home, Call.Watch watch) {
        return caller.call(new Call.DescribeTable(watch.table(), null, true)).thenCompose(table -> {
            ScanPlan plan = of(table, List.of(home));
            return plan.isAllInBase()
                    ? Futures.completed(plan)
                    : caller.call(watch).thenCompose(progress -> {
                        if (progress.state() == Reply.Progress.State.FAILING) {
                            throw new TidewaterException(
                                    ErrorCode.UNAVAILABLE,
                                    "a scan of " + watch.table() + " needs a checkpoint, which is failing: "
                                            + progress.cause());
                        }
                        return oncePublished(caller, home, watch);
                    });
        });
    }

    private boolean isAllInBase() {
        return merged.isEmpty() && generations.isEmpty();
    }

    private static ScanPlan of(Reply.Table table, List<Reply.TabletView> tablets) {
        var merged = new ArrayList<DataFile>();
        var generations = new ArrayList<Generation>();
        for (Reply.TabletView tablet : tablets) {
            if (!tablet.definition().id().equals(table.definition().id())) {
                throw new TidewaterException(
                        ErrorCode.NO_SUCH_TABLE,
                        "table \"" + table.definition().name() + "\" was dropped during the scan");
            }
            long covered = table.receipt().published().get(tablet.tablet());
            // The base table would seem to cover every generation of the tablet.
            if (GenerationNumbering.isRenumbered(covered, tablet.openGeneration())) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "a loss was accepted during the scan of "
                                + table.definition().name() + ": run it again");
            }
            if (covered < tablet.retiredThrough()) {
                throw new IllegalStateException(table.definition().name() + " tablet " + tablet.tablet()
                        + " retired generation " + tablet.retiredThrough() + ", but its base table ends at " + covered);
            }
            tablet.merges().stream()
                    .filter(merge -> merge.to() > covered)
                    .forEach(merge -> merged.addAll(merge.files()));
            tablet.generations().stream()
                    .filter(generation -> generation.number() > covered)
                    .forEach(generations::add);
        }
        return new ScanPlan(table, merged, generations);
    }
}
