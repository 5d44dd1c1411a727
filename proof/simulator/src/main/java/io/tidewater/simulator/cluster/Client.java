package io.tidewater.simulator.cluster;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Deletion;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.routing.Caller;
import io.tidewater.client.routing.Router;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Removals;
import io.tidewater.client.table.Tables;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.scan.ScanFailures;
import io.tidewater.core.scan.ScanPlan;
import io.tidewater.simulator.check.Auditors;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.check.Condemned;
import io.tidewater.simulator.check.Session;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyBlocks;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Disk;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process that uses the real client library, and has everything that it is told checked against the promises. */
public final class Client {
    /**
     * Taken off a batch on its way out. Given no cursor at all, the library would repeat an earlier one, which a writer
     * over plain HTTP need not do.
     */
    private static final String NO_CURSOR = "no cursor";

    private final World world;
    private final Auditors auditors;
    private final Host host;
    private final Router router;
    private final Tables tables;
    private final Checkpoints checkpoints;
    private final Removals removals;
    private final ObjectStore store;
    private Call.@Nullable OpenStream lastOpen;

    /** A ticket, and the step at which its checkpoint began. */
    public record SavedTicket(Ticket ticket, long began) {}

    /** A delete that has begun, and what the checks know of it. */
    public record Delete(Deletion deletion, long began, Condemned.Delete noted) {}

    public Client(Cluster cluster, String name) {
        world = cluster.world();
        auditors = cluster.auditors();
        host = new Host(world, name);
        router = new Router(cluster.addresses(), cluster.network().seenFrom(host), host);
        tables = new Tables(router, host);
        checkpoints = new Checkpoints(router, host);
        removals = new Removals(router, host);
        store = new RetryingStore(cluster.store().seenFrom(host), host);
    }

    public Host host() {
        return host;
    }

    public Router router() {
        return router;
    }

    public CompletableFuture<TableDefinition> createTable(TableName table, int tablets) {
        return createTable(table, Rows.FIRST_SCHEMA, tablets);
    }

    public CompletableFuture<TableDefinition> createTable(TableName table, Schema schema, int tablets) {
        return tables.create(table, schema, tablets, List.of()).thenApply(Reply.Table::definition);
    }

    public CompletableFuture<Reply.Table> addColumn(TableName table) {
        return tables.alter(table, schema -> Rows.withAnotherColumn(schema, host.name()));
    }

    public CompletableFuture<Reply.Table> addColumn(TableName table, String name) {
        return tables.addColumn(table, name, Type.LONG).thenApply(reply -> {
            auditors.columns().changed(reply.definition());
            return reply;
        });
    }

    public CompletableFuture<Reply.Table> renameColumn(TableName table, String column, String name) {
        return auditors.columns().freeing(tables.renameColumn(table, column, name));
    }

    public CompletableFuture<Reply.Table> dropColumn(TableName table, String column) {
        return auditors.columns().freeing(tables.dropColumn(table, column));
    }

    public CompletableFuture<Reply.Table> setAutoColumns(TableName table, boolean on) {
        return tables.setAutoColumns(table, on);
    }

    public CompletableFuture<Reply.Done> drop(TableName table) {
        return tables.describe(table).thenCompose(current -> {
            auditors.ledger().condemn(current.definition().id());
            return router.call(new Call.DropTable(table, current.definition().id()));
        });
    }

    /** Begins to delete the rows with these ids, both included. */
    public CompletableFuture<Delete> beginDelete(TableName table, long from, long to) {
        long asked = world.steps();
        return removals.begin(table, "id between " + from + " and " + to)
                .thenApply(begun -> new Delete(
                        begun,
                        asked,
                        auditors.removals().begun(begun.ticket().tableId(), asked, id -> from <= id && id <= to)));
    }

    public CompletableFuture<Long> finish(Delete delete) {
        return removals.finish(delete.deletion, _ -> {}).thenApply(rows -> {
            delete.noted.finished();
            return rows;
        });
    }

    public CompletableFuture<Reply.Kept> setRetention(String subject, @Nullable Retention retention) {
        long asked = world.steps();
        Long keepMillis = retention == null ? null : retention.keepMillis();
        var rule = auditors.removals().asked(subject, keepMillis == null ? Long.MAX_VALUE : keepMillis);
        return removals.setRetention(subject, retention).thenApply(kept -> {
            rule.set(asked);
            return kept;
        });
    }

    public CompletableFuture<Writer> open(TableName table, String stream) {
        // The library keeps a stream's token to itself, and the ledger needs it to put writers in order.
        List<StreamState> opened = new ArrayList<>();
        long began = world.steps();
        var cursorsByEnd = new TreeMap<Long, String>();
        Caller eavesdropper = new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                if (call instanceof Call.Append append && NO_CURSOR.equals(append.cursor())) {
                    @SuppressWarnings("unchecked") // The call is an append, so R is its reply.
                    var bare = (Call.Routed<R>) withTrueCursor(append, cursorsByEnd);
                    return router.call(bare);
                }
                if (!(call instanceof Call.OpenStream open)) {
                    return router.call(call);
                }
                lastOpen = open;
                return router.call(call).thenApply(reply -> {
                    opened.add(((Reply.Opened) reply).stream());
                    return reply;
                });
            }
        };
        return new Streams(eavesdropper, host)
                .open(table, stream, StreamOptions.defaults())
                .thenApply(writer -> new Writer(
                        writer, auditors.ledger().opened(writer.table(), opened.getFirst()), began, cursorsByEnd));
    }

    /** Whether a new writer has truly opened the stream that this client opened last, since it did. */
    boolean isOvertaken() {
        return lastOpen != null
                && auditors.history().isOvertaken(lastOpen.table(), lastOpen.stream(), lastOpen.writer());
    }

    /** It has none, unless the library has joined it to earlier batches that had. */
    private static Call.Append withTrueCursor(Call.Append call, NavigableMap<Long, String> cursorsByEnd) {
        Map.Entry<Long, String> last = cursorsByEnd.floorEntry(call.offset() + BatchCodec.rowCount(call.rows()));
        return new Call.Append(
                call.table(),
                call.tableId(),
                call.tablet(),
                call.stream(),
                call.token(),
                call.offset(),
                call.sequence(),
                call.schemaId(),
                last != null && last.getKey() > call.offset() ? last.getValue() : null,
                call.format(),
                call.rows());
    }

    public CompletableFuture<Receipt> checkpoint(TableName table) {
        return checkpoint(table, CheckpointListener.NONE);
    }

    public CompletableFuture<Receipt> checkpoint(TableName table, CheckpointListener listener) {
        long began = world.steps();
        return checkpoints.checkpoint(table, listener).thenApply(receipt -> checked(receipt, began, began));
    }

    public CompletableFuture<SavedTicket> seal(TableName table) {
        long began = world.steps();
        return checkpoints.seal(table).thenApply(ticket -> {
            auditors.sawMarks("the ticket of " + ticket.tableId(), began, ticket.generations());
            return new SavedTicket(ticket, began);
        });
    }

    public CompletableFuture<Receipt> finish(SavedTicket saved) {
        long resumed = world.steps();
        return checkpoints.finish(saved.ticket).thenApply(receipt -> checked(receipt, saved.began, resumed));
    }

    private Receipt checked(Receipt receipt, long began, long asked) {
        auditors.sawMarks("the receipt of " + receipt.tableId(), asked, receipt.published());
        auditors.ledger().checkpointed(receipt.tableId(), began, auditors.idsIn(receipt));
        auditors.follow(receipt);
        return receipt;
    }

    /** Reads a table as a node's scan does: by a plan, and then from the store. Gives the number of rows. */
    public CompletableFuture<Integer> scan(TableName table, boolean baseOnly) {
        long began = world.steps();
        return ScanPlan.fetch(router, table, baseOnly)
                .thenCompose(plan -> read(plan).thenApply(ids -> {
                    String tableId = plan.table().definition().id();
                    if (baseOnly) {
                        auditors.ledger().scannedBase(tableId, began, ids);
                    } else {
                        auditors.ledger().scanned(tableId, began, ids);
                    }
                    return ids.length;
                }))
                .exceptionallyCompose(thrown -> ScanFailures.explain(
                                thrown,
                                () -> ScanPlan.fetch(router, table, false),
                                new ToyLake(store, host, _ -> false))
                        .thenCompose(CompletableFuture::failedFuture));
    }

    private CompletableFuture<long[]> read(ScanPlan plan) {
        var reader = new GenerationReader(store, new Disk(world), new ToyBlocks(), host);
        List<CompletableFuture<long[]>> parts = new ArrayList<>();
        parts.add(store.get(plan.table().base().metadataKey())
                .thenCompose(version -> ToyLake.read(
                        store,
                        Stream.concat(
                                        Metadata.decode(version).files().stream(),
                                        plan.merged().stream().map(DataFile::key))
                                .toList())));
        plan.generations()
                .forEach(generation -> parts.add(reader.read(plan.table().definition(), generation)
                        .thenApply(batches -> Rows.idsOf(plan.table().definition(), batches))));
        return Futures.all(parts)
                .thenApply(all -> all.stream().flatMapToLong(Arrays::stream).toArray());
    }

    /** An open stream. */
    public final class Writer {
        private final StreamWriter stream;
        private final Session session;
        private final long openedAt;
        private final Map<Long, String> cursorsByEnd;

        private Writer(StreamWriter stream, Session session, long openedAt, Map<Long, String> cursorsByEnd) {
            this.cursorsByEnd = cursorsByEnd;
            this.openedAt = openedAt;
            this.stream = stream;
            this.session = session;
        }

        /** The step at which its client began to open it. */
        public long openedAt() {
            return openedAt;
        }

        public TableName table() {
            return stream.table().name();
        }

        /** Its later batches have this column, if the table has or gains it. */
        public CompletableFuture<Schema> bring(String column) {
            return stream.bringColumns(Schema.of(Field.optional(column, Type.LONG)));
        }

        /** Sends a cursor with one batch of new rows, or with none, and gives the offset after it. */
        public CompletableFuture<Long> append(int rows) {
            return append(rows, true);
        }

        public CompletableFuture<Long> append(int rows, boolean savesCursor) {
            Batch batch = auditors.ledger().send(session, rows, savesCursor);
            Runnable checkColumns = rows == 0 ? () -> {} : auditors.columns().sending(stream.table());
            return CompletableFuture.completedFuture(Rows.batch(stream.schema(), batch.firstId(), rows))
                    .thenCompose(made -> {
                        CompletableFuture<Long> stored = stream.append(made, savesCursor ? batch.cursor() : NO_CURSOR);
                        if (savesCursor && rows > 0) {
                            cursorsByEnd.put(stream.nextOffset(), batch.cursor());
                        }
                        return stored;
                    })
                    .thenApply(offset -> {
                        auditors.ledger().acknowledged(batch);
                        checkColumns.run();
                        return offset;
                    });
        }
    }
}
