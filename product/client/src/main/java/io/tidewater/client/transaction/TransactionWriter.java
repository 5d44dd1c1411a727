package io.tidewater.client.transaction;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.transaction.CommitHandle;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.stream.EncodedBatch;
import io.tidewater.protocol.routing.Operation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a transaction's name. Each commit stores the rows since the last one together with a cursor, or nothing. After
 * a commit that fails or is cancelled it takes no other, since a copy of that one may still arrive. One thread at a time may use it.
 */
public final class TransactionWriter {
    private final Transactions transactions;
    private final TableDefinition table;
    private final String name;
    private PartWriter rows;
    private volatile CommitHandle next;
    private volatile @Nullable String cursor;

    /** Why it takes nothing for now, if it does not. */
    private volatile @Nullable String unusable;

    TransactionWriter(
            Transactions transactions, TableDefinition table, String name, CommitHandle next, @Nullable String cursor) {
        this.transactions = transactions;
        this.table = table;
        this.name = name;
        this.next = next;
        this.cursor = cursor;
        this.rows = transactions.newPart(table, table, next.token());
    }

    public TableDefinition table() {
        return rows.table();
    }

    public Schema schema() {
        return rows.schema();
    }

    /** As for a stream. The table keeps the columns even if nothing is committed. */
    public CompletableFuture<Schema> bringColumns(Schema columns) {
        return rows.bringColumns(columns);
    }

    /** The last committed cursor, or null if there is none. */
    public @Nullable String cursor() {
        return cursor;
    }

    /** The number of the name's last commit, or 0. */
    public long commits() {
        return next.number() - 1;
    }

    /** With which another process can make the next commit in this one's place. */
    public CommitHandle handle() {
        return next;
    }

    /** See {@link PartWriter#append}. */
    public CompletableFuture<Void> append(RowBatch batch) {
        checkUsable();
        return rows.append(batch);
    }

    public CompletableFuture<Void> appendEncoded(Schema schema, byte[] batch) {
        checkUsable();
        return rows.appendEncoded(schema, batch);
    }

    /** Stages one batch for the next commit, as the part that {@link #repeatablePartOf} has given for it. */
    public CompletableFuture<Part> stageAs(Part part, RowFormat format, byte[] batch) {
        return transactions.stage(table, part.id(), next.token(), format, batch);
    }

    /**
     * The same bytes give the same part, so a process that starts again makes the same commit. Each {@code reading} of them is
     * another part.
     */
    public Part repeatablePartOf(byte[] batch, int reading) {
        String seed = next + "/" + UUID.nameUUIDFromBytes(batch) + (reading == 0 ? "" : "/" + reading);
        return new Part(
                UUID.nameUUIDFromBytes(seed.getBytes(StandardCharsets.UTF_8)).toString(), 1);
    }

    public CompletableFuture<Long> commit(@Nullable String newCursor) {
        return commit(newCursor, List.of());
    }

    /** Gives the commit's number once it is durable. Without a cursor the last one stays. */
    public CompletableFuture<Long> commit(@Nullable String newCursor, List<Part> parts) {
        return commit(newCursor, parts, null);
    }

    /** The same with a filter. The table's rows that pass it go in that step, and all the commit's rows must pass it */
    public CompletableFuture<Long> commit(@Nullable String newCursor, List<Part> parts, @Nullable String replace) {
        return commit(newCursor, parts, replace, null);
    }

    /** The same, but it fails as {@link ErrorCode#ROWS_CHANGED} unless those rows are still as in the receipt with the pinned name {@code read}. */
    public CompletableFuture<Long> commit(
            @Nullable String newCursor, List<Part> parts, @Nullable String replace, @Nullable String read) {
        if (read != null && replace == null) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, Call.CommitIfUnchanged.NEEDS_REPLACE);
        }
        checkUsable();
        unusable = "its last commit has not succeeded. Open it again, and go by its cursor";
        PartWriter own = rows;
        CommitHandle handle = next;
        rows = transactions.newPart(table, own.table(), handle.token());
        List<Part> others = parts.stream().filter(part -> part.batches() > 0).toList();
        return Operation.run(
                transactions.caller(),
                operation -> send(operation, handle, newCursor, own, others, replace, read)
                        .thenApply(done -> {
                            cursor = newCursor == null ? cursor : newCursor;
                            next = handle.next();
                            unusable = null;
                            return handle.number();
                        }));
    }

    private CompletableFuture<? extends Reply> send(
            Operation operation,
            CommitHandle handle,
            @Nullable String newCursor,
            PartWriter own,
            List<Part> others,
            @Nullable String replace,
            @Nullable String read) {
        if (!own.hasStaged() && others.isEmpty() && replace == null) {
            EncodedBatch all = own.takeHeld();
            return operation.call(Transactions.smallCommit(
                    table.name(), name, handle, newCursor, all.schemaId(), all.format(), all.bytes()));
        }
        Function<Part, CompletableFuture<Reply.Done>> commit = last -> {
            var parts = new ArrayList<>(others);
            if (last.batches() > 0) {
                parts.add(last);
            }
            var call = new Call.CommitParts(
                    table.name(),
                    handle.tableId(),
                    name,
                    handle.token(),
                    handle.number(),
                    newCursor,
                    parts,
                    replace,
                    table.schemaId(),
                    null);
            return operation.call(read == null ? call : new Call.CommitIfUnchanged(call, read));
        };
        return operation
                .adopt(own.finish())
                .handle((last, failure) -> failure == null
                        ? commit.apply(last)
                        : Transactions.commitDespite(failure, () -> commit.apply(own.sent())))
                .thenCompose(Function.identity());
    }

    /** Ends it, and says whether that has left out any rows. Nothing is sent, and nothing needs cleaning up. */
    public boolean abandon() {
        boolean leftOut = unusable == null && rows.hasRows();
        unusable = "it has ended";
        rows.abandon();
        return leftOut;
    }

    private void checkUsable() {
        String why = unusable;
        if (why != null) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, this + " cannot be used: " + why);
        }
    }

    @Override
    public String toString() {
        return "transaction \"" + name + "\" of " + table.name();
    }
}
