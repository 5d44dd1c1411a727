package io.tidewater.server.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.runtime.UsageMeter;
import io.tidewater.core.scan.ChangeScans;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.scan.Handover;
import io.tidewater.lake.scan.Piece;
import io.tidewater.server.files.Output;
import io.tidewater.server.files.ScanCounts;
import io.tidewater.server.http.Requester;
import io.tidewater.server.http.ResponseStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One scan of one plan. The calling thread only waits: for the store, for memory and for the reader. Each batch is decoded
 * and encoded on one of the scan threads. It throws rather than end with any row missing.
 */
final class TableScan {
    /** Blocks are decoded a few megabytes at a time, unless one batch was larger. */
    private static final long MOST_BYTES_AT_ONCE = 40 << 20;

    /** Under a lower limit, most of a row group would be sent and decoded in vain. */
    private static final long FEWEST_ROWS_IN_FILES = 1 << 16;

    private static final int COPIES_WHILE_DECODING = 4;

    /** What all of a node's scans share. */
    record Resources(
            IcebergLake lake,
            GenerationReader generations,
            Executor threads,
            ScanMemory memory,
            ScanCounts counts,
            UsageMeter usage) {}

    private record Fetch(Generation generation, CompletableFuture<UnmergedRows.Batches> batches) {}

    private final Requester sender;
    private final Sources plan;
    private final Resources node;
    private final ScanMemory.Lease lease;
    private final Schema schema;
    private final @Nullable Filter filter;
    private final long limit;

    // The scan threads use these in turn with the calling thread, which waits for each step.
    private @Nullable Output output;
    private Handover handover = Handover.NONE;
    private @Nullable ResponseStream out;
    private long delivered;
    private long toSkip;

    /** The lease already holds the plan's {@link Sources#heldBytes}. */
    TableScan(Requester sender, ScanRequest request, Sources plan, Resources node, ScanMemory.Lease lease) {
        this.sender = sender;
        this.plan = plan;
        this.node = node;
        this.lease = lease;
        node.usage.noteFolders(TableFolders.of(plan.table()).stem(), namespace());
        Schema all = plan.table().schema();
        this.schema = request.columns() == null ? all : all.select(request.columns());
        String where = request.filterIn(plan.table());
        this.filter = where == null ? null : Filter.parse(where, all);
        this.limit = Objects.requireNonNullElse(request.limit(), Long.MAX_VALUE);
        ChangeScans.check(plan.table(), request, schema, filter);
        if (schema.size() == 0) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "name at least one column, or leave \"columns\" out");
        }
    }

    Schema schema() {
        return schema;
    }

    long count() {
        var none = new Schema(List.of());
        if (takesEveryRow()) {
            long unmerged =
                    plan.generations().stream().mapToLong(Generation::rows).sum();
            return Math.min(
                    limit,
                    unmerged
                            + node.lake
                                    .scan(plan.table(), plan.base(), plan.merged(), none, null)
                                    .visibleRows());
        }
        deliverAll(fetchGenerations());
        deliverFiles(plan.base(), plan.merged(), none, 0, Handover.NONE);
        return delivered;
    }

    private boolean takesEveryRow() {
        return filter == null && plan.since() == 0;
    }

    /** Says where the rows go, and how the base table's files may. Call it before any of the following. */
    void connect(Output encoder, Handover taken, @Nullable ResponseStream response) {
        output = encoder;
        handover = limit < FEWEST_ROWS_IN_FILES ? new Handover(Handover.Form.ROWS, taken.mostBytes()) : taken;
        out = response;
    }

    /**
     * A pack is deleted soon after its rows merge, and the base table may take a slow reader far longer than that. So
     * unmerged rows are fetched first. As many as can be held go out last, after the older rows.
     */
    void writeAll() {
        Queue<Fetch> held = fetchGenerations();
        held.forEach(fetch -> sender.await(fetch.batches()));
        deliverFiles(plan.base(), plan.merged(), schema, 0, handover);
        deliverAll(held);
    }

    /**
     * Only the base table keeps its order on every node. So the other rows go first, for the reader to hold, and an empty
     * batch marks their end. The limit counts for each part.
     */
    void writeResumably() throws IOException {
        Queue<Fetch> held = fetchGenerations();
        if (!plan.merged().isEmpty()) {
            deliverFiles(
                    new BaseTable(plan.base().metadataKey(), null, null, false),
                    plan.merged(),
                    schema,
                    0,
                    Handover.NONE);
        }
        deliverAll(held);
        Objects.requireNonNull(output).write(RowBatch.empty(schema));
        writeBase(0);
    }

    /** The base table's rows but for the first, which the reader has. */
    void writeBase(long skip) {
        lease.give(lease.held());
        delivered = Math.min(skip, limit);
        // A position counts stored rows, and with a primary key not all of those are given.
        toSkip = takesEveryRow() && plan.table().primaryKey() == null ? 0 : skip;
        deliverFiles(plan.base(), List.of(), schema, skip - toSkip, handover);
    }

    private void deliverFiles(BaseTable base, List<DataFile> merged, Schema columns, long start, Handover taken) {
        if (delivered == limit) {
            return;
        }
        var files = node.lake.scan(plan.table(), base, merged, columns, filter, plan.since());
        long kept = lease.held();
        var cursor = new FileCursor(position -> files.from(position, lease, taken), start);
        LongSupplier letGo = () -> {
            cursor.letGo();
            return kept;
        };
        while (delivered < limit && cursor.nextGroup(this::deliver)) {
            if (!cursor.isDecoding()) {
                send(letGo);
            }
            while (delivered < limit && cursor.isDecoding() && work(() -> cursor.step(this::deliver))) {
                send(letGo);
            }
        }
        lease.give(lease.held() - kept);
    }

    /** Starts fetching every generation, delivers those that do not fit in memory, and gives back the rest. */
    private Queue<Fetch> fetchGenerations() {
        var held = new ArrayDeque<Fetch>();
        long heldBytes = 0;
        for (Generation generation : plan.generations()) {
            heldBytes += Sources.packedBytes(generation);
            while (!held.isEmpty() && heldBytes > Sources.HELD_BYTES) {
                heldBytes -= Sources.packedBytes(held.element().generation());
                deliver(held.remove());
            }
            if (delivered < limit) {
                held.add(new Fetch(generation, node.generations.read(plan.table(), generation)));
            }
        }
        return held;
    }

    private void deliverAll(Queue<Fetch> held) {
        while (!held.isEmpty()) {
            deliver(held.remove());
        }
    }

    private void deliver(Fetch fetch) {
        UnmergedRows.Batches batches = sender.await(fetch.batches());
        long kept = lease.held();
        long working = kept
                + Math.max(
                        COPIES_WHILE_DECODING * Math.min(fetch.generation().bytes(), MOST_BYTES_AT_ONCE),
                        sender.await(CompletableFuture.supplyAsync(batches::mostSlotBytes, node.threads)));
        BooleanSupplier step = () -> {
            if (!batches.hasNext()) {
                return false;
            }
            RowBatch batch = batches.next();
            deliver((filter == null ? batch : filter.apply(batch)).project(schema));
            return true;
        };
        while (delivered < limit) {
            lease.take(Math.max(0, working - lease.held()));
            if (!work(step)) {
                break;
            }
            send(() -> {
                batches.letGo();
                return kept;
            });
        }
        lease.give(lease.held() - kept);
    }

    private String namespace() {
        return plan.table().name().namespace();
    }

    private void deliver(RowBatch batch) {
        int from = (int) Math.min(batch.rowCount(), toSkip);
        int rows = (int) Math.min(batch.rowCount() - from, limit - delivered);
        toSkip -= from;
        delivered += rows;
        try {
            if (rows > 0 && output != null) {
                output.write(batch.slice(from, from + rows));
                node.counts.decoded().add(rows);
                node.usage.read(namespace(), rows);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void deliver(Piece.Stored piece, long passed) {
        long left = piece.end() - piece.start() - passed;
        long skipped = Math.min(left, toSkip);
        long rows = Math.min(left - skipped, limit - delivered);
        toSkip -= skipped;
        delivered += rows;
        try {
            if (rows > 0) {
                Objects.requireNonNull(output).write(piece, passed + skipped, passed + skipped + rows);
                (piece.content() instanceof Piece.Copied ? node.counts.copied() : node.counts.linked()).add(rows);
                node.usage.read(namespace(), rows);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean work(BooleanSupplier step) {
        return sender.await(CompletableFuture.supplyAsync(step::getAsBoolean, node.threads));
    }

    /** Waits for the reader. If it is behind while others want memory, {@code letGo} frees some and says what is left. */
    private void send(LongSupplier letGo) {
        ResponseStream response = out;
        if (response == null) {
            return;
        }
        long kept = -1;
        while (!response.sendForAMoment()) {
            if (kept < 0 && node.memory.isWanted()) {
                kept = letGo.getAsLong();
            }
            if (kept >= 0 && !lease.park(kept + response.unsentBytes())) {
                throw response.giveUp("the client reads too slowly for the memory that its scan holds");
            }
        }
        if (kept >= 0) {
            lease.park(kept);
            lease.take(0);
        }
    }
}
