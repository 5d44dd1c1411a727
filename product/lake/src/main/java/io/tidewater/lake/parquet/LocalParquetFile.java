package io.tidewater.lake.parquet;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.Iterators;
import io.tidewater.lake.parquet.ParquetReader.Origin;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;

/**
 * A user's Parquet file, read in memory that does not depend on its size. Whatever is wrong with its contents fails as
 * {@link ErrorCode#BAD_REQUEST}.
 */
public final class LocalParquetFile implements Closeable {
    private final FileChannel channel;
    private final ParquetReader reader;
    private final Schema schema;

    private LocalParquetFile(Path path, FileChannel channel) {
        this.channel = channel;
        var origin = new Origin(path.toString(), ErrorCode.BAD_REQUEST);
        this.reader = origin.reading(() -> new ParquetReader(
                origin, Footer.read(tail(Footer.length(tail(Footer.TRAILER_BYTES), channel.size())))));
        this.schema = origin.reading(reader::inferSchema);
    }

    public static LocalParquetFile open(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path);
        try {
            return new LocalParquetFile(path, channel);
        } catch (RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    public Schema schema() {
        return schema;
    }

    /** What the footer says beside the columns. */
    public Map<String, String> properties() {
        return reader.properties();
    }

    public long rowCount() {
        return reader.rowCount();
    }

    public Iterator<RowBatch> batches() {
        return Iterators.flatMap(
                reader.wholeRowGroups(schema).iterator(),
                group -> group.batches(range -> map(range.offset(), range.length())));
    }

    private byte[] tail(int length) throws IOException {
        byte[] tail = new byte[(int) Math.min(length, channel.size())];
        map(channel.size() - tail.length, tail.length).get(tail);
        return tail;
    }

    private ByteBuffer map(long offset, int length) {
        try {
            return channel.map(FileChannel.MapMode.READ_ONLY, offset, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
