package io.tidewater.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.arrow.ArrowReader;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.Arrays;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.compression.AbstractCompressionCodec;
import org.apache.arrow.vector.compression.CompressionUtil.CodecType;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.util.ValueVectorUtility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixtures come from pyarrow, pandas and Polars, by way of {@code arrow/generate.py}. */
class ArrowTest {
    static final Schema CLICKS = Schema.parse("""
            id long not null, url string, kind string, score double, price decimal(9,2), at timestamptz, day date,
            tags list<string>, point struct<x int, y int>, nothing long, absent string
            """);

    private static final String CLICK_ROWS = """
            id,url,kind,score,price,at,day,tags,point
            1,short,click,1.5,12.50,2024-01-31T23:59:00.123Z,2024-01-31,"[""a"",null]","{""x"":1,""y"":2}"
            2,,view,,,,,,
            200,a string too long to sit inside its view: é,click,-0.25,-0.01,2024-01-31T23:59:00.123Z,2024-01-31,[],"{""x"":3}"
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pyarrow.arrows",
                "pyarrow-legacy.arrows",
                "pyarrow-lz4.arrow",
                "pyarrow-zstd.arrows",
                "pyarrow-narrow.arrows",
                "pyarrow-wide.arrows",
                "pandas.feather",
                "polars.arrow",
                "polars-lz4.arrow",
                "polars-zstd.arrows"
            })
    void everyLibrarysFormGivesTheSameRows(String fixture) throws IOException {
        RowBatch expected = Inputs.read(FileFormat.CSV, CLICK_ROWS, CLICKS);

        assertThat(decode(fixture, CLICKS)).isEqualTo(expected);
        assertThat(Inputs.read(FileFormat.ARROW, Inputs.arrowFixture(fixture), CLICKS))
                .isEqualTo(expected);
    }

    @Test
    void lz4BlocksMayReferToEarlierOnes() throws IOException {
        RowBatch rows = decode("linked-lz4.arrow", Schema.parse("n long"));

        assertThat(rows.rowCount()).isEqualTo(30_000);
        assertThat(rows.get(29_999, "n")).isEqualTo(29_999L % 7);
    }

    /** Arrow's Java library writes an empty buffer as a length of zero with no frame after it. */
    @ParameterizedTest
    @EnumSource(names = {"LZ4_FRAME", "ZSTD"})
    void anEmptyBufferNeedsNoFrame(CodecType codec) throws IOException {
        var stream = new ByteArrayOutputStream();
        try (RootAllocator allocator = new RootAllocator();
                var text = new VarCharVector("text", allocator)) {
            text.setSafe(0, new byte[0]);
            text.setValueCount(1);
            var channel = new WriteChannel(Channels.newChannel(stream));
            VectorSchemaRoot root = VectorSchemaRoot.of(text);
            MessageSerializer.serialize(channel, root.getSchema());
            try (var batch = new VectorUnloader(root, true, new NeverSmaller(codec), true).getRecordBatch()) {
                MessageSerializer.serialize(channel, batch);
            }
        }

        RowBatch rows = RowFormats.decode(RowFormat.ARROW, stream.toByteArray(), Schema.parse("text string"));

        assertThat(rows.get(0, "text")).isEqualTo("");
    }

    @Test
    void anAppendIsRefusedIfPandasOnlyNotedOneOfTheTablesColumns() throws IOException {
        byte[] rows = Inputs.arrowFixture("pandas-range.arrows");
        Schema table = Schema.parse("ID long, v string");

        assertThatThrownBy(() -> RowFormats.decode(RowFormat.ARROW, rows, table))
                .hasMessageContainingAll("ID", "preserve_index=True");
        assertThatThrownBy(() -> ArrowReader.decodeFrame(rows, table, 1 << 20, false, Rounding.USUAL, _ -> true))
                .hasMessageContaining("preserve_index=True");
        assertThat(decode("pandas-range.arrows", Schema.parse("other long, v string"))
                        .rows())
                .hasToString("[{other=null, v=a}, {other=null, v=b}]");
    }

    @Test
    void aDictionaryMayGrowBetweenBatches() throws IOException {
        assertThat(decode("delta.arrows", Schema.parse("kind string")).rows()).hasToString("[{kind=a}, {kind=b}]");
    }

    @Test
    void inferenceKeepsUuidsMapsAndLists() throws IOException {
        Schema schema = FileFormat.ARROW.inferSchema(
                new ByteArrayInputStream(Inputs.arrowFixture("special.arrows")), CsvOptions.DEFAULTS, Reading.PLAIN);

        assertThat(schema).hasToString("key uuid, counts map<string, int>, pair list<float>");
        assertThat(decode("special.arrows", schema).row(0))
                .hasToString("{key=123e4567-e89b-12d3-a456-426614174000, counts={a=1}, pair=[1.0, 2.0]}");
    }

    @Test
    void whatATableCannotHoldIsRefusedByName() {
        assertThatThrownBy(() -> decode("nanos.arrows", Schema.parse("at timestamp")))
                .hasMessageStartingWith("row 2, column \"at\": a timestamp has nanoseconds: round it to microseconds");
        assertThatThrownBy(() -> decode("duration.arrows", Schema.parse("took long")))
                .hasMessageStartingWith("column \"took\": the Arrow type Duration");
        assertThatThrownBy(() -> decode("delta.arrows", Schema.parse("type string")))
                .hasMessage("column \"kind\": the table has no such column; it has type");
    }

    @Test
    void aStreamCutShortOrFollowedByAnotherIsNotReadAsFewerRows() throws IOException {
        byte[] stream = Inputs.arrowFixture("pyarrow.arrows");
        byte[] cut = Arrays.copyOf(stream, stream.length - 20);
        byte[] twice = Arrays.copyOf(stream, 2 * stream.length);
        System.arraycopy(stream, 0, twice, stream.length, stream.length);

        assertThatThrownBy(() -> RowFormats.decode(RowFormat.ARROW, cut, CLICKS))
                .hasMessageContaining("ends early");
        assertThatThrownBy(() -> RowFormats.decode(RowFormat.ARROW, twice, CLICKS))
                .hasMessageContaining("more bytes follow");
    }

    @ParameterizedTest
    @CsvSource({
        "2, note, its metadata version is 3",
        "5, note, its metadata version is 6",
        "3, ARROW:experimental_compression, compressed as Arrow 0.17"
    })
    void aMessageWhoseBuffersMeanSomethingElseIsRefused(short version, String key, String reason) throws IOException {
        var header = new FlatBufferBuilder();
        int[] metadata = {KeyValue.createKeyValue(header, header.createString(key), header.createString("lz4"))};
        int entries = Message.createCustomMetadataVector(header, metadata);
        header.finish(Message.createMessage(header, version, MessageHeader.RecordBatch, 0, 0, entries));
        byte[] message = header.sizedByteArray();
        byte[] whole = Inputs.arrowFixture("pyarrow.arrows");
        var stream = ByteBuffer.allocate(whole.length + message.length).order(ByteOrder.LITTLE_ENDIAN);
        // In place of the end marker's length of zero.
        stream.put(whole, 0, whole.length - 4).putInt(message.length).put(message);

        assertThatThrownBy(() -> RowFormats.decode(RowFormat.ARROW, stream.array(), CLICKS))
                .hasMessageContaining(reason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bomb-dictionary.arrows", "bomb-nulls.arrows", "bomb-zeros.arrows"})
    void aSmallInputThatStandsForAHugeOneIsRefused(String fixture) {
        assertThatThrownBy(() -> decode(fixture, CLICKS))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    @Test
    void arrowsOwnLibraryValidatesOurStreamAndWritesItBackUnchanged() throws IOException {
        RowBatch rows = new RandomRows(5).batch(300);
        ByteArrayOutputStream rewritten = new ByteArrayOutputStream();
        try (RootAllocator allocator = new RootAllocator();
                var reader = new ArrowStreamReader(
                        new ByteArrayInputStream(Inputs.write(FileFormat.ARROW, rows)), allocator)) {
            VectorSchemaRoot root = reader.getVectorSchemaRoot();
            assertThat(reader.loadNextBatch()).isTrue();
            // Its check wrongly refuses maps, and decimals that use all their digits.
            root.getFieldVectors().stream()
                    .filter(vector -> !vector.getField().toString().matches(".*(Map|Decimal).*"))
                    .forEach(ValueVectorUtility::validateFull);
            for (int row = 0; row < rows.rowCount(); row++) {
                for (String column : new String[] {"id", "b", "f", "small", "wide", "ts"}) {
                    assertThat(root.getVector(column).getObject(row)).isEqualTo(rows.get(row, column));
                }
            }
            try (var writer = new ArrowStreamWriter(root, null, rewritten)) {
                writer.writeBatch();
            }
        }

        assertThat(RowFormats.decode(RowFormat.ARROW, rewritten.toByteArray(), rows.schema()))
                .isEqualTo(rows);
    }

    /** Leaves the framing to Arrow's library, which then stores every buffer that is not empty as it is. */
    private static final class NeverSmaller extends AbstractCompressionCodec {
        private final CodecType type;

        NeverSmaller(CodecType type) {
            this.type = type;
        }

        @Override
        protected ArrowBuf doCompress(BufferAllocator allocator, ArrowBuf plain) {
            long length = 2 * Long.BYTES + plain.writerIndex();
            return allocator.buffer(length).writerIndex(length);
        }

        @Override
        protected ArrowBuf doDecompress(BufferAllocator allocator, ArrowBuf compressed) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CodecType getCodecType() {
            return type;
        }
    }

    private static RowBatch decode(String fixture, Schema schema) throws IOException {
        return RowFormats.decode(RowFormat.ARROW, Inputs.arrowFixture(fixture), schema);
    }
}
