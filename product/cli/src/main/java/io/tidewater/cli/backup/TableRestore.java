package io.tidewater.cli.backup;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.api.wire.Call;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.ProgressBar;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.scan.Scan;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.TransactionWriter;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.repair.copy.TabletImage;
import io.tidewater.repair.restore.OneTable;
import io.tidewater.repair.restore.RestoringTransaction;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings one table into a running cluster, as a job would: it creates the table, stages the rows, and commits them in one step. So nothing
 * is written into the cluster's buckets behind its nodes' backs (journal/decisions/repair/restoring-one-table.md).
 *
 * @param backup names the backup, unless the source is a cluster, whose state has no name
 */
record TableRestore(
        Session session,
        Terminal terminal,
        TableName target,
        @Nullable String backup) {
    /** Their names and cursors fit in one call. */
    private static final int WRITERS_AT_ONCE = 100;

    private static final int KEYS_AT_ONCE = 10_000;

    /** Rows that are all staged, or with no writer were committed by an earlier run. */
    record Staged(@Nullable TransactionWriter writer, long rows, long rowsCounted, TableDefinition source) {}

    Staged stage(OneTable source) {
        TableDefinition model = source.image().definition();
        String name = RestoringTransaction.nameFor(model);
        Tables tables = session.tables();
        Tables.Creation creation =
                session.await(tables.unlessItExists(target, () -> tables.createLike(target, model, null, null)));
        TableDefinition table = creation.table().definition();
        Optional<TransactionState> earlier = session
                .await(session.transactions().list(target))
                .stream()
                .filter(each -> each.name().equals(name))
                .findFirst();
        if (backup != null
                && earlier.filter(run -> RestoringTransaction.isFrom(run, backup))
                        .isPresent()) {
            long restored = earlier.orElseThrow().rows();
            if (!holdsJustTheRowsOf(source)) {
                throw new TidewaterException(
                        ErrorCode.TABLE_EXISTS,
                        "table \"" + target + "\" was restored from this backup, and has changed since."
                                + " Give another name with --as, or drop it first");
            }
            return new Staged(null, restored, 0, model);
        }
        if (!creation.isNew()
                && !(isShapedLike(table, model)
                        && earlier.map(run -> run.commits() == 0).orElseGet(this::isUnused))) {
            throw new TidewaterException(
                    ErrorCode.TABLE_EXISTS,
                    "table \"" + target + "\" already exists. Give another name with --as, or drop it first");
        }
        TransactionWriter writer = session.await(session.transactions().open(target, name));
        if (writer.commits() > 0 || !writer.table().id().equals(table.id())) {
            throw new TidewaterException(ErrorCode.TABLE_EXISTS, "someone else has just restored or created " + target);
        }
        // The rows may be wanted just because they have expired.
        session.await(tables.change(table, new DefinitionChange.SetRetention(null)));
        source.image().tablets().forEach(tablet -> adoptWriters(tablet, model, table));

        long rowsCounted = rowsCountedByWriters();
        var bar = new ProgressBar(terminal, "Staging", 0);
        var rows = new AtomicLong();
        source.forEachBatch(batch -> {
            session.await(writer.append(batch));
            bar.show(rows.addAndGet(batch.rowCount()));
        });
        return new Staged(writer, rows.get(), rowsCounted, model);
    }

    void commit(Staged staged) {
        if (staged.writer != null) {
            session.await(staged.writer.commit(RestoringTransaction.cursorOf(backup, staged.rowsCounted)));
        }
        // A small commit goes through the log, and stock readers should have it too.
        session.await(session.checkpoints().checkpoint(target));
    }

    /** No count or position tells: a job may have written beside the restore, and as many rows may have been deleted. */
    private boolean holdsJustTheRowsOf(OneTable source) {
        var difference = new AtomicLong();
        source.forEachBatch(batch -> difference.addAndGet(hashInAnyOrder(batch)));
        try (Scan scan = session.scans().read(target, ScanRequest.all(), session::await)) {
            if (!scan.schema().equals(source.image().definition().schema())) {
                return false;
            }
            scan.forEach(batch -> difference.addAndGet(-hashInAnyOrder(batch)));
        }
        return difference.get() == 0;
    }

    private static long hashInAnyOrder(RowBatch rows) {
        return IntStream.range(0, rows.rowCount())
                .mapToLong(row -> BatchDigest.of(rows.schema(), BatchCodec.encode(rows.slice(row, row + 1)))
                        .all())
                // A digest adds up its values' hashes, so unmixed it would miss two rows that have swapped a value.
                .map(digest -> new SplittableRandom(digest).nextLong())
                .sum();
    }

    private static boolean isShapedLike(TableDefinition table, TableDefinition model) {
        return !table.id().equals(model.id())
                && table.schema().equals(model.schema())
                && table.tablets() == model.tablets();
    }

    /** The table is asked, since a killed run may have given it writers that this source no longer has. */
    private long rowsCountedByWriters() {
        return session.await(session.streams().list(target)).stream()
                        .mapToLong(StreamState::nextOffset)
                        .sum()
                + session.await(session.transactions().list(target)).stream()
                        .mapToLong(each -> each.rows() - RestoringTransaction.rowsCountedAgain(each))
                        .sum();
    }

    /** As a run leaves it that is killed right after the creation. */
    private boolean isUnused() {
        return session.await(session.tables().stats(target)).rows() == 0
                && session.await(session.streams().list(target)).isEmpty()
                && session.await(session.transactions().list(target)).isEmpty();
    }

    /** Before the rows, so that a job which starts too soon still resumes from its cursor. */
    private void adoptWriters(TabletImage tablet, TableDefinition model, TableDefinition table) {
        tablet.streams().stream()
                .map(stream -> new StreamState(stream.name(), 0, stream.nextOffset(), stream.cursor(), stream.epoch()))
                .gather(Gatherers.windowFixed(WRITERS_AT_ONCE))
                .forEach(some -> session.await(session.call(
                        new Call.AdoptWriters(target, table.id(), tablet.index(), some, List.of(), List.of(), null))));
        tablet.keys().stream()
                .map(key -> key.state(model.schemaId()))
                .gather(Gatherers.windowFixed(KEYS_AT_ONCE))
                .forEach(some -> session.await(session.call(new Call.AdoptWriters(
                        target, table.id(), tablet.index(), List.of(), List.of(), List.of(), some))));
        tablet.transactions().stream()
                .gather(Gatherers.windowFixed(WRITERS_AT_ONCE))
                .forEach(some -> session.await(session.call(new Call.AdoptWriters(
                        target,
                        table.id(),
                        tablet.index(),
                        List.of(),
                        some.stream().map(SavedTransaction::state).toList(),
                        some.stream()
                                .filter(SavedTransaction::stopped)
                                .map(SavedTransaction::name)
                                .toList(),
                        null))));
    }
}
