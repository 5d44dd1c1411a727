package io.tidewater.client.scan;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanStream;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.http.Download;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A scan's batches, which one thread reads once, while they arrive. Iteration ends only when the node has said that
 * every row was sent, and throws otherwise. Closing it early stops the scan.
 */
public final class Scan implements Iterable<RowBatch>, AutoCloseable {
    private final Download download;
    private final ScanStream.Reader reader;

    /** Waits for the schema of a response in the native format. */
    public Scan(Download download) {
        this.download = download;
        try {
            this.reader = new ScanStream.Reader(download);
        } catch (RuntimeException failed) {
            download.close();
            throw failed;
        }
    }

    public Schema schema() {
        return reader.schema();
    }

    @Override
    public Iterator<RowBatch> iterator() {
        return Stream.generate(reader::next).takeWhile(Objects::nonNull).iterator();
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
            return reader.count();
        }
    }

    @Override
    public void close() {
        download.close();
    }
}
