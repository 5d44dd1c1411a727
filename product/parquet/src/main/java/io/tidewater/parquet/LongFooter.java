package io.tidewater.parquet;

import io.tidewater.api.rows.LittleEndian;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;

/**
 * The footer of a file that Tidewater wrote, read a window and parsed a row group at a time. Parsed whole, it would take
 * many times its size, and that can be hundreds of megabytes.
 */
final class LongFooter {
    static final int WINDOW_BYTES = 4 << 20;

    private final ParquetReader.Origin origin;
    private final Function<RowGroupReader.Range, ByteBuffer> file;
    private final long start;
    private final long end;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowStart = -1;

    /** The footer is the file's last {@code length} bytes, as {@link Footer#length} counts them. */
    LongFooter(
            ParquetReader.Origin origin, Function<RowGroupReader.Range, ByteBuffer> file, long fileBytes, int length) {
        this.origin = origin;
        this.file = file;
        this.start = fileBytes - length;
        this.end = fileBytes - Footer.TRAILER_BYTES;
    }

    void verify() throws IOException {
        var in = new Windows();
        int stated = LittleEndian.getInt(in.readNBytes(Integer.BYTES), 0);
        var checksum = new CRC32C();
        while (in.fill()) {
            checksum.update(in.rest);
        }
        if (stated != (int) checksum.getValue()) {
            throw new IOException("its footer fails its checksum");
        }
    }

    /** The schema and the count of rows, and no row groups. */
    FileMetaData head() throws IOException {
        return new Parser().head;
    }

    Iterator<RowGroup> rowGroups() {
        Parser parser = origin.reading(Parser::new);
        return IntStream.range(0, parser.groups)
                .mapToObj(index -> origin.reading(parser::nextGroup))
                .iterator();
    }

    /** Relies on the order in which {@link Footer#write} puts the fields. */
    private final class Parser {
        private final TProtocol in;
        private final FileMetaData head;
        private final int groups;

        Parser() throws IOException {
            var bytes = new Windows();
            bytes.skipNBytes(Integer.BYTES);
            try {
                in = ThriftInput.of(bytes, end - start);
                in.readStructBegin();
                int version = field(FileMetaData._Fields.VERSION).readI32();
                var elements = new ArrayList<SchemaElement>();
                for (int left = field(FileMetaData._Fields.SCHEMA).readListBegin().size; left > 0; left--) {
                    elements.add(new SchemaElement());
                    elements.get(elements.size() - 1).read(in);
                }
                long rows = field(FileMetaData._Fields.NUM_ROWS).readI64();
                head = new FileMetaData(version, elements, rows, List.of());
                groups = field(FileMetaData._Fields.ROW_GROUPS).readListBegin().size;
            } catch (TException e) {
                throw new IOException("its footer is malformed", e);
            }
        }

        private TProtocol field(FileMetaData._Fields expected) throws TException {
            if (in.readFieldBegin().id != expected.getThriftFieldId()) {
                throw new TException("expected " + expected.getFieldName());
            }
            return in;
        }

        RowGroup nextGroup() throws IOException {
            try {
                var group = new RowGroup();
                group.read(in);
                return group;
            } catch (TException e) {
                throw new IOException("its footer is malformed", e);
            }
        }
    }

    private final class Windows extends InputStream {
        private ByteBuffer rest = ByteBuffer.allocate(0);
        private long next = start;

        boolean fill() {
            if (!rest.hasRemaining() && next < end) {
                if (windowStart != next) {
                    var range = new RowGroupReader.Range(next, (int) Math.min(WINDOW_BYTES, end - next));
                    window = ParquetReader.Origin.fetching(() -> file.apply(range));
                    windowStart = next;
                }
                rest = window.duplicate();
                next += rest.remaining();
            }
            return rest.hasRemaining();
        }

        @Override
        public int read() {
            return fill() ? Byte.toUnsignedInt(rest.get()) : -1;
        }

        @Override
        public int read(byte[] into, int offset, int length) {
            if (length > 0 && !fill()) {
                return -1;
            }
            int count = Math.min(length, rest.remaining());
            rest.get(into, offset, count);
            return count;
        }
    }
}
