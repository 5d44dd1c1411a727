package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainTextTest {
    private static final String ALPHABET = "0011234567899-+.:eETZ afd٣é";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int           | 2147483647;-2147483648;12.0;0
            long          | 9223372036854775807;-9223372036854775807;-12.0;7
            float         | 1.00000005960464477539062500001;3.4028235e38;1.17549435e-38;-0.0;0.1;16777217
            double        | 1.7976931348623157e308;4.9e-324;-0.0;0.10000000000000001;2.5E-7;9007199254740993
            decimal(9,2)  | 9999999.99;-0.5;12;12.
            decimal(18,0) | 999999999999999999;-1
            decimal(38,4) | 99999999999999.9999;-1.5
            date          | 2024-02-29;0001-01-01;9999-12-31;1900-02-28
            timestamp     | 2024-02-29T23:59:59.123456;0001-01-01 00:00:00;1969-12-31 23:59:59.999999000
            timestamptz   | 0001-01-01T02:00:00+02:00;9999-12-31T20:59:59.5-0300;2024-01-31 10:00:00Z;2024-01-31 10:00:00+17
            boolean       | true;FALSE;True
            uuid          | 123e4567-e89b-12d3-A456-426614174000
            string        | plain text
            """)
    void whatItTakesHasTheValueThatTheFullRulesGive(String type, String samples) {
        Schema schema = Schema.parse("v " + type);
        Random random = new Random(1);
        int taken = 0;
        for (String sample : samples.split(";", -1)) {
            for (int i = 0; i < 3_000; i++) {
                taken += agrees(schema, changed(sample, i % 4, random)) ? 1 : 0;
            }
        }
        assertThat(taken).isGreaterThan(1_000);
    }

    private static String changed(String sample, int changes, Random random) {
        StringBuilder text = new StringBuilder(sample);
        for (int i = 0; i < changes && text.length() > 0; i++) {
            int at = random.nextInt(text.length());
            String put = random.nextInt(5) == 0 ? "" : "" + ALPHABET.charAt(random.nextInt(ALPHABET.length()));
            text.replace(at, random.nextInt(5) == 0 ? at : at + 1, put);
        }
        return text.toString();
    }

    private static boolean agrees(Schema schema, String text) {
        RowBatchBuilder quick = RowBatch.builder(schema);
        if (!PlainText.append(("1" + text + "1").toCharArray(), 1, 1 + text.length(), quick.column(0))) {
            assertThat(quick.rowCount()).isZero();
            return false;
        }
        // Slashes keep a time away from the parser that the two share.
        Type type = schema.field(0).type();
        String spelt = type.toString().startsWith("time") ? text.replaceFirst("-(..)-", "/$1/") : text;
        RowBatch expected =
                RowBatch.builder(schema).addRow(ValueText.parse(type, spelt)).build();
        assertThat(quick.build().unrounded()).as(text).isEqualTo(expected.unrounded());
        return true;
    }
}
