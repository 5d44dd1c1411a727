package io.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Output;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The input has rows 0 to 19 at the position "a", and 0 to 39 at "b". Jobs keep every tenth. */
class OutputJudgeTest {
    private static final History.Commit FIRST = commit(1, null, "a", 0, 20);

    @Test
    void aCommitThatWasNeverAcknowledgedMayBeThereWhole() {
        assertThat(problems(new Output(1, "a", rows(0, 10)), FIRST)).isEmpty();
        assertThat(problems(new Output(2, "b", rows(0, 10, 20, 30)), FIRST)).isEmpty();
        assertThat(problems(new Output(0, null, rows()))).isEmpty();
    }

    @Test
    void rowsAndCursorMustAgree() {
        assertThat(problems(new Output(2, "b", rows(0, 10, 20)), FIRST)).containsExactly("the output lacks 1 rows");
        assertThat(problems(new Output(1, "a", rows(0, 10, 20)), FIRST))
                .containsExactly("the output has 1 rows that its positions do not cover");
        assertThat(problems(new Output(1, "a", rows(0, 10, 0, 10)), FIRST))
                .containsExactly("the output repeats 2 rows");
        assertThat(problems(new Output(1, "c", rows()))).containsExactly("no receipt has the position c");
    }

    @Test
    void anAcknowledgedCommitStaysAndTheNextBeginsAtItsPosition() {
        assertThat(problems(new Output(0, null, rows()), FIRST))
                .containsExactly("commit 1 was acknowledged, and is gone");
        assertThat(problems(new Output(2, "b", rows(0, 10, 20, 30)), FIRST, commit(2, null, "b", 0, 40)))
                .containsExactly("commit 1 was seen with two cursors");
    }

    @Test
    void aReadHoldsExactlyTheNewRowsEvenThoseThatTheJobDrops() {
        assertThat(problems(new Output(2, "b", rows(0, 10, 20, 30)), FIRST, commit(2, "a", "b", 19, 38)))
                .containsExactly(
                        "the read for commit 2 lacks 2 rows",
                        "the read for commit 2 has 1 rows that its positions do not cover");
    }

    private static List<String> problems(Output output, History.Commit... acknowledged) {
        var findings = new Findings();
        Map<String, RowIds> input =
                Map.of("a", range(0, 20).ids(), "b", range(0, 40).ids());
        new OutputJudge(
                        Workloads.plan("", "").tables().getFirst(),
                        new Workload.Commit(10),
                        position -> Optional.ofNullable(input.get(position)),
                        findings)
                .judge(List.of(acknowledged), output);
        return findings.descriptions().stream()
                .map(problem -> problem.replace("events_0: ", ""))
                .toList();
    }

    private static History.Commit commit(long number, String since, String position, long from, long to) {
        return new History.Commit(0, 0, number, since, position, 0, range(from, to));
    }

    private static Sighting range(long from, long to) {
        return rows(LongStream.range(from, to).toArray());
    }

    private static Sighting rows(long... ids) {
        var builder = new RowIds.Builder();
        LongStream.of(ids).forEach(builder::add);
        return new Sighting(builder.build(), 0, null);
    }
}
