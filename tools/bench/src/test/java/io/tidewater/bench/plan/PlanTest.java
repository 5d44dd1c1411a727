package io.tidewater.bench.plan;

import static io.tidewater.bench.Workloads.plan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.bench.plan.Arrival.Role;
import io.tidewater.bench.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final long SECOND = 1_000_000;

    @Test
    void tablesShareTheRateBySkewAndStreamsAreDealtToJobsInTurn() {
        Plan plan = plan(
                "'rows_per_s': 1100",
                "'tables': 3, 'skew': 1, 'jobs': {'count': 4, 'flush_ms': 1000, 'writers_per_table': 2}");

        assertThat(plan.streams()).map(Stream::totalRows).containsExactly(3000L, 3000L, 1500L, 1500L, 1000L, 1000L);
        assertThat(plan.jobs())
                .map(job -> job.streams().stream().map(Stream::number).toList())
                .containsExactly(List.of(0, 4), List.of(1, 5), List.of(2), List.of(3));
    }

    @Test
    void aJobFlushesFromItsOffsetAndOnceMoreAtTheEnd() {
        var offset = new Flushes(300, 1000, 2500);
        var aligned = new Flushes(0, 1000, 2000);

        assertThat(IntStream.range(0, offset.count()).mapToLong(offset::timeOf))
                .containsExactly(300L, 1300L, 2300L, 2500L);
        assertThat(IntStream.range(0, aligned.count()).mapToLong(aligned::timeOf))
                .containsExactly(0L, 1000L, 2000L);
    }

    @Test
    void overlappingRateChangesMultiply() {
        Stream stream = plan("""
                        'rate_changes': [{'at_s': 1, 'for_s': 3, 'factor': 2}, {'at_s': 3, 'for_s': 2, 'factor': 3},
                                         {'at_s': 6, 'every_s': 1.5, 'times': 2, 'for_s': 1, 'factor': 0}]""", "'tables': 1, 'jobs': {'count': 1, 'flush_ms': 1000, 'aligned': true}")
                .streams()
                .getFirst();

        assertThat(IntStream.rangeClosed(1, 10)
                        .mapToLong(flush -> stream.rowsBefore(flush + 1) - stream.rowsBefore(flush)))
                .containsExactly(1000L, 2000L, 2000L, 6000L, 3000L, 1000L, 0L, 500L, 500L, 1000L);
        assertThat(stream.flushOf(14_999)).isEqualTo(6);
        assertThat(stream.flushOf(15_000)).isEqualTo(8);
    }

    @Test
    void theSeedAloneDecides() {
        String burst = "'checkpoints': [{'at_s': 1, 'count': 20, 'spread_s': 2, 'pick': 'uniform'}]";

        assertThat(plan(burst, "").arrivals())
                .isEqualTo(plan(burst, "").arrivals())
                .isNotEqualTo(plan(burst + ", 'seed': 8", "").arrivals());
    }

    @Test
    void distinctDealsEveryTableBeforeItWrapsRound() {
        List<String> dealt = plan(
                        "'checkpoints': [{'at_s': 1, 'count': 60, 'pick': 'distinct', 'tables_each': [2, 2]}]",
                        "'tables': 100")
                .arrivals()
                .stream()
                .flatMap(arrival -> arrival.tables().stream())
                .map(Table::name)
                .toList();

        assertThat(dealt.subList(0, 100))
                .doesNotHaveDuplicates()
                .doesNotContainSequence("events_0", "events_1", "events_2");
        assertThat(dealt.subList(100, 120)).isEqualTo(dealt.subList(0, 20));
    }

    @Test
    void readsAreEvenlySpacedAndFollowTraffic() {
        List<Read> reads = plan("'reads': [{'per_s': 1000, 'pick': 'traffic'}]", "'tables': 2, 'skew': 2")
                .reads();

        assertThat(reads).hasSize(10_000);
        assertThat(reads.subList(0, 3)).map(Read::dueMicros).containsExactly(0L, 1000L, 2000L);
        assertThat(reads.stream().filter(read -> read.table().number() == 0).count())
                .isCloseTo(8000, within(150L));
    }

    @Test
    void aReplacementKnowsTheTablesOfTheClientThatVanished() {
        List<Arrival> arrivals = plan("""
                        'checkpoints': [{'at_s': 2, 'every_s': 4, 'count': 1, 'pick': 'uniform', 'abandon':
                          {'share': 1, 'after_ms': [100, 100], 'retry_share': 1, 'retry_after_ms': [50, 50]}}]""", "").arrivals();

        assertThat(arrivals)
                .map(Arrival::role)
                .containsExactly(Role.VANISHES, Role.REPLACES, Role.VANISHES, Role.REPLACES);
        assertThat(arrivals).map(Arrival::dueMicros).containsExactly(2 * SECOND, 2_150_000L, 6 * SECOND, 6_150_000L);
        assertThat(arrivals.get(1).tables()).isEqualTo(arrivals.get(0).tables());
    }

    @Test
    void aJobThatIsAlreadyDownIsNotHitAgain() {
        Job job = plan("", """
                        'jobs': {'count': 1, 'flush_ms': 1000,
                          'preempt': [{'at_s': 1, 'every_s': 2, 'share': 1, 'down_s': [3, 3], 'replay_s': 2}]}""").jobs().getFirst();

        assertThat(job.outages())
                .containsExactly(
                        new Job.Outage(SECOND, 4 * SECOND, 0),
                        new Job.Outage(5 * SECOND, 8 * SECOND, 3 * SECOND),
                        new Job.Outage(9 * SECOND, 12 * SECOND, 7 * SECOND));
    }

    @Test
    void faultsFindTheirNodes() {
        Workload workload = plan("""
                        'faults': [{'at_s': 0, 'every_s': 3, 'kind': 'kill', 'node': 'next', 'for_s': 1},
                                   {'at_s': 1, 'kind': 'pause', 'node': 'all', 'for_s': 1},
                                   {'at_s': 2, 'kind': 'wipe', 'node': 'owner:events', 'for_s': 1},
                                   {'at_s': 10, 'kind': 'kill', 'node': 0, 'for_s': 1}]""", "").workload();

        assertThat(Strike.all(workload))
                .map(strike -> strike.nodes(workload, _ -> 2))
                .containsExactly(List.of(0), List.of(0, 1, 2), List.of(2), List.of(1), List.of(2), List.of(0));
    }
}
