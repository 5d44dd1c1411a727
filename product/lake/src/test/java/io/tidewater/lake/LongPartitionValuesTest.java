package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Merge;
import io.tidewater.lake.compat.DisputedPartitions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Manifests and their lists are held in memory, so no value of a row may swell them. */
class LongPartitionValuesTest {
    private static final int LENGTH = 100_000;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"string | v", "binary | v", "string | truncate(90000, v)"})
    void theirRowsAreListedWithoutAPartition(String type, String term) {
        var table = new TestTable("v " + type, term);
        List<String> values = List.of("short", "x".repeat(LENGTH));

        table.append(Rows.of(
                table.schema(),
                2,
                row -> List.of(
                        type.equals("binary") ? values.get(row).getBytes(StandardCharsets.UTF_8) : values.get(row))));

        assertThat(table.stock().files())
                .map(DataFile::specId)
                .containsExactlyInAnyOrder(0, DisputedPartitions.SPEC_ID);
        assertThat(table.rows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "€", "\uD83C\uDF0A", "\uD7FF"})
    void thoseThatAnEarlierReleaseListedAreStillFoundByShortBounds(String letter) {
        var table = new TestTable("v string", "v");
        String value = "a" + letter.repeat(LENGTH);
        Merge merge = table.merge(0, 1, Rows.of(table.schema(), 1, _ -> List.of(value)));

        EarlierRelease.commitUnderPartition(table, merge, value);

        assertThat(table.store.objects.get(table.base.manifestListKey()).length).isLessThan(LENGTH / 10);
        assertThat(table.stock().rows(Expressions.equal("v", value))).hasSize(1);
        assertThat(table.rows("v = '" + value + "'")).hasSize(1);
    }
}
