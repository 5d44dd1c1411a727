package io.tidewater.client.scan;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.scan.ScanStream;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.http.Download;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scan's batches, which one thread reads once, while they arrive. Iteration ends only when every row has come, and
 * throws otherwise. Closing it early stops the scan.
 *
 * <p>If its node stops, it carries on at another. Only the base table keeps its order there, so the node sends the other
 * rows first, and they are held here and given out last.
 */
public final class Scan implements Iterable<RowBatch>, AutoCloseable {
    /** Past this, rows outside the base table are given out as they come, and a break among them is a failure. */
    private static final long HELD_BYTES = 64 << 20;

    private static final int MOST_BREAKS_WITHOUT_ROWS = 5;

    private final ScanRequest request;
    private final Function<String, Download> open;
    private final Queue<RowBatch> held = new ArrayDeque<>();
    private volatile Response response;
    private Part part = Part.UNMERGED;
    private long heldBytes;
    private long baseRows;
    private long given;
    private int breaks;

    private enum Part {
        UNMERGED,
        BASE,
        HELD
    }

    private record Response(Download download, ScanStream.Reader reader) {}

    /** Waits for the schema. {@code open} sends the request with a query string. */
    Scan(ScanRequest request, Function<String, Download> open) {
        this.request = request;
        this.open = open;
        this.response = begin(request.count() ? "" : "?resume=start");
    }

    public Schema schema() {
        return response.reader.schema();
    }

    @Override
    public Iterator<RowBatch> iterator() {
        return Stream.generate(this::next).takeWhile(Objects::nonNull).iterator();
    }

    private @Nullable RowBatch next() {
        long wanted = Objects.requireNonNullElse(request.limit(), Long.MAX_VALUE) - given;
        RowBatch batch = nextInOrder();
        if (batch == null || wanted == 0) {
            close();
            return null;
        }
        int rows = (int) Math.min(wanted, batch.rowCount());
        given += rows;
        return batch.slice(0, rows);
    }

    private @Nullable RowBatch nextInOrder() {
        while (part != Part.HELD && heldBytes <= HELD_BYTES) {
            RowBatch batch = receive();
            if (batch == null) {
                part = Part.HELD;
            } else if (batch.rowCount() == 0) {
                part = Part.BASE;
            } else if (part == Part.BASE) {
                baseRows += batch.rowCount();
                breaks = 0;
                return batch;
            } else {
                held.add(batch);
                heldBytes += batch.sizeBytes();
            }
        }
        RowBatch oldest = held.poll();
        heldBytes -= oldest == null ? 0 : oldest.sizeBytes();
        return oldest;
    }

    private @Nullable RowBatch receive() {
        while (true) {
            try {
                return response.reader.next();
            } catch (TidewaterException broken) {
                if (!(part == Part.BASE || given == 0) || !mayTryAgain(broken)) {
                    throw broken;
                }
                carryOn(broken);
            }
        }
    }

    private void carryOn(TidewaterException broken) {
        Response before = response;
        before.download.close();
        if (part == Part.BASE) {
            response = begin("?resume=" + before.download.header(ScanStream.RESUME_HEADER) + "&skip=" + baseRows);
        } else {
            held.clear();
            heldBytes = 0;
            response = begin("?resume=start");
        }
        if (!schema().equals(before.reader.schema())) {
            close();
            throw broken;
        }
    }

    private Response begin(String query) {
        while (true) {
            Download download = open.apply(query);
            try {
                return new Response(download, new ScanStream.Reader(download));
            } catch (TidewaterException broken) {
                download.close();
                if (!mayTryAgain(broken)) {
                    throw broken;
                }
            }
        }
    }

    private boolean mayTryAgain(TidewaterException broken) {
        return broken.code().retryable()
                && !Thread.currentThread().isInterrupted()
                && ++breaks <= MOST_BREAKS_WITHOUT_ROWS;
    }

    /** Reads the remaining rows into one batch, and closes the scan. */
    public RowBatch readAll() {
        try (this) {
            List<RowBatch> batches = new ArrayList<>();
            forEach(batches::add);
            return batches.isEmpty() ? RowBatch.empty(schema()) : RowBatch.concat(batches);
        }
    }

    /** Reads to the end, closes the scan, and gives the number of rows that matched. */
    public long count() {
        try (this) {
            forEach(batch -> {});
            return request.count() ? response.reader.count() : given;
        }
    }

    @Override
    public void close() {
        response.download.close();
    }
}
