package io.tidewater.api.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCodecTest {
    private static final Schema SCHEMA = Schema.parse("id int not null, url string, tags list<boolean>");
    private static final RowBatch ROWS = RowBatch.builder(SCHEMA)
            .addRow(1, "hi", List.of(true))
            .addRow(2, null, List.of())
            .build();

    /** Logs hold these bytes, so they must never change. */
    @Test
    void theEncodingIsFixed() {
        byte[] bytes = hex("02  01000000 02000000  01 02 02 6869  00 01 00  00 01");

        assertThat(BatchCodec.encode(ROWS)).isEqualTo(bytes);
        assertThat(BatchCodec.validate(SCHEMA, bytes)).isEqualTo(2);
        assertThat(BatchCodec.rowCount(bytes)).isEqualTo(2);
        assertThat(BatchCodec.decode(SCHEMA, bytes)).isEqualTo(ROWS);
    }

    @Test
    void decodesBatchesFromWithinLargerBuffers() {
        byte[] bytes = BatchCodec.encode(ROWS);
        ByteBuffer inside =
                ByteBuffer.allocate(100).put(7, bytes).slice(5, 50).position(2).limit(2 + bytes.length);

        assertThat(BatchCodec.decodeAll(SCHEMA, List.of(inside, inside.asReadOnlyBuffer())))
                .isEqualTo(RowBatch.concat(List.of(ROWS, ROWS)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int not null           | ffffffff07                         | ends early
            int not null           | 01 01000000 00                     | 1 bytes are left over
            string not null        | 01 ffffffff07 61                   | ends early
            string not null        | 01 ffffffff7f 61                   | a length is out of range
            string                 | 03 01 01 01 01 61 ff               | row 3, column "v": the text is not valid UTF-8
            string not null        | 02 01 01 c3 a9                     | row 1, column "v": the text is not valid UTF-8
            boolean not null       | 01 02                              | does not fit in boolean
            date not null          | 01 ffffff7f                        | outside the years 1 to 9999
            timestamp not null     | 01 0000000000000080                | outside the years 1 to 9999
            decimal(2,1) not null  | 01 6400000000000000                | "10.0" does not fit in decimal(2,1)
            decimal(38,0) not null | 01 7fffffffffffffffffffffffffffffff | does not fit in decimal(38,0)
            list<boolean>          | 03 01 01 02 01 00 01 01 05         | row 3, column "v.element"
            map<boolean, boolean>  | 02 00 01 02 01 01 01 01 07         | row 2, column "v": the key "true" appears twice
            struct<a int not null> | 02 01 01 01 03                     | row 2, column "v.a": a value is required
            struct<a boolean>      | 01 01 01 00 01                     | a null struct holds a value
            """)
    void validationNamesRowColumnAndReason(String type, String bytes, String message) {
        assertThatThrownBy(() -> BatchCodec.validate(Schema.parse("v " + type), hex(bytes)))
                .isInstanceOf(BadRowException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aBitmapOfNullsCannotStandForGigabytes() {
        byte[] bytes = new byte[5 + (1 << 24)];
        Arrays.fill(bytes, (byte) -1);
        System.arraycopy(hex("80808040 01"), 0, bytes, 0, 5);

        assertThatThrownBy(() -> BatchCodec.validate(Schema.parse("v long"), bytes))
                .hasMessageContaining("MiB in memory");
    }

    @Test
    void textIsValidExactlyWhenTheJdkCanDecodeIt() {
        byte[] edges = hex("00 7f 80 8f 90 9f a0 bf c0 c1 c2 df e0 e1 ed ef f0 f1 f4 f5 ff");
        Random random = new Random(1);
        for (int round = 0; round < 300_000; round++) {
            byte[] text = new byte[1 + random.nextInt(4)];
            for (int i = 0; i < text.length; i++) {
                text[i] = edges[random.nextInt(edges.length)];
            }
            boolean decodes = Arrays.equals(new String(text, UTF_8).getBytes(UTF_8), text);
            assertThat(Utf8.isValid(text, 0, text.length)).as("round %d", round).isEqualTo(decodes);
        }
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits.replace(" ", ""));
    }
}
