package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTest {
    @Test
    void aPartitionFieldKeepsItsNameBesideAColumnThatHasItInCapitals() {
        var table = new TestTable("at timestamp, AT_DAY string", "day(at)");

        table.change(new DefinitionChange.RenameColumn("at", "seen"));
        table.change(new DefinitionChange.PartitionBy(List.of("day(seen)", "AT_DAY")));

        assertThat(table.stock().table.specs().values())
                .map(spec -> spec.fields().getFirst().name())
                .containsExactly("at_day", "at_day");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b   | b
            i   | identity(i)
            d38 | d38
            day | day
            ts  | ts
            tz  | TZ
            s   | s
            bin | bin
            day | year(day)
            tz  | month(tz)
            tz  | day(tz)
            day | day(day)
            ts  | hour(ts)
            l   | bucket(4, l)
            s   | bucket[4](s)
            u   | bucket(u, 4)
            d9  | bucket(4, d9)
            bin | bucket(4, bin)
            i   | truncate(10, i)
            l   | truncate(1000, l)
            s   | truncate(2, s)
            bin | truncate(1, bin)
            """)
    void edgeValuesSurviveEveryTransform(String column, String transform) {
        var table = new TestTable(Rows.PRIMITIVES.select(List.of(column)), transform);
        RowBatch batch = Rows.edges(table.schema(), 60, new Random(3));
        RowBatch both = RowBatch.concat(List.of(batch, batch));
        table.append(batch);
        int partitions = (int) table.stock().files().stream()
                .map(file -> file.partition().toString())
                .distinct()
                .count();
        table.append(batch);

        // Nulls and the lowest integers lie in a spec of their own, and a round takes one spec.
        table.finish(table.startRewrite());
        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(partitions).hasSizeGreaterThan(1);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(both));
        Filters.assertAllAgree(table, both, table.schema().field(0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int          | truncate(10, k) | -2147483648          | -2147483640
            long         | truncate(10, k) | -9223372036854775801 | -9223372036854775800
            decimal(9,2) | bucket(4, k)    | -1.28                | -1.29
            decimal(9,2) | bucket(4, k)    | -327.68              | 327.68
            """)
    void aValueWhosePartitionReadersDisputeIsListedWithoutOne(
            String type, String transform, String disputed, String agreed) {
        var table = new TestTable("k " + type, transform);
        RowBatch rows = Rows.of(table.schema(), 2, i -> List.of(new BigDecimal(i == 0 ? disputed : agreed)));
        for (int commit = 0; commit < 3; commit++) {
            table.append(rows);
        }

        table.finish(table.startRewrite());
        table.finish(table.startRewrite());

        assertThat(table.stock().files()).map(file -> file.partition().size()).containsExactlyInAnyOrder(0, 1);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(rows, rows, rows));
        assertThat(table.rows("k = " + disputed)).hasSize(3);
    }

    @Test
    void lateRowsOverHundredsOfDaysMakeOneFileEachAndReadersPruneByDay() {
        var table = new TestTable("id long not null, at timestamptz not null", "day(at)");
        Instant start = Instant.parse("2030-01-01T08:00:00Z");
        RowBatch rows = Rows.of(table.schema(), 3000, i -> List.of(i, start.plus(Duration.ofDays(i % 300))));

        table.append(rows, rows);

        assertThat(table.stock().files()).hasSize(300);
        assertThat(table.stock().files(Expressions.equal(Expressions.day("at"), 21_916)))
                .hasSize(1);
        assertThat(table.rows("at < '2030-01-03T00:00:00Z'")).hasSize(40);
        assertThat(table.store.dataReads()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"year, -1", "month, -12", "day, -365", "hour, -8760"})
    void theEndOfAPeriodsFirstSecondBefore1970IsInThatPeriod(String unit, int period) {
        var table = new TestTable("at timestamptz", unit + "(at)");

        table.append(Rows.of(table.schema(), 1, _ -> List.of(Instant.parse("1969-01-01T00:00:00.999999Z"))));

        assertThat(table.rows("at >= '1969-01-01T00:00:00Z'")).hasSize(1);
        assertThat(table.rows("at = '1969-01-01T00:00:00.999999Z'")).hasSize(1);
        assertThat(table.rows("at < '1969-01-01T00:00:01Z'")).hasSize(1);
        assertThat(table.stock().files().getFirst().partition().get(0, Integer.class))
                .isEqualTo(period);
    }

    @Test
    void readersPruneByBucketAlsoAfterTheColumnIsWidened() {
        var table = new TestTable("id int not null, kind int not null", "bucket(8, id)", "kind");
        var beforeTheChange = table.merge(0, 1, Rows.of(table.schema(), 1000, i -> List.of(i, 1)));
        table.alter(table.schema().widen("id", Type.LONG).widen("kind", Type.LONG));
        table.commit(beforeTheChange);

        assertThat(table.stock().files(Expressions.equal("id", 500L))).hasSize(1);
        assertThat(table.rows("id = 500 and kind = 1")).hasSize(1);
        assertThat(table.store.dataReads()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int          | long          | k
            int          | long          | truncate(10, k)
            decimal(4,2) | decimal(30,2) | k
            """)
    void partitionsThatWereListedBeforeAWideningStillCompact(String narrow, String wide, String transform) {
        var table = new TestTable("k " + narrow, transform);
        table.append(Rows.of(table.schema(), 2, i -> List.of(i * 20)));
        table.alter(table.schema().widen("k", Schema.parse("k " + wide).field(0).type()));
        RowBatch rows = Rows.of(table.schema(), 2, i -> List.of(i * 20));
        table.append(rows);
        assertThat(table.rows("k = 20")).hasSize(2);

        table.finish(table.startRewrite());

        assertThat(table.stock().files()).hasSize(2);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(rows, rows));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            day(when)          | no column
            week(at)           | write COLUMN
            bucket(name)       | write COLUMN
            day(name)          | string
            bucket(0, name)    | must be > 0
            tags               | primitive
            truncate(5, price) | overflows
            score              | would skip rows
            identity(ratio)    | would skip rows
            tenant             | order of UUIDs
            """)
    void aBadPartitioningIsRefusedWithItsReason(String transform, String reason) {
        String columns =
                "at timestamp, name string, price decimal(4,2), tags list<int>, score double, ratio float, tenant uuid";

        assertThatThrownBy(() -> new TestTable(columns, transform))
                .hasMessageContainingAll(transform, reason)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST));
    }

    @ParameterizedTest
    @CsvSource({"größe, gr_xF6_xDFe", "潮, _x6F6E", "1st place, _1st_x20place"})
    void aManifestSpellsAPartitionFieldInTheCharactersThatAvroAllows(String column, String spelt) throws IOException {
        var table = new TestTable('"' + column + "\" string", column);
        RowBatch rows = Rows.of(table.schema(), 2, i -> List.of("v" + i));
        table.append(rows);
        table.append(rows);

        table.finish(table.startRewrite());

        String manifest = table.store.objects.keySet().stream()
                .filter(key -> key.endsWith(".working.avro"))
                .findFirst()
                .orElseThrow();
        var bytes = new ByteArrayInputStream(table.store.objects.get(manifest));
        try (var entries = new DataFileStream<>(bytes, new GenericDatumReader<GenericRecord>())) {
            var file = (GenericRecord) entries.next().get("data_file");
            assertThat(((GenericRecord) file.get("partition")).get(spelt)).hasToString("v0");
        }
        assertThat(table.stock().files(Expressions.equal(column, "v1"))).hasSize(1);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(Rows.asText(rows, rows));
    }

    @Test
    void partitionFieldsThatAvroWouldSpellAlikeAreRefusedBeforeTheTableTakesRows() {
        assertThatThrownBy(() -> new TestTable("\"1st\" int, _1st int", "1st", "_1st"))
                .hasMessageContaining("would name two fields _1st");
    }

    @Test
    void aNewColumnCannotTakeThePartitionFieldsName() {
        var table = new TestTable("at timestamp", "day(at)");

        assertThatThrownBy(() -> table.alter(table.schema().addColumn("at_day", Type.INT)))
                .hasMessageContaining("at_day");
    }
}
