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
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.lake.IcebergLake;
import io.tidewater.server.http.Exchange;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One scan of one plan, on the calling thread. It throws rather than end with any row missing. */
final class TableScan {
    /** Unmerged rows that a scan fetches ahead, measured before compression. */
    private static final long HELD_BYTES = 64 << 20;

    /** Takes the rows. */
    interface Sink {
        void accept(RowBatch batch) throws IOException;
    }

    /** Where the rows lie: in the base table, in merged files that it does not hold yet, and in generations. */
    record Sources(TableDefinition table, BaseTable base, List<DataFile> merged, List<Generation> generations) {}

    private record Fetch(long bytes, CompletableFuture<Iterator<RowBatch>> batches) {}

    private final Exchange exchange;
    private final Sources plan;
    private final IcebergLake lake;
    private final GenerationReader generations;
    private final TableDefinition table;
    private final Schema schema;
    private final @Nullable Filter filter;
    private final long limit;
    private long delivered;

    TableScan(Exchange exchange, ScanRequest request, Sources plan, IcebergLake lake, GenerationReader generations) {
        this.exchange = exchange;
        this.plan = plan;
        this.lake = lake;
        this.generations = generations;
        this.table = plan.table();
        this.schema =
                request.columns() == null ? table.schema() : table.schema().select(request.columns());
        this.filter = request.where() == null ? null : Filter.parse(request.where(), table.schema());
        this.limit = Objects.requireNonNullElse(request.limit(), Long.MAX_VALUE);
        if (schema.size() == 0) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "name at least one column, or leave \"columns\" out");
        }
    }

    Schema schema() {
        return schema;
    }

    long count() throws IOException {
        if (filter == null) {
            delivered = plan.generations().stream().mapToLong(Generation::rows).sum();
        } else {
            Sink nowhere = _ -> {};
            deliverAll(fetchGenerations(nowhere), nowhere);
        }
        return Math.min(limit, delivered + lake.count(table, plan.base(), plan.merged(), filter));
    }

    /**
     * A pack is deleted soon after its rows merge, and the base table may take a slow reader far longer than that. So
     * unmerged rows are fetched first. As many as can be held go out last, after the older rows.
     */
    void writeTo(Sink sink) throws IOException {
        Queue<Fetch> held = fetchGenerations(sink);
        held.forEach(fetch -> exchange.await(fetch.batches()));
        if (delivered < limit) {
            Iterator<RowBatch> base = lake.scan(table, plan.base(), plan.merged(), schema, filter);
            while (delivered < limit && base.hasNext()) {
                deliver(base.next(), sink);
            }
        }
        deliverAll(held, sink);
    }

    /** Starts fetching every generation, delivers those that do not fit in memory, and gives back the rest. */
    private Queue<Fetch> fetchGenerations(Sink overflow) throws IOException {
        var held = new ArrayDeque<Fetch>();
        long heldBytes = 0;
        for (Generation generation : plan.generations()) {
            while (!held.isEmpty() && heldBytes + generation.bytes() > HELD_BYTES) {
                heldBytes -= held.element().bytes();
                deliver(held.remove(), overflow);
            }
            if (delivered < limit) {
                held.add(new Fetch(generation.bytes(), generations.read(table, generation)));
                heldBytes += generation.bytes();
            }
        }
        return held;
    }

    private void deliverAll(Queue<Fetch> held, Sink sink) throws IOException {
        while (!held.isEmpty()) {
            deliver(held.remove(), sink);
        }
    }

    private void deliver(Fetch fetch, Sink sink) throws IOException {
        Iterator<RowBatch> batches = exchange.await(fetch.batches());
        while (delivered < limit && batches.hasNext()) {
            RowBatch batch = batches.next();
            deliver((filter == null ? batch : filter.apply(batch)).project(schema), sink);
        }
    }

    private void deliver(RowBatch batch, Sink sink) throws IOException {
        exchange.checkConnected();
        int rows = (int) Math.min(batch.rowCount(), limit - delivered);
        if (rows > 0) {
            sink.accept(batch.slice(0, rows));
            delivered += rows;
        }
    }
}
