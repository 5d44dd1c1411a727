package io.tidewater.simulator.cluster;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Deletes;
import io.tidewater.client.table.Tables;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.scan.ScanFailures;
import io.tidewater.core.scan.ScanPlan;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.RouterOptions;
import io.tidewater.simulator.check.Auditors;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.check.Promise;
import io.tidewater.simulator.check.Removals;
import io.tidewater.simulator.check.Session;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyBlocks;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Disk;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.World;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process that uses the real client library, and has everything that it is told checked against the promises. */
public final class Client {
    /**
     * Taken off a batch on its way out. Given no cursor at all, the library would repeat an earlier one, which a writer
     * over plain HTTP need not do. It is followed by the sequence and the text of the writer's last real cursor, which stays if
     * that batch has been joined with this one.
     */
    private static final String NO_CURSOR = "no cursor";

    private final World world;
    private final Auditors auditors;
    private final Host host;
    private final Router router;
    private final Tables tables;
    private final Checkpoints checkpoints;
    private final ObjectStore store;

    /** A ticket, and the steps at which its checkpoint began and had sealed. */
    public record SavedTicket(Ticket ticket, long began, long sealed) {}

    public Client(Cluster cluster, String name) {
        this(cluster, name, cluster.addresses());
    }

    /** A client that can reach no node but through the load balancer. */
    public static Client behindBalancer(Cluster cluster, String name) {
        cluster.network().wallOut(name);
        return new Client(cluster, name, List.of(Network.BALANCER));
    }

    public Client(Cluster cluster, String name, List<String> urls) {
        this(cluster, name, urls, cluster.zoneOf(name.hashCode()));
    }

    public Client(Cluster cluster, String name, List<String> urls, @Nullable String zone) {
        world = cluster.world();
        auditors = cluster.auditors();
        host = new Host(world, name);
        router = new Router(
                urls,
                cluster.network().seenFrom(host),
                host,
                RouterOptions.defaults().inZone(zone));
        tables = new Tables(router, host);
        checkpoints = new Checkpoints(router, host);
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

    public CompletableFuture<TableDefinition> createTable(TableName table, PrimaryKey.ByName key) {
        return tables.create(table, Rows.KEYED_SCHEMA, List.of(), key).thenApply(Reply.Table::definition);
    }

    public CompletableFuture<List<TableName>> list() {
        return auditors.listings().check(tables::list);
    }

    public CompletableFuture<Reply.Table> addColumn(TableName table) {
        return tables.alter(table, schema -> Rows.withAnotherColumn(schema, host.name()));
    }

    public CompletableFuture<Reply.Table> addColumn(TableName table, String name) {
        return tables.addColumn(table, name, Type.LONG);
    }

    public CompletableFuture<Reply.Table> change(TableName table, DefinitionChange change) {
        return tables.change(table, change);
    }

    /**
     * Adds a column, and then renames or drops one that was added before. The newest stays, since {@link Rows} go by it. The
     * first time, it makes a required column optional instead.
     */
    public CompletableFuture<Reply.Table> changeColumns(TableName table) {
        return addColumn(table).thenCompose(added -> {
            TableDefinition read = added.definition();
            List<String> names = read.schema().names().stream()
                    .filter(name -> name.startsWith("column "))
                    .toList();
            if (names.size() < 2) {
                return allowNullUnlessTooEarly(added);
            }
            String oldest = names.getFirst();
            return tables.change(
                    read,
                    oldest.endsWith("renamed")
                            ? new DefinitionChange.DropColumn(oldest)
                            : new DefinitionChange.RenameColumn(oldest, oldest + " renamed"));
        });
    }

    private CompletableFuture<Reply.Table> allowNullUnlessTooEarly(Reply.Table read) {
        var change = new DefinitionChange.AllowNull(
                read.definition().schema().field(1).name());
        return tables.change(read.definition(), change).exceptionally(thrown -> {
            TidewaterException refusal = TidewaterException.from(thrown);
            if (String.valueOf(refusal.getMessage()).contains("needs level 5")) {
                return read;
            }
            throw refusal;
        });
    }

    public CompletableFuture<Reply.Table> sortBy(TableName table, List<String> terms) {
        return tables.change(table, new DefinitionChange.SortBy(terms)).thenApply(changed -> {
            TableDefinition sorted = changed.definition();
            if (!sorted.rules().sorting().textIn(sorted.schema()).equals(terms)) {
                world.fail(Promise.EverythingFinishes.broken("sorting by " + terms + " gave " + sorted));
            }
            return changed;
        });
    }

    public CompletableFuture<Reply.Done> drop(TableName table) {
        return tables.describe(table).thenCompose(current -> {
            auditors.ledger().condemn(current.definition().id());
            return router.call(new Call.DropTable(table, current.definition().id()));
        });
    }

    /** Deletes the rows whose ids lie between these two, and gives their number. */
    public CompletableFuture<Long> delete(TableName table, long least, long most) {
        return beginDelete(table, least, most).thenCompose(Supplier::get);
    }

    /** Its first step alone, which gives the second. */
    public CompletableFuture<Supplier<CompletableFuture<Long>>> beginDelete(TableName table, long least, long most) {
        Removals.Asked asked = auditors.ledger().removals().ask(table, id -> least <= id && id <= most, null);
        var deletes = new Deletes(router, host);
        return deletes.begin(table, "id between " + least + " and " + most).thenApply(begun -> {
            asked.begun();
            return () -> deletes.finish(begun, _ -> {}).thenApply(done -> {
                asked.finished(begun.tableId(), done.rows());
                return done.rows();
            });
        });
    }

    public CompletableFuture<Writer> open(TableName table, String stream) {
        // The library keeps a stream's token to itself, and the ledger needs it to put writers in order.
        List<StreamState> opened = new ArrayList<>();
        long began = world.steps();
        Caller eavesdropper = new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                if (call instanceof Call.Append append
                        && String.valueOf(append.cursor()).startsWith(NO_CURSOR)) {
                    @SuppressWarnings("unchecked") // The call is an append, so R is its reply.
                    var bare = (Call.Routed<R>) withoutCursor(append);
                    return router.call(bare);
                }
                return call instanceof Call.OpenStream
                        ? router.call(call).thenApply(reply -> {
                            opened.add(((Reply.Opened) reply).stream());
                            return reply;
                        })
                        : router.call(call);
            }
        };
        return new Streams(eavesdropper, host)
                .open(table, stream, StreamOptions.defaults())
                .thenApply(writer ->
                        new Writer(writer, auditors.ledger().opened(writer.table(), began, opened.getLast()), began));
    }

    private static Call.Append withoutCursor(Call.Append call) {
        String[] earlier = String.valueOf(call.cursor()).split("/", -1);
        String cursor = Long.parseLong(earlier[1]) >= call.sequence() ? earlier[2] : null;
        return call.withBatch(call.offset(), call.sequence(), cursor, call.rows());
    }

    public CompletableFuture<Receipt> checkpoint(TableName table) {
        return checkpoint(table, CheckpointListener.NONE);
    }

    public CompletableFuture<Receipt> checkpoint(TableName table, CheckpointListener listener) {
        long began = world.steps();
        return checkpoints
                .checkpoint(table, listener)
                .thenApply(receipt -> checked(receipt, began, world.steps(), began));
    }

    public CompletableFuture<SavedTicket> seal(TableName table) {
        long began = world.steps();
        return checkpoints.seal(table).thenApply(ticket -> {
            auditors.sawMarks("ticket", ticket.tableId(), began, ticket.generations());
            return new SavedTicket(ticket, began, world.steps());
        });
    }

    public CompletableFuture<Receipt> finish(SavedTicket saved) {
        long resumed = world.steps();
        return checkpoints
                .finish(saved.ticket)
                .thenApply(receipt -> checked(receipt, saved.began, saved.sealed, resumed));
    }

    private Receipt checked(Receipt receipt, long began, long sealed, long asked) {
        auditors.sawMarks("receipt", receipt.tableId(), asked, receipt.published());
        auditors.ledger().checkpointed(receipt.tableId(), began, sealed, auditors.idsIn(receipt));
        auditors.readByKey(receipt);
        return receipt;
    }

    /** Reads a table as a node's scan does: by a plan, and then from the store. Gives the number of rows. */
    public CompletableFuture<Integer> scan(TableName table, boolean baseOnly) {
        long began = world.steps();
        return ScanPlan.fetch(router, table, baseOnly)
                .thenCompose(plan -> read(plan).thenApply(read -> {
                    long[] ids = read.version.withRemoved(read.ids);
                    String tableId = plan.table().definition().id();
                    auditors.ledger().keyed().read(plan.table().definition(), read.version, read.ids);
                    if (baseOnly) {
                        auditors.ledger().scannedBase(tableId, began, ids);
                    } else {
                        auditors.ledger().scanned(tableId, began, ids);
                    }
                    return read.ids.length;
                }))
                .exceptionallyCompose(thrown -> ScanFailures.explain(
                                thrown,
                                () -> ScanPlan.fetch(router, table, false),
                                new ToyLake(store, host, _ -> false))
                        .thenCompose(CompletableFuture::failedFuture));
    }

    /** The ids of a table's rows, for a caller that does its own checking. */
    public CompletableFuture<long[]> idsIn(TableName table) {
        return ScanPlan.fetch(router, table, false).thenCompose(this::read).thenApply(Read::ids);
    }

    private record Read(Metadata version, long[] ids) {}

    private CompletableFuture<Read> read(ScanPlan plan) {
        var reader = new GenerationReader(store, new Disk(world), new ToyBlocks(), host);
        List<CompletableFuture<long[]>> parts = new ArrayList<>();
        CompletableFuture<Metadata> base =
                store.get(plan.table().base().metadataKey()).thenApply(Metadata::decode);
        parts.add(base.thenCompose(version -> ToyLake.read(
                store,
                Stream.concat(version.files().stream(), plan.merged().stream().map(DataFile::key))
                        .toList())));
        plan.generations()
                .forEach(generation -> parts.add(
                        reader.read(plan.table().definition(), generation).thenApply(Rows::idsOf)));
        return Futures.all(parts)
                .thenApply(all -> new Read(
                        base.join(), all.stream().flatMapToLong(Arrays::stream).toArray()));
    }

    /** An open stream. */
    public final class Writer {
        private final StreamWriter stream;
        private final Session session;
        private long sequence;
        private String noCursor = NO_CURSOR + "/0/";
        private final long openedAt;

        private Writer(StreamWriter stream, Session session, long openedAt) {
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

        /** Sends a cursor with one batch of new rows, or with none, and gives the offset after it. */
        public CompletableFuture<Long> append(int rows) {
            return append(rows, true);
        }

        public CompletableFuture<Long> append(int rows, boolean savesCursor) {
            Batch batch = auditors.ledger().send(session, rows, savesCursor);
            return CompletableFuture.completedFuture(Rows.batch(stream.schema(), batch.firstId(), rows))
                    .thenCompose(made -> {
                        var stored = stream.append(made, savesCursor ? batch.cursor() : noCursor);
                        sequence++;
                        noCursor = savesCursor ? NO_CURSOR + "/" + sequence + "/" + batch.cursor() : noCursor;
                        return stored;
                    })
                    .thenApply(offset -> {
                        auditors.ledger().acknowledged(batch);
                        return offset;
                    });
        }
    }
}
