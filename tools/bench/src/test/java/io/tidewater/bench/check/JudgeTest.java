package io.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.StreamState;
import io.tidewater.bench.Workloads;
import io.tidewater.bench.check.Findings.Kind;
import io.tidewater.bench.check.Judge.Claim;
import io.tidewater.bench.check.Ledger.Moment;
import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Machine 0 wrote ten rows a second to one table. Rows 0-9 were acknowledged at 1.1 s, and rows 10-19 at 2.1 s. */
class JudgeTest {
    private final Plan plan =
            Workloads.plan("'rows_per_s': 10", "'tables': 1, 'jobs': {'count': 1, 'flush_ms': 1000, 'aligned': true}");
    private final Findings findings = new Findings();
    private final Judge judge = new Judge(plan, ledger(), findings);

    @Test
    void aCheckpointOwesOnlyWhatWasAcknowledgedBeforeItBegan() {
        judge.judgeBase(claim(new Moment(0, 2_100_000), 0), rows(0, 10));
        assertThat(findings.descriptions()).isEmpty();

        judge.judgeBase(claim(new Moment(0, 2_100_001), 0), rows(0, 19));
        assertThat(findings.count(Kind.FALSE_CHECKPOINT)).isEqualTo(1);
        assertThat(findings.descriptions())
                .containsExactly("events_0: it lacks 1 acknowledged rows, from row 19 of stream 0");
    }

    @Test
    void anotherMachineIsGivenTheBenefitOfTheSkewAndNoMore() {
        judge.judgeBase(claim(new Moment(1, 2_150_000), 0), rows(0, 10));
        assertThat(findings.count(Kind.FALSE_CHECKPOINT)).isZero();

        judge.judgeBase(claim(new Moment(1, 2_150_001), 0), rows(0, 10));
        assertThat(findings.count(Kind.FALSE_CHECKPOINT)).isEqualTo(1);
    }

    @Test
    void aReadOfRecentRowsOwesNoOlderOnes() {
        judge.judgeRead(claim(Moment.END, 2_000_000), rows(12, 20));

        assertThat(findings.count(Kind.LOST)).isEqualTo(2);
    }

    @Test
    void unacknowledgedRowsMayAppearButUnwrittenOnesMayNot() {
        judge.judgeRead(claim(Moment.END, 0), rows(0, 100));
        assertThat(findings.descriptions()).isEmpty();

        judge.judgeRead(claim(Moment.END, 0), rows(0, 103));
        assertThat(findings.count(Kind.WRONG)).isEqualTo(3);
    }

    @Test
    void aRestoredStreamMustEndJustWhereItsRowsDo() {
        Claim backup = claim(new Moment(0, 2_000_000), 0);
        judge.judgeRestored(backup, rows(0, 20), streamAt(20, "20"));
        assertThat(findings.descriptions()).isEmpty();

        judge.judgeRestored(backup, rows(0, 20), streamAt(10, "10"));
        judge.judgeRestored(backup, rows(0, 17), streamAt(20, "20"));
        judge.judgeRestored(backup, rows(0, 20), streamAt(20, "10"));

        assertThat(List.of(Kind.DUPLICATED, Kind.LOST, Kind.WRONG))
                .map(findings::count)
                .containsExactly(10L, 3L, 1L);
    }

    @Test
    void aReadHasAllOfATablesPastOrNoneAndTheFinalReadHasAll() {
        Table old = Workloads.plan(
                        "", "'past': {'days': 3, 'commits': 2}, 'tables': 1, 'jobs': {'count': 1, 'flush_ms': 1000}")
                .tables()
                .getFirst();
        var early = new Claim("it", old, new Moment(0, 0), 0);
        var last = new Claim("it", old, Moment.END, 0);
        judge.judgeRead(early, rows(0, 0));
        judge.judgeRead(last, rows(-5, 20));
        assertThat(findings.descriptions()).isEmpty();

        judge.judgeRead(early, rows(-4, 0));
        judge.judgeRead(last, rows(0, 20));
        judge.judgeRead(last, rows(-7, 20));
        assertThat(List.of(Kind.LOST, Kind.WRONG)).map(findings::count).containsExactly(6L, 2L);
    }

    @Test
    void aTableWithAKeyMustEqualTheMapOfSomePrefixThatHoldsTheAcknowledgedRows() {
        Plan keyed = Workloads.plan(
                "'rows_per_s': 10",
                "'tables': 1, 'key': {'count': 8, 'deletes': 0.3}, 'jobs': {'count': 1, 'flush_ms': 1000, 'aligned': true}");
        Table table = keyed.tables().getFirst();
        var last = new Claim("it", table, Moment.END, 0);
        var ofKeys = new Judge(keyed, ledger(), findings);
        IntFunction<List<Long>> standing = prefix -> {
            var map = new HashMap<Integer, Long>();
            LongStream.range(0, prefix)
                    .forEach(id -> map.put(keyed.keysOf(table).keyOf(id), id));
            return map.values().stream()
                    .filter(id -> !keyed.keysOf(table).deletes(id))
                    .toList();
        };
        IntStream.rangeClosed(20, 100).forEach(prefix -> ofKeys.judgeRead(last, rows(standing.apply(prefix))));
        ofKeys.judgeRestored(last, rows(standing.apply(30)), streamAt(30, "30"));
        assertThat(findings.descriptions()).isEmpty();

        ofKeys.judgeBase(last, rows(standing.apply(10)));
        ofKeys.judgeBase(
                last, rows(standing.apply(100).subList(1, standing.apply(100).size() - 1)));
        assertThat(findings.count(Kind.FALSE_CHECKPOINT)).isEqualTo(2);
        ofKeys.judgeRestored(last, rows(standing.apply(30)), streamAt(20, "20"));
        assertThat(findings.count(Kind.WRONG)).isPositive();
        ofKeys.judgeRead(last, rows(0, 20));
        assertThat(findings.count(Kind.DUPLICATED)).isGreaterThanOrEqualTo(12);
    }

    private static List<StreamState> streamAt(long offset, String cursor) {
        return List.of(new StreamState("stream-0", 1, offset, cursor, 0));
    }

    private Ledger ledger() {
        var acks = new AckLog.Writer(0);
        acks.add(1, 10, 1_100_000);
        acks.add(2, 20, 2_100_000);
        var history = new History(List.of(acks.log()), List.of(), List.of(), List.of(), List.of(), new byte[0], 0);
        var recording = new Recording("", "", 0, 2, List.of(history), List.of(), List.of());
        return new Ledger(plan, List.of(recording), Duration.ofMillis(50));
    }

    private Claim claim(Moment bound, long sinceMicros) {
        return new Claim("it", plan.tables().getFirst(), bound, sinceMicros);
    }

    private static Sighting rows(long from, long to) {
        return rows(LongStream.range(from, to).boxed().toList());
    }

    private static Sighting rows(List<Long> found) {
        var ids = new RowIds.Builder();
        found.forEach(ids::add);
        return new Sighting(ids.build(), 0, null);
    }
}
