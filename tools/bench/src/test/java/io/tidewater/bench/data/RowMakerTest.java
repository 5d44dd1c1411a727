package io.tidewater.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.bench.Workloads;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.plan.Dice;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowMakerTest {
    private static final int ROWS = 2000;

    private final Plan plan = Workloads.plan(
            "'rows_per_s': 8000", Workloads.EVERY_COLUMN + ", 'jobs': {'count': 1, 'flush_ms': 1000, 'aligned': true}");
    private final Stream stream = plan.streams().get(3);
    private final RowMaker maker = new RowMaker(plan, stream.table().group());
    private final RowBatch batch = maker.make(stream, 2, ROWS, ROWS);

    @Test
    void everyTypePassesTheServersOwnChecks() {
        byte[] encoded = BatchCodec.encode(batch);

        assertThat(BatchCodec.validate(maker.schema(), encoded)).isEqualTo(ROWS);
        assertThat(BatchCodec.decode(maker.schema(), encoded)).isEqualTo(batch);
    }

    @Test
    void aRowCarriesItsIdAndTheTimeOfItsFlush() {
        assertThat(batch.row(5))
                .containsEntry("row_id", (3L << 32) + 2005)
                .containsEntry("n", 2005)
                .containsEntry("due_at", Instant.parse("2030-01-01T00:00:02Z"))
                .containsEntry("sent", Instant.parse("2030-01-01T00:00:02Z"))
                .containsEntry("day", LocalDate.parse("2029-12-31"));
    }

    @Test
    void valuesAreDrawnAsTheFormatSays() {
        assertThat(values("small")).containsOnly(-2, -1, 0, 1, 2);
        assertThat(values("price"))
                .containsOnly(new BigDecimal("0.01"), new BigDecimal("0.02"), new BigDecimal("0.03"));
        assertThat(values("f_0")).isNotEqualTo(values("f_1"));
        assertThat(values("visit")).doesNotHaveDuplicates();
        assertThat(new HashSet<>(values("owner"))).hasSize(3);
        assertThat(new HashSet<>(values("country"))).hasSize(5);
        assertThat(values("code")).allMatch(code -> code.toString().matches("[a-z0-9]{3,30}"));
        assertThat(values("message"))
                .allMatch(text -> text.toString().matches("(?=.{60,130}$)([a-z0-9]{2,10} )+[a-z0-9]{0,10}"));
        assertThat(values("d").stream().filter(Objects::isNull).count()).isCloseTo(400, within(60L));
        assertThat(values("counts").stream().map(map -> ((Map<?, ?>) map).size()))
                .contains(2, 3, 4)
                .allMatch(size -> size <= 4);
    }

    @Test
    void rowsAreRecognisedInAnyOrderAndBatching() {
        RowBatch other = maker.make(plan.streams().get(0), 1, 10, 20);
        RowBatch mixed = RowBatch.concat(List.of(batch, other))
                .select(IntStream.range(0, 500).map(i -> i * 41 % (ROWS + 20)).toArray());

        Sighting found = inspect(mixed);

        assertThat(found.wrongRows()).isZero();
        assertThat(found.ids().count()).isEqualTo(500);
    }

    @Test
    void oneChangedValueIsFoundAndNamed() {
        var changed = new HashMap<>(batch.row(7));
        changed.put("tags", List.of("forged"));
        var builder = RowBatch.builder(maker.schema());
        builder.addRow(changed);

        Sighting found = inspect(RowBatch.concat(List.of(batch.slice(0, 7), builder.build(), batch.slice(8, 20))));

        assertThat(found.wrongRows()).isEqualTo(1);
        assertThat(found.firstWrong()).startsWith("row 2007 of stream 3, whose tags is [forged], not ");
    }

    @Test
    void aTimedReadFindsAChangedValueOnceItIsOver() {
        var changed = new HashMap<>(batch.row(7));
        changed.put("tags", List.of("forged"));
        var builder = RowBatch.builder(maker.schema());
        builder.addRow(changed);
        var inspection = new Inspection(maker, true);

        inspection.addForLater(batch.slice(0, 5));
        inspection.addForLater(RowBatch.concat(List.of(batch.slice(5, 7), builder.build())));
        inspection.addForLater(batch.slice(8, 20));

        Sighting found = inspection.result();
        assertThat(found.ids().count()).isEqualTo(20);
        assertThat(found.wrongRows()).isEqualTo(3);
        assertThat(found.firstWrong()).isEqualTo("one of the 3 that were read from row 2005 of stream 3 on");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.8, 1, 1.5})
    void zipfRanksHaveTheirWeightsInTheHeadAndInTheTail(double skew) {
        int size = 100_000;
        var zipf = new Zipf(size, skew);
        long[] ranks = LongStream.range(0, 200_000)
                .map(draw -> zipf.rank(Dice.derive(1, draw)))
                .toArray();

        for (int below : new int[] {1, 10, 5000, 20_000, 60_000, size}) {
            double share = LongStream.of(ranks).filter(rank -> rank < below).count() / (double) ranks.length;
            assertThat(share).isCloseTo(weightBelow(below, skew) / weightBelow(size, skew), within(0.004));
        }
    }

    private static double weightBelow(int rank, double skew) {
        return IntStream.rangeClosed(1, rank)
                .mapToDouble(k -> Math.pow(k, -skew))
                .sum();
    }

    private Sighting inspect(RowBatch rows) {
        var inspection = new Inspection(maker, true);
        inspection.add(rows);
        return inspection.result();
    }

    private List<Object> values(String column) {
        return IntStream.range(0, ROWS).mapToObj(row -> batch.get(row, column)).toList();
    }
}
