package io.tidewater.server.files;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.Wire;
import io.tidewater.lake.parquet.ParquetWriter;
import io.tidewater.lake.scan.Piece;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/**
 * A response as JSON Lines, for a program that has any Parquet reader: the schema, a line for each file, and the count of
 * rows. A stored file whose rows all belong to the scan is a URL. Other rows come as new files, in their lines.
 */
public final class FileLines implements Output {
    private final OutputStream out;
    private final FileUrls urls;
    private long total;

    record Linked(long rows, long sizeBytes, String url) {}

    @SuppressWarnings("ArrayRecordComponent")
    record Included(long rows, long sizeBytes, byte[] parquet) {}

    public FileLines(OutputStream out, Schema schema, FileUrls urls) throws IOException {
        this.out = out;
        this.urls = urls;
        line(Map.of("schema", schema));
    }

    @Override
    public void write(RowBatch batch) throws IOException {
        var file = new ByteArrayOutputStream();
        var writer = new ParquetWriter(batch.schema(), file);
        writer.write(batch);
        writer.finish();
        line(new Included(batch.rowCount(), file.size(), file.toByteArray()));
        total += batch.rowCount();
    }

    @Override
    public void write(Piece.Stored piece, long from, long to) throws IOException {
        if (!(piece.content() instanceof Piece.WholeFile file) || to - from != piece.end() - piece.start()) {
            throw new IllegalStateException("a line names only a whole file");
        }
        line(new Linked(to, file.sizeBytes(), urls.of(file.location())));
        total += to;
    }

    public void finish() throws IOException {
        line(Map.of("count", total));
    }

    private void line(Object value) throws IOException {
        out.write(Wire.JSON.writeValueAsBytes(value));
        out.write('\n');
    }
}
