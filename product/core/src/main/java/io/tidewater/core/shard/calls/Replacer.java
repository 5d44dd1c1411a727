package io.tidewater.core.shard.calls;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.FieldPath;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.RowsRead;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.maintenance.Maintainer;
import io.tidewater.core.shard.maintenance.RemovalJob;
import io.tidewater.core.shard.publish.OwnCheckpoints;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.Tablet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Commits a transaction's parts in place of the rows that pass a filter. The files are split beforehand, while appends go on, so that
 * one record can then drop the old rows, add the new ones and save the cursor. Runs on the loop.
 */
public final class Replacer {
    private static final int BATCHES_AT_ONCE = 16;

    private final ShardContext context;
    private final Publisher publisher;
    private final OwnCheckpoints checkpoints;
    private final Maintainer maintainer;

    public Replacer(ShardContext context, Publisher publisher, OwnCheckpoints checkpoints, Maintainer maintainer) {
        this.context = context;
        this.publisher = publisher;
        this.checkpoints = checkpoints;
        this.maintainer = maintainer;
    }

    /**
     * @param read the pinned name of the receipt whose rows alone may be replaced, if there is one
     * @param publishOwn has the home's own rows published
     * @param possible whether the commit could still count
     */
    CompletableFuture<Void> commit(
            Tablet home,
            Call.CommitParts call,
            @Nullable String read,
            StagedCommit commit,
            Supplier<CompletableFuture<Void>> publishOwn,
            BooleanSupplier possible) {
        String where = Objects.requireNonNull(call.replace());
        TableDefinition table = home.definition();
        return Futures.done()
                .thenRun(() -> requireRight(home, call))
                .thenCompose(_ -> context.resume(Futures.supplyAsync(
                        () -> parse(where, table.schemas().get(namesOf(call, table)), table),
                        context.env().background())))
                .thenCompose(filter -> rowsRead(home, read, filter).thenCompose(rows -> {
                    var replacement = new TableChange.Replacement(
                            where, namesOf(call, table), Removal.of(filter), rows.orElse(null));
                    Supplier<CompletableFuture<Void>> swap =
                            () -> publisher.publish(home, commit, replacement, () -> requireRight(home, call));
                    return requireInside(table, commit, filter)
                            // Every row that was acknowledged before the commit is to be replaced.
                            .thenCompose(_ -> Futures.allOf(publishOwn.get(), checkpoints.fromTablet(1, home)))
                            .thenCompose(_ ->
                                    maintainer.run(home, RemovalJob.before(swap, replacement.removal(), possible)));
                }))
                .thenAccept(_ -> {});
    }

    /** The sender chooses the key, so it must lie in the table's own folders. Only an idle table of format 1 has its version elsewhere. */
    private CompletableFuture<Optional<RowsRead>> rowsRead(Tablet home, @Nullable String read, Filter filter) {
        if (read == null) {
            return Futures.completed(Optional.empty());
        }
        TableDefinition table = home.definition();
        BaseTable current = home.home().base();
        Supplier<TidewaterException> unknown = () -> new TidewaterException(
                ErrorCode.BAD_POSITION,
                "read is not the pinned name of a receipt of " + table.name()
                        + ", or that receipt has expired, so nothing was replaced or stored. Take a checkpoint, read it, and commit before it expires");
        String key = PinnedName.metadataKey(table.name(), read)
                .filter(named -> named.startsWith(TableFolders.of(table).stem()) || named.equals(current.metadataKey()))
                .filter(named -> context.env().store().buckets().numberOf(named).isPresent())
                .orElseThrow(unknown);
        return context.resume(context.env().lake().countIn(table, key, filter)).thenApply(rows -> {
            RowsRead found = rows.orElseThrow(unknown);
            if (found.sequence() > 0) {
                // This refuses a version from history that an accepted loss has undone.
                current.sequenceOf(table, found.position().toString(), found.position());
            }
            return rows;
        });
    }

    /** The filter follows its columns through renames, as the holder's rows do. After any other change it is a conflict. */
    private static Filter parse(String where, Schema then, TableDefinition table) {
        Schema now = table.schema();
        Filter meant = Filter.parse(where, then);
        if (!then.equals(now) && meant.paths().stream().allMatch(column -> column.isAtMostRenamedIn(now))) {
            return Filter.parse(Filter.renamed(where, then, now), now);
        }
        for (FieldPath column : meant.paths()) {
            if (!column.isUnchangedIn(now)) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "column %s of %s has changed since this holder read the table, so nothing was replaced or stored. Open the transaction again, and give the filter by the columns that the table has now"
                                .formatted(column, table.name()));
            }
        }
        return meant;
    }

    /** A column that has since taken a name from the filter is not the one that the holder means. */
    private static int namesOf(Call.CommitParts call, TableDefinition table) {
        return call.schemaId() == null
                ? table.schemaId()
                : table.history().lastWithNamesOf(table.upTo(call.schemaId()).schemaId());
    }

    private static void requireRight(Tablet home, Call.CommitParts call) {
        if (home.definition().primaryKey() != null) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    call.table()
                            + " has a primary key, so a commit cannot replace its rows by a filter, and nothing was stored. Append the new rows, and delete the keys that are to go");
        }
        if (call.needsPermit() && !home.definition().rules().writersMayReplace()) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN,
                    "replacing rows of " + call.table()
                            + " needs the admin role, unless an admin has run `tidewater table allow-replace "
                            + call.table() + "`");
        }
    }

    /** Such rows would stay when the same replacement is made again, and so be doubled. */
    private CompletableFuture<Void> requireInside(TableDefinition table, StagedCommit commit, Filter filter) {
        CompletableFuture<Long> outside = Futures.completed(0L);
        for (List<StagedBatch> some : commit.batches().stream()
                .gather(Gatherers.windowFixed(BATCHES_AT_ONCE))
                .toList()) {
            outside = outside.thenCompose(before -> context.resume(Futures.all(some.stream()
                                    .map(batch -> context.stagedLists().fetch(batch.listKey()))
                                    .toList())
                            .thenCompose(lists -> context.env()
                                    .lake()
                                    .countOutside(
                                            table,
                                            lists.stream().flatMap(List::stream).toList(),
                                            filter)))
                    .thenApply(rows -> before + rows));
        }
        return outside.thenAccept(rows -> {
            if (rows > 0) {
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS,
                        rows + " of the commit's " + commit.rows()
                                + " rows do not pass the filter that it replaces by, so nothing was committed");
            }
        });
    }
}
