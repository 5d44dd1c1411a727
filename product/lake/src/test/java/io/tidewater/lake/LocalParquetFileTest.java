package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.lake.parquet.ParquetWriter;
import io.tidewater.parquet.LocalParquetFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalParquetFileTest {
    private Path path;

    @BeforeEach
    void choosePath(@TempDir Path directory) {
        path = directory.resolve("rows.parquet");
    }

    @ParameterizedTest
    @CsvSource({
        "snappy, PARQUET_1_0, true",
        "gzip, PARQUET_2_0, true",
        "zstd, PARQUET_2_0, false",
        "lz4_raw, PARQUET_1_0, false",
        "uncompressed, PARQUET_2_0, false"
    })
    void readsWhatParquetJavaWrites(String codec, WriterVersion version, String dictionary) throws IOException {
        var table = new TestTable(Rows.EVERYTHING);
        RowBatch rows = Rows.edges(table.schema(), 1500, new Random(5));
        table.append(rows);
        try (FileAppender<Record> writer = Parquet.write(org.apache.iceberg.Files.localOutput(path.toFile()))
                .schema(table.stock().table.schema())
                .createWriterFunc(GenericParquetWriter::create)
                .writerVersion(version)
                .set("write.parquet.compression-codec", codec)
                .set("write.parquet.page-size-bytes", "2000")
                .set("write.parquet.row-group-size-bytes", "60000")
                .set("parquet.enable.dictionary", dictionary)
                .build()) {
            writer.addAll(table.stock().recordsAt(table.base.snapshotId()));
        }

        assertThat(Rows.asText(read())).isEqualTo(Rows.asText(rows));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsTheOldLz4CodecWithAndWithoutHadoopsFraming(boolean framed) throws IOException {
        var type = MessageTypeParser.parseMessageType("message m { required int32 x; }");
        // A block of eight literals, which are two values.
        byte[] page = HexFormat.of().parseHex((framed ? "0000000800000009" : "") + "80" + "0700000008000000");
        try (var writer = new ParquetFileWriter(
                new LocalOutputFile(path), type, ParquetFileWriter.Mode.CREATE, 1024, 0, 64, 64, false)) {
            writer.start();
            writer.startBlock(2);
            writer.startColumn(type.getColumns().getFirst(), 2, CompressionCodecName.LZ4);
            var none = Statistics.createStats(type.getType(0));
            writer.writeDataPage(2, 8, BytesInput.from(page), none, 2, Encoding.RLE, Encoding.RLE, Encoding.PLAIN);
            writer.endColumn();
            writer.endBlock();
            writer.end(Map.of());
        }

        assertThat(Rows.asText(read())).containsExactly("[x=7]", "[x=8]");
    }

    @Test
    void otherUnitsUnsignedNumbersAndOldListsAreConverted() throws IOException {
        write("""
                required int64 ms (TIMESTAMP(MILLIS,false)); required int64 ns (TIMESTAMP(NANOS,true));
                required int96 old; required int32 u32 (INTEGER(32,false)); required int64 u64 (INTEGER(64,false));
                required binary price (DECIMAL(5,2)); repeated int32 bare;
                optional group two (LIST) { repeated binary array (STRING); }""", row -> {
            row.append("ms", -1L).append("ns", 1_000_001_000L).append("old", new NanoTime(2_440_589, 5000));
            row.append("u32", -1).append("u64", -1L).append("price", Binary.fromConstantByteArray(new byte[] {-2}));
            row.append("bare", 1).append("bare", 2).addGroup("two").append("array", "x");
        });

        assertThat(Rows.asText(read()))
                .containsExactly("[ms=1969-12-31T23:59:59.999, ns=1970-01-01T00:00:01.000001Z,"
                        + " old=1970-01-02T00:00:00.000005Z, u32=4294967295, u64=18446744073709551615,"
                        + " price=-0.02, bare=[1, 2], two=[x]]");
    }

    @Test
    void aMapWithoutValuesIsAListAndAnOldListKeepsAnElementThatHoldsARepeatedField() throws IOException {
        write("""
                required group keys (MAP) { repeated group key_value { required int32 key; } }
                required group old (LIST) { repeated group bag { repeated int32 x; } }""", row -> {
            row.addGroup("keys").addGroup("key_value").append("key", 7);
            row.addGroup("old").addGroup("bag").append("x", 1).append("x", 2);
        });

        assertThat(read().getFirst().row(0)).hasToString("{keys=[7], old=[{x=[1, 2]}]}");
    }

    @Test
    void aColumnThatStartsInTheMiddleOfARowIsRefused() throws IOException {
        var type = MessageTypeParser.parseMessageType("message m { repeated int32 x; }");
        // Repetition levels 1 and 0, two definition levels of 1, and two values.
        byte[] page = HexFormat.of().parseHex("020000000301" + "020000000401" + "0700000008000000");
        try (var writer = new ParquetFileWriter(
                new LocalOutputFile(path), type, ParquetFileWriter.Mode.CREATE, 1024, 0, 64, 64, false)) {
            writer.start();
            writer.startBlock(1);
            writer.startColumn(type.getColumns().getFirst(), 2, CompressionCodecName.UNCOMPRESSED);
            writer.writeDataPage(
                    2,
                    page.length,
                    BytesInput.from(page),
                    Statistics.createStats(type.getType(0)),
                    1,
                    Encoding.RLE,
                    Encoding.RLE,
                    Encoding.PLAIN);
            writer.endColumn();
            writer.endBlock();
            writer.end(Map.of());
        }

        assertThatThrownBy(this::read).hasMessageContaining("column x starts in the middle of a row");
    }

    @Test
    void floatingPointChunksCountTheirNaNs() throws IOException {
        writeOwn(RowBatch.builder(Schema.parse("some double, none float, never int"))
                .addRow(Double.NaN, 1f, 1)
                .build());
        var file = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
        int length = file.getInt(file.limit() - 8);

        var footer = Util.readFileMetaData(new ByteArrayInputStream(file.array(), file.limit() - 8 - length, length));

        assertThat(footer.row_groups.getFirst().columns)
                .map(chunk -> chunk.meta_data.statistics)
                .map(statistics -> statistics.isSetNan_count() ? statistics.nan_count : -1)
                .containsExactly(1L, 0L, -1L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TIMESTAMP(NANOS,true) | column at has nanoseconds
            TIME(MICROS,true)     | column at is a time of day
            """)
    void whatATableCannotHoldIsRefusedByColumn(String type, String reason) throws IOException {
        write("required int64 at (" + type + ");", row -> row.append("at", 1L));

        assertThatThrownBy(this::read).hasMessageContainingAll(path.toString(), reason);
    }

    @Test
    void readsItsOwnFilesEvenWithoutRows() throws IOException {
        for (int count : new int[] {0, 100}) {
            RowBatch rows = Rows.edges(Rows.EVERYTHING, count, new Random(6));
            writeOwn(rows);

            try (var file = LocalParquetFile.open(path)) {
                assertThat(file.schema()).isEqualTo(Rows.EVERYTHING);
                assertThat(file.rowCount()).isEqualTo(count);
            }
            assertThat(Rows.asText(read())).isEqualTo(Rows.asText(rows));
        }
    }

    @Test
    void aFileThatIsNotParquetSaysSo() throws IOException {
        for (String content : List.of("", "id,name\n1,a\n")) {
            Files.writeString(path, content);

            assertThatThrownBy(this::read).hasMessageContaining("does not end like a Parquet file");
        }
    }

    @Test
    void randomDamageGivesRowsOrAnErrorThatNamesTheFile() throws IOException {
        var random = new Random(7);
        writeOwn(Rows.edges(Rows.EVERYTHING, 20, random));
        byte[] intact = Files.readAllBytes(path);
        int refused = 0;

        for (int trial = 0; trial < 1000; trial++) {
            byte[] damaged = intact.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            Files.write(path, damaged);
            Throwable thrown = catchThrowable(this::read);
            if (thrown != null) {
                assertThat(thrown).isInstanceOf(TidewaterException.class).hasMessageContaining(path.toString());
                refused++;
            }
        }

        assertThat(refused).isGreaterThan(500);
    }

    @Test
    void aTimestampOnTwelveBytesIsATime() throws IOException {
        var minusOneMicrosecond = ByteBuffer.allocate(12)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(-1_000)
                .putInt(-1);
        write(
                "required fixed_len_byte_array(12) at;",
                row -> row.add("at", Binary.fromConstantByteArray(minusOneMicrosecond.array())));
        // parquet-java refuses to write this annotation, so the footer gets it afterwards.
        var file = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
        int start = file.limit() - 8 - file.getInt(file.limit() - 8);
        var footer = Util.readFileMetaData(new ByteArrayInputStream(file.array(), start, file.limit() - start));
        footer.schema
                .getLast()
                .setLogicalType(LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.NANOS(new NanoSeconds()))));
        var changed = new ByteArrayOutputStream();
        changed.write(file.array(), 0, start);
        Util.writeFileMetaData(footer, changed);
        changed.write(ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(changed.size() - start)
                .array());
        changed.write(file.array(), 0, 4);
        Files.write(path, changed.toByteArray());

        assertThat(read().getFirst().get(0, "at")).isEqualTo(Instant.EPOCH.minusNanos(1_000));
    }

    private void writeOwn(RowBatch rows) throws IOException {
        try (var out = Files.newOutputStream(path)) {
            var writer = new ParquetWriter(rows.schema(), out);
            writer.write(rows);
            writer.finish();
        }
    }

    private void write(String columns, Consumer<Group> fill) throws IOException {
        var type = MessageTypeParser.parseMessageType("message m {" + columns + "}");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withType(type)
                .build()) {
            var row = new SimpleGroup(type);
            fill.accept(row);
            writer.write(row);
        }
    }

    private List<RowBatch> read() throws IOException {
        var batches = new ArrayList<RowBatch>();
        try (var file = LocalParquetFile.open(path)) {
            file.batches().forEachRemaining(batches::add);
        }
        return batches;
    }
}
