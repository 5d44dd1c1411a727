package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A table that is listed as release 0.1 did goes through drawn changes, and is audited after each. */
class DrawnUpgradesTest {
    private static final Schema FIRST = Schema.parse("id long, n int, d decimal(4,0)");
    private static final List<String> TERMS = List.of("bucket(8, d)", "d", "n", "truncate(3, n)", "bucket(4, n)");

    private final List<Long> model = new ArrayList<>();
    private long nextId;

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noChangeLosesOrDoublesARow(int seed) {
        var random = new Random(seed);
        var table = new TestTable(FIRST, TERMS.get(seed % TERMS.size()));
        EarlierRelease.commitUnderPartition(table, table.merge(0, 1, rows(60, random)), null);

        for (int step = 0; step < 12; step++) {
            change(table, random);

            assertThat(table.lake.audit(table.base.metadataKey()).problems())
                    .as("step %d", step)
                    .isEmpty();
            assertThat(table.scan(table.schema(), null).stream()
                            .flatMap(rows -> IntStream.range(0, rows.rowCount()).mapToObj(row -> rows.get(row, 0))))
                    .as("step %d", step)
                    .containsExactlyInAnyOrderElementsOf(model);
        }
    }

    private void change(TestTable table, Random random) {
        Schema now = table.schema();
        long from = random.nextLong(nextId);
        String where = "id between " + from + " and " + (from + 4);
        switch (random.nextInt(9)) {
            case 0 -> table.append(rows(10, random));
            case 1 -> {
                int digits = ((Type.Decimal) now.field("d").type()).precision() + 1 + random.nextInt(12);
                if (digits <= 38) {
                    table.alter(now.widen("d", Type.parse("decimal(" + digits + ",0)")));
                }
            }
            case 2 ->
                table.alter(
                        now.field("n").type().equals(Type.INT)
                                ? now.widen("n", Type.LONG)
                                : now.addColumn("added" + now.size(), Type.STRING));
            case 3 -> table.change(new DefinitionChange.PartitionBy(List.of(TERMS.get(random.nextInt(TERMS.size())))));
            case 4 -> table.change(new DefinitionChange.SortBy(List.of(random.nextBoolean() ? "n" : "d desc")));
            case 5 -> {
                table.delete(where);
                model.removeIf(id -> id >= from && id <= from + 4);
            }
            case 6 -> {
                var removal = Removal.of(Filter.parse(where, now));
                table.sift(removal, false);
                table.change(new TableChange.Commit(List.of(), new TableChange.Replacement(where, 0, removal)));
                model.removeIf(id -> id >= from && id <= from + 4);
            }
            default -> table.maintain();
        }
    }

    private RowBatch rows(int count, Random random) {
        return Rows.of(FIRST, count, _ -> {
            model.add(nextId);
            int value = random.nextInt(16);
            return value < 2 ? Arrays.asList(nextId++, null, null) : List.of(nextId++, value, new BigDecimal(value));
        });
    }
}
