package io.tidewater.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.history.Latencies.Summary;
import io.tidewater.bench.history.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitsTest {
    private static final Summary WAITS = new Summary(2000, 600, 1000, 1100);
    private static final Summary PROMPT = new Summary(2000, 5, 40, 50);

    @Test
    void aHarnessWithRoomIsNoLimit() {
        assertThat(judgeSecondZero(PROMPT, sample(1, 200, 200, 100))).isEmpty();
    }

    @Test
    void aLoadThatStartsLateOrRunsOutOfCoresIsNamed() {
        assertThat(judgeSecondZero(new Summary(2000, 100, 400, 500), sample(1, 700, 0, 0)))
                .containsExactly(
                        "load: then it began work 400 ms late, of a p99 of 1000 ms",
                        "load: then its cores were full for 700 of 1100 ms");
    }

    @Test
    void aBlobServiceThatAnswersLateOrRunsOutOfCoresIsNamed() {
        assertThat(judgeSecondZero(PROMPT, sample(1, 0, 600, 800)))
                .containsExactly(
                        "blob: then its cores were full for 600 of 1100 ms",
                        "blob: then 10% of its answers came over 100 ms after they were due");
    }

    /** The second after it is as bad as can be, and must not count. */
    private static List<String> judgeSecondZero(Summary lateness, Sample end) {
        var limits = new Limits(List.of(List.of(sample(0, 0, 0, 0), end, sample(2, 1700, 1600, 8000))));
        limits.judge("then", second -> second == 0, WAITS.max(), WAITS, lateness);
        return limits.found();
    }

    private static Sample sample(int second, long loadFullMs, long blobFullMs, long lateAnswers) {
        var requests = new Sample.StoreRequests(8000L * second, 0, 0, 0, 0);
        var usage =
                new Sample.Usage(List.of(0.0), List.of(0L), 0, 0, 0, requests, lateAnswers, 0, 0, Sample.Traffic.NONE);
        return new Sample(second, usage, null, new Sample.Strain(loadFullMs, blobFullMs));
    }
}
