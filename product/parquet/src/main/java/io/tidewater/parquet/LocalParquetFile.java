package io.tidewater.parquet;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.parquet.ParquetReader.Origin;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import org.apache.parquet.format.FileMetaData;

/**
 * A user's Parquet file, read in memory that does not depend on its size. Whatever is wrong with its contents fails as
 * {@link ErrorCode#BAD_REQUEST}.
 */
public final class LocalParquetFile implements Closeable {
    /** Page headers are read a byte at a time. */
    private static final int HEADER_BYTES = 256;

    private final SeekableByteChannel channel;
    private final ParquetReader reader;
    private final Schema schema;
    private final long unlistedBytes;

    private LocalParquetFile(String name, SeekableByteChannel channel, boolean cutsNanoseconds) {
        this.channel = channel;
        var origin = new Origin(name, ErrorCode.BAD_REQUEST);
        byte[] footer = origin.reading(() -> tail(Footer.length(tail(Footer.TRAILER_BYTES), channel.size())));
        FileMetaData metadata = origin.reading(() -> Footer.read(footer));
        this.reader = origin.reading(() -> new ParquetReader(origin, metadata, cutsNanoseconds));
        this.unlistedBytes = origin.reading(() -> channel.size()
                - footer.length
                - metadata.row_groups.stream()
                        .flatMap(group -> group.columns.stream())
                        .mapToLong(chunk -> chunk.meta_data == null ? 0 : chunk.meta_data.total_compressed_size)
                        .sum());
        this.schema = origin.reading(reader::inferSchema);
    }

    public static LocalParquetFile open(Path path) throws IOException {
        return open(path.toString(), FileChannel.open(path), false);
    }

    /** Takes the channel over, and closes it in the end. */
    public static LocalParquetFile open(String name, SeekableByteChannel channel, boolean cutsNanoseconds)
            throws IOException {
        try {
            return new LocalParquetFile(name, channel, cutsNanoseconds);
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

    /** How much of the file is neither its footer nor the columns that the footer lists. */
    public long unlistedBytes() {
        return unlistedBytes;
    }

    public long rowCount() {
        return reader.rowCount();
    }

    public Iterator<RowBatch> batches() {
        return Iterators.flatMap(
                reader.wholeRowGroups(schema).iterator(),
                group -> group.measuredBatches(
                        range -> new BufferedInputStream(new Section(range.offset(), range.length()), HEADER_BYTES)));
    }

    private byte[] tail(int length) throws IOException {
        byte[] tail = new byte[(int) Math.min(length, channel.size())];
        new Section(channel.size() - tail.length, tail.length).readNBytes(tail, 0, tail.length);
        return tail;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** A part of the file. It is not mapped, since the JVM cannot recover from a mapped file's being cut short. */
    private final class Section extends InputStream {
        /** The JDK reads through a native buffer of the size that is asked for. */
        private static final int MOST_AT_ONCE = 1 << 20;

        private long position;
        private int left;

        Section(long offset, int length) {
            position = offset;
            left = length;
        }

        @Override
        public int available() {
            return left;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (left <= 0) {
                return -1;
            }
            var into = ByteBuffer.wrap(bytes, offset, Math.min(length, Math.min(left, MOST_AT_ONCE)));
            int count = channel.position(position).read(into);
            if (count < 0) {
                throw new IOException("it ends before its columns do");
            }
            position += count;
            left -= count;
            return count;
        }
    }
}
