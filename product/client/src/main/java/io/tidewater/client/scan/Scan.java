package io.tidewater.client.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.client.files.FilesFailed;
import io.tidewater.client.files.ResponseRows;
import io.tidewater.client.files.Store;
import io.tidewater.client.http.Download;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A scan's batches, which one thread reads once, while they arrive. Iteration ends only when every row has come, and
 * throws otherwise. Every iterator goes on where the last one stopped, and a scan that has thrown throws again. Closing
 * it early stops the scan.
 *
 * <p>If its node stops, it carries on at another. Only the base table keeps its order there, so the node sends the other
 * rows first, and they are held here and given out last.
 */
public final class Scan implements Iterable<RowBatch>, AutoCloseable {
    /** A file that cannot be read ends every response at the same place. A broken connection is always tried again. */
    private static final int MOST_FAILURES_WITHOUT_ROWS = 5;

    private final TableName table;
    private final ScanRequest request;
    private final Source source;
    private final Store store;
    private final Schema schema;
    private final @Nullable String tableId;
    private final HeldRows held = new HeldRows();
    private volatile Response response;
    private FileSource files;
    private Part part = Part.UNMERGED;
    private long baseRows;
    private long given;
    private int breaks;
    private int failures;
    private @Nullable RowBatch ahead;
    private boolean ended;
    private boolean counted;
    private @Nullable RuntimeException failure;
    private volatile boolean closed;

    /** Sends the request with a query string, after so many breaks in a row, and waits for the response to begin. */
    interface Source {
        Download open(String query, int breaks);

        /** The same for the first time, by a call if the scan is small enough for one. */
        Download call(String query);

        /** The same for the rest of a version of the table that has this id. */
        Download resume(String query, int breaks, @Nullable String tableId);
    }

    private enum Part {
        UNMERGED,
        BASE,
        HELD
    }

    private record Response(Download download, ScanStream.Reader reader, ResponseRows rows) {
        void close() {
            download.close();
            rows.close();
        }
    }

    /** Waits for the schema. */
    Scan(TableName table, ScanRequest request, Source source, Store store) {
        this.table = table;
        this.request = request;
        this.source = source;
        this.store = store;
        this.files = store.source();
        boolean mayCall = files != FileSource.OFF && !request.count();
        this.response = begin(
                () -> mayCall && breaks == 0 ? source.call(queryFromStart()) : source.open(queryFromStart(), breaks));
        this.schema = response.reader.schema();
        this.tableId = response.download.header(ScanStream.TABLE_ID_HEADER);
    }

    private String queryFromStart() {
        return request.count() ? "" : "?resume=start&files=" + files.wireName();
    }

    static TidewaterException dropped(TableName table) {
        return new TidewaterException(ErrorCode.NO_SUCH_TABLE, "table \"" + table + "\" was dropped during the scan");
    }

    public Schema schema() {
        return schema;
    }

    /** Whether reading it has thrown. */
    public boolean hasFailed() {
        return failure != null;
    }

    /** Whether it has given out its last row. Rows that were only counted have not been given out. */
    public boolean hasGivenAllRows() {
        return ended && !counted && !request.count();
    }

    /**
     * The remaining batches.
     *
     * @throws IllegalStateException if the scan's rows have been read to their end, where none could pass for all
     */
    @Override
    public Iterator<RowBatch> iterator() {
        if (ended && given > 0) {
            throw new IllegalStateException("the scan has been read to its end: start another");
        }
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return lookAhead();
            }

            @Override
            public RowBatch next() {
                if (!lookAhead()) {
                    throw new NoSuchElementException();
                }
                RowBatch batch = Objects.requireNonNull(ahead);
                ahead = null;
                return batch;
            }
        };
    }

    private boolean lookAhead() {
        if (failure != null) {
            throw failure;
        }
        if (ahead == null && !ended) {
            // It stands if an Error is thrown, which may leave a batch half taken.
            failure = new TidewaterException(ErrorCode.UNAVAILABLE, "the scan has failed: run it again");
            try {
                ahead = next();
            } catch (RuntimeException thrown) {
                failure = thrown;
                close();
                throw thrown;
            }
            failure = null;
            ended = ahead == null;
        }
        return !ended;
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
        while (part != Part.HELD && !held.overflows()) {
            RowBatch batch = inFirstSchema(receive());
            if (batch == null) {
                part = Part.HELD;
            } else if (batch.rowCount() == 0) {
                part = Part.BASE;
            } else if (part == Part.BASE) {
                baseRows += batch.rowCount();
                breaks = 0;
                failures = 0;
                return batch;
            } else {
                held.add(batch);
            }
        }
        return held.poll();
    }

    private @Nullable RowBatch receive() {
        while (true) {
            try {
                return response.rows.next();
            } catch (FilesFailed failed) {
                if (closed) {
                    throw new TidewaterException(ErrorCode.BAD_REQUEST, "the scan was closed", failed);
                }
                files = failed.next();
                carryOn();
            } catch (TidewaterException broken) {
                if (!(part == Part.BASE || given == 0) || !mayTryAgain(response.download, broken)) {
                    throw broken;
                }
                carryOn();
            }
        }
    }

    private @Nullable RowBatch inFirstSchema(@Nullable RowBatch batch) {
        return batch == null
                ? null
                : FirstSchema.fit(batch, schema)
                        .orElseThrow(() -> new TidewaterException(
                                ErrorCode.UNAVAILABLE,
                                "the scan broke, and a column of " + table + " has changed: run it again"));
    }

    private void carryOn() {
        Download before = response.download;
        response.close();
        if (part == Part.BASE) {
            String query = "?resume=" + before.header(ScanStream.RESUME_HEADER) + "&skip=" + baseRows + "&files="
                    + files.wireName();
            response = begin(() -> source.resume(query, breaks, tableId));
        } else {
            held.clear();
            response = begin(() -> source.open(queryFromStart(), breaks));
        }
        if (!Objects.equals(tableId, response.download.header(ScanStream.TABLE_ID_HEADER))) {
            throw dropped(table);
        }
    }

    private Response begin(Supplier<Download> open) {
        while (true) {
            Download download = open.get();
            try {
                var reader = new ScanStream.Reader(download);
                return new Response(download, reader, new ResponseRows(reader, store));
            } catch (TidewaterException broken) {
                boolean again = mayTryAgain(download, broken);
                download.close();
                if (!again) {
                    throw broken;
                }
            }
        }
    }

    private boolean mayTryAgain(Download download, TidewaterException broken) {
        breaks++;
        return broken.code().retryable()
                && !closed
                && !Thread.currentThread().isInterrupted()
                && (download.broken() || ++failures <= MOST_FAILURES_WITHOUT_ROWS);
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
            while (lookAhead()) {
                counted = true;
                ahead = null;
            }
            return request.count() ? response.reader.count() : given;
        }
    }

    @Override
    public void close() {
        closed = true;
        response.close();
        held.close();
    }
}
