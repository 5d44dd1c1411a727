package io.tidewater.core.shard;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.table.Maintainer;
import io.tidewater.core.table.PublishWaiters;
import io.tidewater.core.table.Publisher;
import io.tidewater.core.table.RemovalJob;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Commits a transaction's parts in place of the rows that pass a filter. The files are split beforehand, while appends go on, so that
 * one record can then drop the old rows, add the new ones and save the cursor. Runs on the loop.
 */
final class Replacer {
    private static final int BATCHES_AT_ONCE = 16;

    private final ShardContext context;
    private final Publisher publisher;
    private final PublishWaiters waiters;
    private final Maintainer maintainer;

    Replacer(ShardContext context, Publisher publisher, PublishWaiters waiters, Maintainer maintainer) {
        this.context = context;
        this.publisher = publisher;
        this.waiters = waiters;
        this.maintainer = maintainer;
    }

    /**
     * @param publishOwn has the home's own rows published
     * @param possible whether the commit could still count
     */
    CompletableFuture<Void> commit(
            Tablet home,
            Call.CommitParts call,
            StagedCommit commit,
            Supplier<CompletableFuture<Void>> publishOwn,
            BooleanSupplier possible) {
        String where = Objects.requireNonNull(call.replace());
        TableDefinition table = home.definition();
        return Futures.done()
                .thenRun(() -> requireRight(home, call))
                .thenCompose(_ -> context.resume(Futures.supplyAsync(
                        () -> Filter.parse(where, namesOf(call, table)),
                        context.env().background())))
                .thenCompose(filter -> {
                    var replacement = new TableChange.Replacement(where, Removal.of(filter));
                    Supplier<CompletableFuture<Void>> swap = () -> Futures.done()
                            .thenRun(() -> requireRight(home, call))
                            .thenCompose(_ -> publisher.publish(home, commit, replacement));
                    return requireInside(table, commit, filter)
                            .thenCompose(_ -> Futures.allOf(publishOwn.get(), publishOtherTablets(home)))
                            .thenCompose(_ ->
                                    maintainer.run(home, RemovalJob.before(swap, replacement.removal(), possible)));
                })
                .thenAccept(_ -> {});
    }

    /** A column that has since taken a name from the filter is not the one that the holder means. */
    private static Schema namesOf(Call.CommitParts call, TableDefinition table) {
        return call.schemaId() == null
                ? table.schema()
                : table.schemas()
                        .get(table.history()
                                .lastWithNamesOf(table.upTo(call.schemaId()).schemaId()));
    }

    private static void requireRight(Tablet home, Call.CommitParts call) {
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
        Environment env = context.env();
        CompletableFuture<Long> outside = Futures.completed(0L);
        for (List<StagedBatch> some : commit.batches().stream()
                .gather(Gatherers.windowFixed(BATCHES_AT_ONCE))
                .toList()) {
            outside = outside.thenCompose(before -> context.resume(Futures.all(some.stream()
                                    .map(batch -> FileList.fetch(env.store(), batch.listKey(), env.background()))
                                    .toList())
                            .thenCompose(lists -> env.lake()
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

    /** A checkpoint of them, since every row that was acknowledged before the commit is to be replaced. */
    private CompletableFuture<Void> publishOtherTablets(Tablet home) {
        TableDefinition table = home.definition();
        return Futures.all(IntStream.range(1, table.tablets())
                        .mapToObj(index -> context.call(new Call.Seal(table.name(), table.id(), index, true)))
                        .toList())
                .thenCompose(replies -> {
                    List<Long> through = home.numbering()
                            .stored(Stream.concat(
                                            Stream.of(0L), replies.stream().map(Reply.Sealed::generation))
                                    .toList());
                    return waiters.until(home, () -> Receipt.reaches(home.home().published(), through));
                });
    }
}
