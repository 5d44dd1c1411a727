package io.tidewater.client.transaction;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.stream.EncodedBatch;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stages any number of rows as one part, and holds a few batches of them at a time. One thread at a time may use it, and
 * rows are checked and encoded on that thread.
 */
public final class PartWriter {
    /** Each batch becomes data files of its own. Rows up to this size need no part: they go with their commit. */
    public static final int BATCH_BYTES = 8 << 20;

    private static final int BATCHES_AT_ONCE = 8;

    /** {@code weight} is what the rows take at a node, where a null is more than the bit that it is here. */
    private record Piece(EncodedBatch rows, long weight) {}

    private final Caller caller;

    private final String id;
    private final long token;
    private final int batchBytes;
    private final int firstSchemaId;
    private final List<EncodedBatch> held = new ArrayList<>();
    private final Deque<CompletableFuture<Reply.Appended>> underWay = new ArrayDeque<>();
    private volatile TableDefinition table;
    private long heldWeight;
    private int batches;

    /** The sum of the stamps so far, or null once a reply has had none. */
    private @Nullable Long stamps = 0L;

    private @Nullable String ended;

    /** @param token that of the only holder who may commit it, or 0 */
    PartWriter(Caller caller, TableDefinition table, int firstSchemaId, String id, long token, int batchBytes) {
        this.caller = caller;
        this.table = table;
        this.firstSchemaId = firstSchemaId;
        this.id = id;
        this.token = token;
        this.batchBytes = batchBytes;
    }

    /** The table's when this began, or last brought columns. It stays valid for this writer however the table changes. */
    public Schema schema() {
        return table.schema();
    }

    /** As for a stream. */
    public CompletableFuture<Schema> bringColumns(Schema columns) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.BringColumns(table, columns))
                        .thenApply(reply -> {
                            requireSameHistory(table, reply.definition());
                            table = reply.definition();
                            return schema();
                        }));
    }

    public TableDefinition table() {
        return table;
    }

    /** Takes all of the rows, or throws and takes none. The future completes once there is room for more. */
    public CompletableFuture<Void> append(RowBatch rows) {
        checkOpen();
        var pieces = new ArrayList<Piece>();
        cut(rows, 0, pieces);
        pieces.forEach(this::take);
        return room();
    }

    /** The same for one batch that is encoded already. */
    public CompletableFuture<Void> appendEncoded(Schema schema, byte[] rows) {
        checkOpen();
        EncodedBatch batch = EncodedBatch.of(table, firstSchemaId, schema, rows);
        take(new Piece(batch, BatchCodec.decode(schema, rows).sizeBytes()));
        return room();
    }

    /** Gives the part once all its rows are stored. */
    public CompletableFuture<Part> finish() {
        checkOpen();
        sendHeld();
        ended = "the part is finished";
        Part part = sent();
        return Operation.run(
                caller,
                operation -> operation
                        .all(underWay.stream()
                                .map(batch -> operation.adopt(batch))
                                .toList())
                        .thenAccept(replies -> replies.forEach(this::addStamp))
                        .thenCompose(done -> confirmHistory(operation, table, token != 0 || stamps != null))
                        .thenApply(done -> stamps == null ? part : part.stamped(stamps)));
    }

    private void addStamp(Reply.Appended staged) {
        stamps = stamps == null || staged.stamp() == null ? null : stamps + staged.stamp();
    }

    /**
     * An accepted loss can give a schema's id to another schema, and a node of release 0.4 does not compare their hashes. So unless the part
     * is {@code safe}, because the loss would fence its holder or a newer node has stamped it, this reads the table again.
     */
    static CompletableFuture<Void> confirmHistory(Caller caller, TableDefinition read, boolean safe) {
        return safe || read.schemaId() == 0
                ? Futures.done()
                : caller.call(new Call.DescribeTable(read.name()))
                        .thenAccept(now -> requireSameHistory(read, now.definition()));
    }

    private static void requireSameHistory(TableDefinition read, TableDefinition now) {
        if (now.id().equals(read.id())
                && (now.schemaId() < read.schemaId()
                        || !now.upTo(read.schemaId()).schemas().equals(read.schemas()))) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT,
                    "an accepted loss has undone columns of " + read.name()
                            + " that this part was written for: stage it again");
        }
    }

    /** Stops sending. What is staged needs no cleaning up. */
    public void abandon() {
        ended = "the part was abandoned";
        held.clear();
        underWay.forEach(batch -> batch.cancel(false));
    }

    Part sent() {
        return new Part(id, batches);
    }

    boolean hasRows() {
        return hasStaged() || !held.isEmpty();
    }

    boolean hasStaged() {
        return batches > 0;
    }

    /** The rows that have not been sent, as one batch. */
    EncodedBatch takeHeld() {
        EncodedBatch all = held.size() == 1 ? held.get(0) : join(held);
        held.clear();
        heldWeight = 0;
        return all;
    }

    /** In the newest of their own schemas, which share their names, so that a node still judges those. */
    private EncodedBatch join(List<EncodedBatch> some) {
        boolean unrounded = some.stream().anyMatch(batch -> batch.format() == RowFormat.NATIVE_DOUBLES);
        int schemaId = some.stream().mapToInt(EncodedBatch::schemaId).max().orElse(table.schemaId());
        Schema newest = table.schemas().get(schemaId);
        Schema target = unrounded ? newest.withDoubles() : newest;
        var rows = new ArrayList<>(List.of(RowBatch.empty(target)));
        for (EncodedBatch batch : some) {
            Schema own = table.schemas().get(batch.schemaId());
            rows.add(BatchCodec.decode(
                            batch.format() == RowFormat.NATIVE_DOUBLES ? own.withDoubles() : own, batch.bytes())
                    .project(target));
        }
        return EncodedBatch.of(table, firstSchemaId, target, BatchCodec.encode(RowBatch.concat(rows)));
    }

    private void cut(RowBatch rows, long first, List<Piece> pieces) {
        long weight = rows.sizeBytes();
        if (weight > batchBytes && rows.rowCount() > 1) {
            int step = (int) Math.max(1, rows.rowCount() * (0.9 * batchBytes / (double) weight));
            for (int from = 0; from < rows.rowCount(); from += step) {
                cut(rows.slice(from, Math.min(rows.rowCount(), from + step)), first + from, pieces);
            }
            return;
        }
        StreamOptions.RejectedRows refuse = (row, bad) -> {
            throw bad.atRow(first + bad.row());
        };
        pieces.add(new Piece(EncodedBatch.of(table, firstSchemaId, rows, refuse), weight));
    }

    private void take(Piece piece) {
        if (piece.rows().rowCount() > 0) {
            if (heldWeight + piece.weight() > batchBytes || !sharesNamesWithHeld(piece.rows())) {
                sendHeld();
            }
            held.add(piece.rows());
            heldWeight += piece.weight();
        }
    }

    private boolean sharesNamesWithHeld(EncodedBatch batch) {
        int other =
                held.isEmpty() ? batch.schemaId() : held.get(held.size() - 1).schemaId();
        return other == batch.schemaId()
                || table.history().lastWithNamesOf(other) == table.history().lastWithNamesOf(batch.schemaId());
    }

    private void sendHeld() {
        if (!held.isEmpty()) {
            EncodedBatch batch = takeHeld();
            underWay.add(caller.call(Transactions.batchOfPart(
                    table, id, token, batches++, batch.schemaId(), batch.format(), batch.bytes())));
        }
    }

    private CompletableFuture<Void> room() {
        return Futures.allOf(underWay.stream()
                .limit(Math.max(0, underWay.size() - BATCHES_AT_ONCE + 1))
                .toArray(CompletableFuture[]::new));
    }

    /** A batch that has failed stays first in the line, and so fails every later step. */
    private void checkOpen() {
        if (ended != null) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, ended);
        }
        while (!underWay.isEmpty() && underWay.element().isDone()) {
            addStamp(Futures.await(underWay.element()));
            underWay.remove();
        }
    }
}
