package io.tidewater.lake;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Type;
import io.tidewater.core.port.Block;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs of lists whose elements have very many fields. */
class KnownWideListsTest {
    @Test
    @ExpectedToFail(
            value = "K125: a random mix takes a bit for each row in every leaf",
            withExceptions = MultipleFailuresError.class)
    void aWideListThatIsNullOrEmptyAtRandomIsPackedInLittleRoom() {
        var table = WideListsTest.tableOf(1_000);
        var rows = RowBatch.builder(table.schema());
        var random = new Random(1);
        for (int id = 0; id < 20_000; id++) {
            rows.addRow(id, random.nextBoolean() ? List.of() : null);
        }

        assertSoftly(fault ->
                fault.assertThat(table.packed(rows.build())).allMatch(block -> block.form() == Block.Form.COLUMNS));
    }

    @Test
    @ExpectedToFail(
            value = "N202: each added field takes memory for each of a list's elements",
            withExceptions = MultipleFailuresError.class)
    void aVeryLongListIsReadAfterManyFieldsAreAddedInsideIt() {
        var table = new TestTable("stops list<struct<n int>>");
        table.append(RowBatch.builder(table.schema())
                .addRow(Map.of("stops", Collections.nCopies(100_000, Map.of("n", 1))))
                .build());
        String fields = IntStream.range(0, 200).mapToObj(n -> "f" + n + " long").collect(Collectors.joining(", "));
        table.alter(table.schema().addColumn("stops.detail", Type.parse("struct<" + fields + ">")));

        assertSoftly(fault ->
                fault.assertThatCode(() -> table.scan(table.schema(), null)).doesNotThrowAnyException());
    }
}
