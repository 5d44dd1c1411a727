package io.tidewater.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.world.Fate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed set of seeds. {@code scripts/simulate} runs any others. */
class SeedsTest {
    private static final int SEEDS = 1_000;
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

    @Test
    void everyPromiseHoldsAndEveryRareBranchRuns() {
        Campaign campaign = Campaign.run(1, SEEDS, THREADS, 1, _ -> {});

        assertThat(campaign.failures().stream().map(RandomRun.Result::describeFailure))
                .isEmpty();
        assertThat(campaign.seeds()).isEqualTo(SEEDS);
        assertThat(mustHappen().filter(what -> campaign.coverage().timesOf(what) == 0))
                .as("what never happened")
                .isEmpty();
    }

    private static Stream<String> mustHappen() {
        return Stream.of(
                        Arrays.stream(Nemesis.Fault.values()).map(fault -> "fault " + fault),
                        EnumSet.complementOf(EnumSet.of(Fate.SUCCEEDS)).stream().map(fate -> "store request " + fate),
                        Arrays.stream(Counters.Count.values()).map(count -> "counted " + count),
                        Stream.of(
                                "a claim landed in a trimmed hole",
                                "a repeated write landed in a trimmed hole",
                                "a write landed beyond a hole",
                                "a stray landed beyond a link",
                                "a log moved to another bucket",
                                "a loss was accepted",
                                "finished RUN_JOB",
                                "a backup followed a loss",
                                "the level rose amid faults",
                                "a batch was given up",
                                "an undone position was refused",
                                "another table's position was refused",
                                "streams were stopped",
                                "a write from before an accepted loss landed after it",
                                "torn cache file",
                                "request repeated",
                                "append relayed",
                                "connection through the balancer",
                                "request aborted",
                                "connection reset",
                                "connection went dead",
                                "an append asked for credit",
                                "a table broken for good",
                                "a bucket broken for good",
                                "others finished beside stuck calls",
                                "logged: shard {} cannot write its log: {}",
                                "logged: cannot take shard {}: {}",
                                "replied busy",
                                "replied moved",
                                "replied replaying",
                                "replied offset_gap",
                                "replied stream_fenced",
                                "replied transaction_fenced",
                                "replied no_such_part",
                                "a staged batch was restored",
                                "finished COMMIT",
                                "finished DELETE",
                                "rows were replaced",
                                "a row was removed",
                                "replied schema_conflict",
                                "finished CHECKPOINT",
                                "finished FINISH_SAVED_TICKET",
                                "finished ADD_COLUMN",
                                "finished SORT",
                                "finished DROP",
                                "finished LIST",
                                "finished a backup",
                                "finished a restore",
                                "failed a backup",
                                "failed SCAN with unavailable"))
                .flatMap(names -> names);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void oneSeedGivesOneHistory(long seed) {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();

        long digest = RandomRun.run(seed, first::add).digest();

        assertThat(RandomRun.run(seed, second::add).digest()).isEqualTo(digest);
        assertThat(second).hasSameSizeAs(first);
        assertThat(RandomRun.run(seed, null).digest()).as("without a trace").isEqualTo(digest);
        assertThat(RandomRun.run(seed + 100, null).digest()).isNotEqualTo(digest);
    }
}
