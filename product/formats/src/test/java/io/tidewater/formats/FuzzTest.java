package io.tidewater.formats;

import static io.tidewater.formats.RandomRows.SCHEMA;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged input is read or refused: it never throws anything else, and never allocates much. */
class FuzzTest {
    /** Run longer with {@code -Dfuzz.rounds=1000000}. A round's number is its seed. */
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 10_000);

    /** The inputs are a few kilobytes. Loading classes, the first time a path is taken, counts too. */
    private static final long MEMORY_CAP = 8 << 20;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final RowBatch ROWS = new RandomRows(7).batch(6);

    private interface Parser {
        void parse(byte[] input) throws IOException;
    }

    @Test
    void whateverPassesValidationCanBeDecodedAndReadBack() throws IOException {
        fuzz(BatchCodec.encode(ROWS), input -> {
            int rows = BatchCodec.validate(SCHEMA, input);
            try {
                RowBatch decoded = BatchCodec.decode(SCHEMA, input);
                RowBatch again = RowFormats.decode(RowFormat.ARROW, Inputs.write(FileFormat.ARROW, decoded), SCHEMA);
                assertThat(again).isEqualTo(decoded);
                assertThat(decoded.rows()).hasSize(rows);
            } catch (TidewaterException e) {
                throw new AssertionError("validation let this through", e);
            }
        });
    }

    @Test
    void nativeDecodingWithoutValidation() throws IOException {
        fuzz(BatchCodec.encode(ROWS), input -> BatchCodec.decode(SCHEMA, input));
    }

    @ParameterizedTest
    @EnumSource
    void everyTypeInEveryFormat(FileFormat format) throws IOException {
        fuzz(Inputs.write(format, ROWS), input -> Inputs.read(format, input, SCHEMA));
    }

    @ParameterizedTest
    @EnumSource
    void inference(FileFormat format) throws IOException {
        fuzz(
                Inputs.write(format, ROWS),
                input -> format.inferSchema(new ByteArrayInputStream(input), CsvOptions.DEFAULTS, Reading.PLAIN));
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow-narrow.arrows", "pyarrow-zstd.arrows", "polars-lz4.arrow"})
    void arrowWithViewsDictionariesAndCompression(String fixture) throws IOException {
        fuzz(Inputs.arrowFixture(fixture), input -> RowFormats.decode(RowFormat.ARROW, input, ArrowTest.CLICKS));
    }

    @Test
    void rowsToConvert() throws IOException {
        String tagged = """
                [{"id": 1, "at": ["timestamptz", "2024-01-31T10:00:00+02:00"], "tags": ["list", "a", null, 2.5]},
                 {"ID": ["decimal", "2"], "point": ["map", "x", true], "url": ["binary", "AP8="]}, {"id": NaN}]
                """;
        fuzz(tagged.getBytes(UTF_8), input -> RowConverterTest.convert(ArrowTest.CLICKS, true, true, input));
        fuzz(
                Inputs.arrowFixture("pyarrow-narrow.arrows"),
                input -> RowConverterTest.convert(ArrowTest.CLICKS, false, true, input));
    }

    @Test
    void filters() throws IOException {
        String filter = "not (i between -1.5 and 2e3 or wide in (1, -0.5)) and \"a;b,c\" >= 'é''' and tags is not null"
                + " or bin = x'00ff' or tz < timestamp '2024-01-31 10:00+02:00' or b or f <> 'NaN'";

        fuzz(
                filter.getBytes(UTF_8),
                input -> Filter.parse(new String(input, UTF_8), SCHEMA).apply(ROWS));
    }

    @Test
    void schemas() throws IOException {
        fuzz(SCHEMA.toString().getBytes(UTF_8), input -> {
            Schema schema = Schema.parse(new String(input, UTF_8));
            assertThat(Schema.parse(schema.toString())).isEqualTo(schema);
        });
    }

    private static void fuzz(byte[] valid, Parser parser) throws IOException {
        parser.parse(valid);
        int refused = 0;
        for (int seed = 0; seed < ROUNDS; seed++) {
            byte[] input = damaged(valid, new Random(seed * 0x9E3779B97F4A7C15L));
            long before = THREADS.getCurrentThreadAllocatedBytes();
            try {
                parser.parse(input);
            } catch (TidewaterException e) {
                assertThat(e.code().remedy()).as("seed %d", seed).isEqualTo(ErrorCode.Remedy.FIX_REQUEST);
                refused++;
            } catch (IOException | RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
            assertThat(THREADS.getCurrentThreadAllocatedBytes() - before)
                    .as("seed %d", seed)
                    .isLessThan(MEMORY_CAP);
        }
        assertThat(refused).as("some inputs are refused and some read").isBetween(1, ROUNDS - 1);
    }

    private static byte[] damaged(byte[] valid, Random random) {
        byte[] bytes = valid.clone();
        for (int faults = 1 + random.nextInt(3); faults > 0; faults--) {
            int at = random.nextInt(bytes.length);
            int run = Math.min(1 + random.nextInt(8), bytes.length - at);
            switch (random.nextInt(8)) {
                case 0 -> bytes = Arrays.copyOf(bytes, at + 1);
                case 1 -> Arrays.fill(bytes, at, at + run, (byte) (random.nextBoolean() ? 0xFF : 0x7F));
                case 2 -> Arrays.fill(bytes, at, at + run, (byte) 0);
                case 3, 4 -> System.arraycopy(valid, random.nextInt(valid.length - run), bytes, at, run);
                case 5 -> bytes[at] = (byte) random.nextInt();
                default -> bytes[at] ^= (byte) (1 << random.nextInt(8));
            }
        }
        return bytes;
    }
}
