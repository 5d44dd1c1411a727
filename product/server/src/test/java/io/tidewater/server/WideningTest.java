package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Java writer that is open while another client widens its columns. */
@ExtendWith(SharedCluster.Resolver.class)
class WideningTest {
    private static final double FINE = 52.52000812;

    private final Tidewater job;
    private final Tidewater admin;

    WideningTest(SharedCluster shared) {
        job = Tidewater.connect(shared.first.address());
        admin = Tidewater.connect(shared.first.address());
    }

    @AfterEach
    void close() {
        admin.close();
        job.close();
    }

    private static Map<String, Object> row(int id, Object x, Object kept) {
        return Map.of("id", id, "x", x, "kept", kept, "s", Map.of("xs", List.of(x)), "m", Map.of("k", x));
    }

    @ParameterizedTest
    @ValueSource(strings = {"maps", "batch", "slice"})
    void eachNumberIsStoredAsItsColumnIsByThen(String form) {
        String table = "widening." + form;
        String columns = "id int, x float, kept float, s struct<xs list<float>>, m map<string, float>";
        admin.createTable(table, Schema.parse(columns), 4, List.of());
        try (TableWriter writer = job.stream(table, "job")) {
            append(writer, form, row(0, FINE, FINE));
            writer.flush();
            List.of("x", "s.xs.element", "m.value").forEach(path -> admin.widenColumn(table, path, Type.DOUBLE));
            admin.addColumn(table, "s.late", Type.LONG);

            append(writer, form, row(1, FINE, FINE));
            append(writer, form, row(2, "52.52000812", "52.52000812"));
            append(writer, form, row(3, 16_777_217L, new BigDecimal("0.1")));
            append(writer, form, row(4, 0.1f, 0.1f));
        }

        assertThat(job.scan(table).readAll().rows())
                .extracting(row ->
                        List.of(row.get("x"), ((Map<?, ?>) row.get("s")).get("xs"), row.get("m"), row.get("kept")))
                .containsExactly(
                        stored((float) FINE, (float) FINE),
                        stored(FINE, (float) FINE),
                        stored(FINE, (float) FINE),
                        stored(16_777_217, 0.1f),
                        stored(0.1f, 0.1f));
    }

    private static List<Object> stored(double x, float kept) {
        return List.of(x, List.of(x), Map.of("k", x), kept);
    }

    private static void append(TableWriter writer, String form, Map<String, Object> row) {
        switch (form) {
            case "maps" -> writer.append(List.of(row));
            case "batch" ->
                writer.append(RowBatch.builder(writer.schema()).addRow(row).build());
            default ->
                writer.append(RowBatch.builder(writer.schema())
                        .addRow(row(9, 0.3, 0.3))
                        .addRow(row)
                        .build()
                        .slice(1, 2));
        }
    }

    @Test
    void aFloatIsTheNearestAlsoWhereRoundingTwiceWouldMissIt() {
        admin.createTable("widening.twice", "x float");

        try (TableWriter writer = job.stream("widening.twice", "job")) {
            writer.append(List.of(Map.of("x", "7.038531e-26"), Map.of("x", (1L << 60) + (1L << 36) + 1)));
        }

        assertThat(job.scan("widening.twice").readAll().rows())
                .containsExactly(Map.of("x", 7.038531e-26f), Map.of("x", 0x1.000002p60f));
    }

    @Test
    void whatTheWritersSchemaCannotHoldIsRefused() {
        admin.createTable("widening.refused", "n int, d decimal(4,2), x float");
        try (TableWriter writer = job.stream("widening.refused", "job")) {
            admin.widenColumn("widening.refused", "n", Type.LONG);
            admin.widenColumn("widening.refused", "d", Type.decimal(20, 2));
            admin.widenColumn("widening.refused", "x", Type.DOUBLE);
            admin.addColumn("widening.refused", "late", Type.LONG);

            for (var row : List.of(Map.of("n", 1L << 40), Map.of("d", 1234.5), Map.of("x", 1e300), Map.of("late", 1))) {
                assertThatThrownBy(() -> writer.append(List.of(row)))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_ROWS);
            }
        }
    }
}
