package io.tidewater.client.transaction;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.transaction.CommitHandle;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Ids;
import io.tidewater.protocol.routing.Operation;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens, lists and deletes transactions, and stages parts for them. Thread-safe. */
public final class Transactions {
    /** Tokens stay exact as doubles, for clients in JavaScript. */
    private static final long TOKENS = 1L << 53;

    private final Caller caller;
    private final Scheduler scheduler;
    private final int batchBytes;

    public Transactions(Caller caller, Scheduler scheduler) {
        this(caller, scheduler, PartWriter.BATCH_BYTES);
    }

    /** @param batchBytes in place of {@link PartWriter#BATCH_BYTES} */
    public Transactions(Caller caller, Scheduler scheduler, int batchBytes) {
        this.caller = caller;
        this.scheduler = scheduler;
        this.batchBytes = batchBytes;
    }

    /** Fences the name's earlier holders, and gives a writer that has the last committed cursor. */
    public CompletableFuture<TransactionWriter> open(TableName table, String name) {
        return Operation.run(caller, operation -> take(operation, table, name, 0));
    }

    /** A try fails only if another holder has come since the last, so rivals cannot keep each other out. */
    private CompletableFuture<TransactionWriter> take(
            Operation operation, TableName table, String name, long replaces) {
        long token = drawToken(scheduler);
        return operation
                .call(new Call.OpenTransaction(table, name, token, replaces))
                .thenCompose(reply -> {
                    TransactionState state = reply.transaction();
                    TableDefinition definition = reply.definition();
                    return definition == null
                            ? take(operation, table, name, state.token())
                            : Futures.completed(new TransactionWriter(
                                    this,
                                    definition,
                                    name,
                                    new CommitHandle(definition.id(), token, state.commits() + 1),
                                    state.cursor()));
                });
    }

    public static long drawToken(Scheduler scheduler) {
        return scheduler.random().nextLong(1, TOKENS);
    }

    /** A writer for a name that another process has opened. It knows no cursor until it commits one. */
    public TransactionWriter resume(TableDefinition table, String name, CommitHandle handle) {
        return new TransactionWriter(this, table, name, handle, null);
    }

    /** Begins a part that any transaction of the table may commit, however often names are opened meanwhile. */
    public PartWriter stage(TableDefinition table) {
        return newPart(table, table, 0);
    }

    /** Stages one batch as a part, for a caller that leaves its rows to the node to read. */
    public CompletableFuture<Part> stage(TableDefinition table, RowFormat format, byte[] rows) {
        return stage(table, Part.idFrom(Ids.draw(scheduler)), 0, format, rows);
    }

    CompletableFuture<Part> stage(TableDefinition table, String id, long token, RowFormat format, byte[] rows) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(batchOfPart(table, id, token, 0, table.schemaId(), format, rows))
                        .thenCompose(stored -> PartWriter.confirmHistory(
                                        operation, table, token != 0 || stored.stamp() != null)
                                .thenApply(done -> new Part(id, stored.nextOffset() == 0 ? 0 : 1)
                                        .stamped(Objects.requireNonNullElse(stored.stamp(), 0L)))));
    }

    /** The table's transactions, by name. */
    public CompletableFuture<List<TransactionState>> list(TableName table) {
        return Operation.run(
                caller,
                operation ->
                        operation.call(new Call.ListTransactions(table)).thenApply(Reply.Transactions::transactions));
    }

    /** Forgets the name's cursor and commits, and fences its holder. Its rows stay. */
    public CompletableFuture<Reply.Done> delete(TableName table, String name) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.ListTransactions(table))
                        .thenCompose(listed -> operation.call(new Call.DeleteTransaction(
                                table,
                                listed.tableId(),
                                name,
                                find(table, name, listed.transactions()).token()))));
    }

    /** Fails as {@link ErrorCode#NO_SUCH_TRANSACTION} if the table's list lacks the name. */
    public static TransactionState find(TableName table, String name, List<TransactionState> listed) {
        return listed.stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.NO_SUCH_TRANSACTION, table + " has no transaction \"" + name + '"'));
    }

    /** Sends a commit though staging its rows has failed, since an earlier copy may be stored. If none is, that failure stands. */
    public static <T> CompletableFuture<T> commitDespite(Throwable staging, Supplier<CompletableFuture<T>> commit) {
        return TidewaterException.from(staging).code().remedy() == ErrorCode.Remedy.FIX_REQUEST
                ? commit.get().exceptionallyCompose(Futures.on(ErrorCode.NO_SUCH_PART, () -> Futures.failed(staging)))
                : Futures.failed(staging);
    }

    /** The call that commits one batch of rows, or none, with a cursor. */
    public static Call.Append smallCommit(
            TableName table,
            String name,
            CommitHandle handle,
            @Nullable String cursor,
            int schemaId,
            RowFormat format,
            byte[] rows) {
        var commit = new AppendKind.Commit(name, handle.token(), handle.number(), cursor);
        return Call.Append.of(table, handle.tableId(), 0, commit, schemaId, format, rows);
    }

    static Call.Append batchOfPart(
            TableDefinition table, String id, long token, int index, int schemaId, RowFormat format, byte[] rows) {
        return Call.Append.of(
                table.name(),
                table.id(),
                0,
                new AppendKind.PartBatch(
                        id, token, index, table.schemas().get(schemaId).hash()),
                schemaId,
                format,
                rows);
    }

    /** {@code table} is later than {@code opening} if the writer has brought columns. */
    PartWriter newPart(TableDefinition opening, TableDefinition table, long token) {
        return new PartWriter(
                caller,
                table,
                opening.history().firstWithCurrentNames(),
                Part.idFrom(Ids.draw(scheduler)),
                token,
                batchBytes);
    }

    Caller caller() {
        return caller;
    }
}
