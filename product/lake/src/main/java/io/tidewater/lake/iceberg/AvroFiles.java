package io.tidewater.lake.iceberg;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/**
 * Reads files that {@link AvroFormat} wrote. Avro's own file reader parses each file's schema afresh, keeps what it
 * compiles for it for ever, and on first use unpacks a native library. A new owner reads hundreds at once. Thread-safe.
 */
public final class AvroFiles {
    /** By the schema's text, of which manifests have one for each way of partitioning. */
    private static final LoadingCache<String, DatumReader<GenericRecord>> READERS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(1000)
            .build(text -> new GenericDatumReader<>(new Schema.Parser().parse(text)));

    private AvroFiles() {}

    static <T> List<T> read(byte[] file, Function<GenericRecord, T> convert) {
        var rows = new ArrayList<T>();
        rowsOf(file).forEachRemaining(row -> rows.add(convert.apply(row)));
        return rows;
    }

    /** Parses each row only when it is asked for. */
    static Iterator<GenericRecord> rowsOf(byte[] file) {
        try {
            return new Rows(DecoderFactory.get().binaryDecoder(file, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class Rows implements Iterator<GenericRecord> {
        private final BinaryDecoder in;
        private final DatumReader<GenericRecord> reader;
        private long leftInBlock;

        Rows(BinaryDecoder in) throws IOException {
            this.in = in;
            this.reader = readHeader(in);
            findBlock();
        }

        @Override
        public boolean hasNext() {
            return leftInBlock > 0;
        }

        @Override
        public GenericRecord next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            try {
                GenericRecord row = reader.read(null, in);
                leftInBlock--;
                findBlock();
                return row;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** A marker follows the header and each block. */
        private void findBlock() throws IOException {
            while (leftInBlock == 0) {
                in.skipFixed(DataFileConstants.SYNC_SIZE);
                if (in.isEnd()) {
                    return;
                }
                leftInBlock = in.readLong();
                in.readLong(); // The block's length.
            }
        }
    }

    /** Reads rows of this schema that have no file round them, from {@code from} to the array's end. */
    static <T> List<T> readRows(String schema, byte[] bytes, int from, Function<GenericRecord, T> convert) {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, from, bytes.length - from, null);
        DatumReader<GenericRecord> reader = READERS.get(schema);
        var rows = new ArrayList<T>();
        try {
            while (!in.isEnd()) {
                rows.add(convert.apply(reader.read(null, in)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows;
    }

    /** The file with the same header, and those of its rows for which {@code change}, which may change them, says true. */
    public static byte[] edit(byte[] file, Predicate<GenericRecord> change) {
        var block = new ByteArrayOutputStream(file.length);
        Encoder rows = EncoderFactory.get().binaryEncoder(block, null);
        var edited = new ByteArrayOutputStream(file.length);
        Encoder out = EncoderFactory.get().directBinaryEncoder(edited, null);
        try {
            long count = read(file, row -> change.test(row) && write(row, rows)).stream()
                    .filter(kept -> kept)
                    .count();
            rows.flush();
            BinaryDecoder in = DecoderFactory.get().binaryDecoder(file, null);
            readHeader(in);
            int markerAt = file.length - in.inputStream().available();
            edited.write(file, 0, markerAt + DataFileConstants.SYNC_SIZE);
            out.writeLong(count);
            out.writeLong(block.size());
            block.writeTo(edited);
            edited.write(file, markerAt, DataFileConstants.SYNC_SIZE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return edited.toByteArray();
    }

    private static boolean write(GenericRecord row, Encoder out) {
        try {
            new GenericDatumWriter<>(row.getSchema()).write(row, out);
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static DatumReader<GenericRecord> readHeader(BinaryDecoder in) throws IOException {
        var magic = new byte[DataFileConstants.MAGIC.length];
        in.readFixed(magic);
        if (!Arrays.equals(magic, DataFileConstants.MAGIC)) {
            throw new IOException("not an Avro file");
        }
        var header = new HashMap<String, String>();
        for (long count = in.readMapStart(); count > 0; count = in.mapNext()) {
            for (long i = 0; i < count; i++) {
                header.put(in.readString(), in.readString());
            }
        }
        String schema = header.get(DataFileConstants.SCHEMA);
        if (schema == null || !DataFileConstants.NULL_CODEC.equals(header.get(DataFileConstants.CODEC))) {
            throw new IOException("an Avro file is compressed or has no schema");
        }
        return READERS.get(schema);
    }
}
