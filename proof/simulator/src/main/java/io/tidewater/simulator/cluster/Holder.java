package io.tidewater.simulator.cluster;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.transaction.PartWriter;
import io.tidewater.client.transaction.TransactionWriter;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.simulator.check.Auditors;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.check.Session;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyLake;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A client's open transaction, whose every outcome is checked against the promises. */
public final class Holder {
    /** A few rows, so that most commits of more are staged in several batches. */
    private static final int BATCH_BYTES = 100;

    private final Auditors auditors;
    private final TableDefinition table;
    private final TransactionWriter writer;
    private final Session session;

    private Holder(Auditors auditors, TransactionWriter writer, String name, long began) {
        this.auditors = auditors;
        this.table = writer.table();
        this.writer = writer;
        this.session = auditors.ledger().commits().opened(table, began, name, writer.cursor());
    }

    public static CompletableFuture<Holder> open(Cluster cluster, Client client, TableName table, String name) {
        long began = cluster.world().steps();
        return libraryOf(client)
                .open(table, name)
                .thenApply(writer -> new Holder(cluster.auditors(), writer, name, began));
    }

    static Transactions libraryOf(Client client) {
        return new Transactions(client.router(), client.host(), BATCH_BYTES);
    }

    public TableName table() {
        return table.name();
    }

    public boolean hasKey() {
        return table.primaryKey() != null;
    }

    public long commits() {
        return writer.commits();
    }

    /** New rows for the next commit, which nobody has sent yet. */
    public Batch prepare(int rows) {
        return auditors.ledger().commits().prepare(session, writer.cursor(), rows);
    }

    /** Has a task stage some of a commit's rows. */
    public CompletableFuture<Part> stage(Client task, Batch commit, int from, int to) {
        PartWriter part = libraryOf(task).stage(table);
        return part.append(rowsOf(commit, from, to)).thenCompose(_ -> part.finish());
    }

    public CompletableFuture<Void> append(Batch commit, int from, int to) {
        return Futures.done().thenCompose(_ -> writer.append(rowsOf(commit, from, to)));
    }

    /** Appends new rows, commits them, and gives the commit's number. */
    public CompletableFuture<Long> commit(int rows) {
        Batch commit = prepare(rows);
        return append(commit, 0, rows).thenCompose(_ -> commit(commit, List.of()));
    }

    /** Those of its rows that are not in the parts must have been appended. */
    public CompletableFuture<Long> commit(Batch commit, List<Part> parts) {
        return commit(commit, parts, null, null);
    }

    /** Commits new rows, at least one, in place of those whose ids are at least this. That must not be above their own. */
    public CompletableFuture<Long> replace(int rows, long least) {
        Batch commit = prepare(rows);
        return append(commit, 0, rows).thenCompose(_ -> {
            auditors.ledger().removals().ask(table.name(), id -> id >= least, commit);
            return commit(commit, List.of(), "id >= " + least, null);
        });
    }

    /** The same for a job that has read this receipt, and so may remove no row that the receipt lacks. */
    public CompletableFuture<Long> replace(int rows, long least, Receipt read) {
        Batch commit = prepare(rows);
        Set<Long> seen = Arrays.stream(auditors.idsIn(read)).boxed().collect(Collectors.toSet());
        return append(commit, 0, rows).thenCompose(_ -> {
            auditors.ledger().removals().ask(table.name(), id -> id >= least && seen.contains(id), commit);
            return commit(commit, List.of(), "id >= " + least, ToyLake.pinnedNameOf(read));
        });
    }

    private CompletableFuture<Long> commit(
            Batch commit, List<Part> parts, @Nullable String replace, @Nullable String read) {
        return writer.commit(commit.cursor(), parts, replace, read).whenComplete((_, failure) -> {
            if (failure == null) {
                auditors.ledger().acknowledged(commit);
            } else if (TidewaterException.from(failure).code() == ErrorCode.TRANSACTION_FENCED) {
                auditors.ledger().commits().fenced(commit, auditors.history().tablet(table.name(), 0));
            }
        });
    }

    private RowBatch rowsOf(Batch commit, int from, int to) {
        return Rows.batch(table.schema(), commit.firstId() + from, to - from);
    }
}
