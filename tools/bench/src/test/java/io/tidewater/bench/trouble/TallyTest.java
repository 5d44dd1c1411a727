package io.tidewater.bench.trouble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.history.History;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two tables are each offered ten rows at every second from 1 to 10. The first's are acknowledged half a second later. */
class TallyTest {
    private final Plan plan = Workloads.plan(
            "'rows_per_s': 20, 'drain_s': 10", "'tables': 2, 'jobs': {'count': 2, 'flush_ms': 1000, 'aligned': true}");

    @Test
    void aStallShowsOnlyInItsOwnClassAndEndsWhenItsRowsAreStored() {
        Tally tally = tally(acks(1, 10, 8));

        assertThat(tally.served(1, 8)).isEqualTo(Map.of("all", 0.5, "events_0", 1.0, "events_1", 0.0));
        assertThat(tally.appendWaits(1, 8).get("events_0")).containsOnly(0.5);
        assertThat(tally.appendWaits(1, 8).get("events_1").getLast()).isCloseTo(7.5, within(0.1));
        assertThat(tally.rate(8, 9)).isEqualTo(90);
        assertThat(List.of(4, 5, 8, 9)).map(tally::streamsBehind).containsExactly(0, 1, 1, 0);
        assertThat(tally.normalFrom()).isEqualTo(9);
        assertThat(tally.unfinished()).isEmpty();
    }

    @Test
    void appendsThatWereNeverAcknowledgedWaitUntilTheDeadlineAndAreNotStored() {
        Tally tally = tally(acks(1, 4, 0));

        assertThat(tally.unfinished()).isEqualTo(Map.of("appends", 6L));
        assertThat(tally.appendWaits(0, 11).get("all").getLast()).isCloseTo(15, within(0.2));
        assertThat(tally.rate(20, 21)).isZero();
        assertThat(tally.normalFrom()).isEqualTo(21);
    }

    private Tally tally(AckLog ofSecondTable) {
        var history = new History(
                List.of(acks(0, 10, 0), ofSecondTable), List.of(), List.of(), List.of(), List.of(), new byte[0], 0);
        return new Tally(plan, List.of(history), Table::name);
    }

    private static AckLog acks(int stream, int lastFlush, int notBeforeSecond) {
        var acks = new AckLog.Writer(stream);
        for (int flush = 1; flush <= lastFlush; flush++) {
            acks.add(flush, 10L * flush, Math.max(flush, notBeforeSecond) * 1_000_000L + 500_000);
        }
        return acks.log();
    }
}
