package io.tidewater.cli.backup;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.SchemaStep;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.TableRules;
import io.tidewater.api.time.Futures;
import io.tidewater.api.transaction.CommittedState;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.ProgressBar;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.scan.Scan;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.TransactionWriter;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.StreamEntry;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.TabletImage;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.restore.OneTable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Brings one table into a running cluster, as a job would: it creates the table, stages the rows, and commits them in one step. So nothing
 * is written into the cluster's buckets behind its nodes' backs (journal/decisions/repair/restoring-one-table.md).
 * Until its last step the table is marked, and takes no other writer. No run carries on in another's table: it drops that.
 */
final class TableRestore {
    /** Their names and cursors fit in one call. */
    private static final int WRITERS_AT_ONCE = 100;

    private static final int KEYS_AT_ONCE = 10_000;

    /** The schemas that a table is created with must also fit in the call that takes them to another tablet. */
    private static final int HISTORY_BYTES = Limits.MAX_REQUEST_BYTES / 2;

    /** Rows that are all staged, or with no writer were committed by an earlier run. */
    record Staged(
            @Nullable TransactionWriter writer,
            long rows,
            long rowsCounted,
            TableDefinition model,
            Provenance source) {}

    private final Session session;
    private final Terminal terminal;
    private final TableName target;

    /** The table that this run last created. */
    private volatile @Nullable TableDefinition own;

    TableRestore(Session session, Terminal terminal, TableName target) {
        this.session = session;
        this.terminal = terminal;
        this.target = target;
    }

    Staged run(Source source, TableName name, Workshop shop) {
        Staged staged;
        try {
            staged = Futures.await(OneTable.read(source, name, shop, this::stage));
        } catch (TidewaterException failure) {
            TableDefinition unfinished = own;
            if (unfinished != null && !failure.code().retryable()) {
                session.await(drop(unfinished).exceptionally(_ -> new Reply.Done()));
            }
            throw failure;
        }
        if (staged.writer != null) {
            session.await(staged.writer.commit(RestoringTransaction.cursorOf(staged.source, staged.rowsCounted)));
            change(staged.writer.table(), new DefinitionChange.FinishRestore());
        }
        // A small commit goes through the log, and stock readers should have it too.
        session.await(session.checkpoints().checkpoint(target));
        return staged;
    }

    private Staged stage(OneTable from) {
        TableDefinition model = from.image().definition();
        Tables.Creation creation = create(model, RestoringTransaction.markOf(model, from.source()));
        if (!creation.isNew()) {
            return new Staged(null, rowsOfAnEarlierRun(from), 0, model, from.source());
        }
        own = creation.table().definition();
        TableDefinition table = repeatChanges(creation.table().definition(), model);
        TransactionWriter writer =
                session.await(session.transactions().open(target, RestoringTransaction.nameFor(model)));
        if (!writer.table().id().equals(table.id())) {
            throw taken("has just been restored or created by someone else");
        }
        from.image().tablets().forEach(tablet -> adoptWriters(tablet, table));

        var bar = new ProgressBar(terminal, "Staging", 0);
        var rows = new AtomicLong();
        from.forEachBatch(batch -> {
            session.await(writer.append(batch));
            bar.show(rows.addAndGet(batch.rowCount()));
        });
        return new Staged(writer, rows.get(), rowsCountedByWriters(from.image()), model, from.source());
    }

    /** Creates the table with the model's history of schemas, or returns the finished table that has its name. */
    private Tables.Creation create(TableDefinition model, String mark) {
        TableDefinition first = model.upTo(0);
        List<SchemaStep> history = historyForOneCall(model);
        while (true) {
            var call = new Call.CreateTable(
                    target,
                    UUID.randomUUID().toString(),
                    first.schema(),
                    model.tablets(),
                    first.partitionBy(),
                    TableRules.NONE.withPartitionings(first.rules().partitionings()),
                    mark,
                    history.isEmpty() ? null : history,
                    first.primaryKey() == null ? null : first.primaryKey().namedIn(first.schema()));
            Tables.Creation creation = session.await(session.tables().unlessItExists(target, () -> session.call(call)));
            TableDefinition table = creation.table().definition();
            if (creation.isNew() && table.rules().restoring() == null) {
                session.await(drop(table));
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "the nodes cannot keep writers out of " + target + " during its restore. Upgrade them first");
            }
            if (creation.isNew() || table.rules().restoring() == null) {
                return creation;
            }
            session.await(drop(table));
        }
    }

    /** Each version of a table lists all its schemas, so a version for each step would cost the square of their number. */
    private static List<SchemaStep> historyForOneCall(TableDefinition model) {
        var steps = new ArrayList<SchemaStep>();
        long bytes = 0;
        for (int id = 1; id <= model.schemaId(); id++) {
            bytes += Wire.JSON.valueToTree(model.schemas().get(id)).toString().getBytes(StandardCharsets.UTF_8).length;
            if (bytes > HISTORY_BYTES) {
                break;
            }
            steps.add(SchemaStep.thatMade(model, id));
        }
        return steps;
    }

    /** It is refused if the table's own run has finished meanwhile. */
    private CompletableFuture<Reply.Done> drop(TableDefinition unfinished) {
        return session.call(
                new Call.DropTable(target, unfinished.id(), unfinished.rules().restoring()));
    }

    /** Gives the table the model's rules, and any schemas that did not fit in its creation. It gets no retention: its rows may be wanted just because they have expired. */
    private TableDefinition repeatChanges(TableDefinition created, TableDefinition model) {
        TableDefinition table = created;
        for (int id = created.schemaId() + 1; id <= model.schemaId(); id++) {
            Optional<DefinitionChange> change = model.changeThatMade(id);
            table = change.isPresent()
                    ? change(table, change.get())
                    : session.await(session.call(new Call.AlterTable(
                                    target, table.id(), id - 1, model.schemas().get(id))))
                            .definition();
        }
        TableRules rules = model.rules();
        table = setRule(table, new DefinitionChange.SortBy(rules.sorting().textIn(model.schema())));
        table = setRule(table, new DefinitionChange.AllowReplace(rules.writersMayReplace()));
        table = setRule(table, new DefinitionChange.GainColumns(rules.gainsColumns()));
        table = setRule(table, new DefinitionChange.PublishEveryMerge(rules.publishesEveryMerge()));
        table = setRule(table, new DefinitionChange.KeepDeletes(rules.keepDeletesMillis()));
        if (!table.schemas().equals(model.schemas())) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT, "someone has changed the columns of " + target + " during its restore");
        }
        return table;
    }

    /** Leaves out a rule that the table has already, since a node stores a version even to confirm one. */
    private TableDefinition setRule(TableDefinition table, DefinitionChange rule) {
        return rule.applyTo(table, table.schemaId()).equals(table) ? table : change(table, rule);
    }

    private TableDefinition change(TableDefinition table, DefinitionChange change) {
        return session.await(session.tables().change(table, change)).definition();
    }

    /** Fails unless the table is just what a run from the same backup left. */
    private long rowsOfAnEarlierRun(OneTable from) {
        String name = RestoringTransaction.nameFor(from.image().definition());
        TransactionState earlier = session.await(session.transactions().list(target)).stream()
                .filter(each -> each.name().equals(name) && RestoringTransaction.isFrom(each, from.source()))
                .findAny()
                .orElseThrow(() -> taken("already exists"));
        if (!holdsJustTheRowsOf(from)) {
            throw taken("was restored from this backup, and has changed since");
        }
        return earlier.rows();
    }

    private TidewaterException taken(String how) {
        return new TidewaterException(
                ErrorCode.TABLE_EXISTS,
                "table \"" + target + "\" " + how + ". Give another name with --as, or drop it first");
    }

    /** No count or position tells: a job may have written beside the restore, and as many rows may have been deleted. */
    private boolean holdsJustTheRowsOf(OneTable source) {
        var backedUp = new RowSum(source.image().definition().primaryKey());
        var held = new RowSum(null);
        source.forEachBatch(backedUp::add);
        try (Scan scan = session.scans().read(target, ScanRequest.all(), session::await)) {
            if (!scan.schema().equals(source.image().definition().schema())) {
                return false;
            }
            scan.forEach(held::add);
        }
        return held.value() == backedUp.value();
    }

    private static long rowsCountedByWriters(TableImage table) {
        return table.tablets().stream()
                        .flatMap(tablet -> tablet.streams().stream())
                        .mapToLong(StreamEntry::nextOffset)
                        .sum()
                + table.tablets().getFirst().transactions().stream()
                        .mapToLong(each -> each.rows() - RestoringTransaction.rowsCountedAgain(each.state()))
                        .sum();
    }

    private void adoptWriters(TabletImage tablet, TableDefinition table) {
        tablet.streams().stream()
                .map(stream -> new StreamState(stream.name(), 0, stream.nextOffset(), stream.cursor(), stream.epoch()))
                .gather(Gatherers.windowFixed(WRITERS_AT_ONCE))
                .forEach(some -> session.await(session.call(new Call.AdoptWriters(
                        target, table.id(), tablet.index(), some, List.of(), List.of(), null, null))));
        tablet.keys().stream()
                .map(SavedKey::state)
                .gather(Gatherers.windowFixed(KEYS_AT_ONCE))
                .forEach(some -> session.await(session.call(new Call.AdoptWriters(
                        target, table.id(), tablet.index(), List.of(), List.of(), List.of(), some, null))));
        tablet.committed().stream()
                .map(batch -> new CommittedState(batch.place(), batch.hash(), batch.schemaId()))
                .gather(Gatherers.windowFixed(KEYS_AT_ONCE))
                .forEach(some -> session.await(session.call(new Call.AdoptWriters(
                        target, table.id(), tablet.index(), List.of(), List.of(), List.of(), null, some))));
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
                        null,
                        null))));
    }
}
