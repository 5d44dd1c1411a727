package io.tidewater.server.files;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FilePart;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.ScanStream;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.lake.scan.Piece;
import io.tidewater.parquet.RowGroupReader.Range;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A response as a {@link ScanStream}, with its decoded rows in the native encoding or in Arrow's. */
public final class Frames implements Output {
    /** A store sends one request's bytes more slowly than a job decodes them, so longer ranges are fetched side by side. */
    private static final int MOST_REQUEST_BYTES = 4 << 20;

    private final ScanStream.Writer stream;
    private final FileUrls urls;
    private final Message message = new Message();
    private final @Nullable BatchWriter arrow;

    /** Keeps no memory between messages, since a scan may wait long for its reader. */
    private static final class Message extends ByteArrayOutputStream {
        byte[] take() {
            byte[] taken = toByteArray();
            buf = new byte[0];
            count = 0;
            return taken;
        }

        void expect(long bytes) {
            buf = new byte[Math.toIntExact(bytes)];
        }
    }

    public Frames(OutputStream out, Schema schema, ScanRequest.Format format, FileUrls urls) throws IOException {
        this.stream = new ScanStream.Writer(out, schema);
        this.urls = urls;
        this.arrow = format == ScanRequest.Format.NATIVE ? null : FileFormat.ARROW.writer(message, schema);
        if (arrow != null) {
            stream.writeArrow(message.take(), 0);
        }
    }

    public static boolean carry(ScanRequest.Format format) {
        return format == ScanRequest.Format.NATIVE || format == ScanRequest.Format.ARROW_FRAMES;
    }

    /** For its last frame. */
    public ScanStream.Writer stream() {
        return stream;
    }

    @Override
    public void write(RowBatch batch) throws IOException {
        if (arrow == null) {
            stream.write(batch);
        } else {
            message.expect(batch.sizeBytes());
            arrow.write(batch);
            stream.writeArrow(message.take(), batch.rowCount());
        }
    }

    @Override
    public void write(Piece.Stored piece, long from, long to) throws IOException {
        long rows = piece.end() - piece.start();
        stream.write(
                switch (piece.content()) {
                    case Piece.Copied(byte[] file) -> new FilePart(rows, from, to, null, List.of(), file);
                    case Piece.Ranges(String location, List<Range> ranges, byte[] footer) ->
                        new FilePart(rows, from, to, urls.of(location), inRequests(ranges), footer);
                    case Piece.WholeFile _ ->
                        throw new IllegalStateException("frames carry row groups, not whole files");
                });
    }

    private static List<FilePart.Range> inRequests(List<Range> ranges) {
        var requests = new ArrayList<FilePart.Range>();
        for (Range range : ranges) {
            int step = Math.ceilDiv(range.length(), Math.ceilDiv(range.length(), MOST_REQUEST_BYTES));
            for (long at = range.offset(); at < range.end(); at += step) {
                requests.add(new FilePart.Range(at, (int) Math.min(step, range.end() - at)));
            }
        }
        return requests;
    }
}
