package io.tidewater.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BucketChoiceTest {
    @Test
    void theLogsOfASlowBucketAreSharedAmongTheQuickOnes() {
        assertThat(Stream.of(1, 5, 9, 13).map(turn -> choose(turn, 1, false, 30, 2000, 900, 40)))
                .containsExactly(3, 0, 3, 0);
    }

    @Test
    void aClusterThatGrewBySplitsUsesAllItsBucketsAndLogsThatLeaveDoNotCrowdOne() {
        int[] well = IntStream.generate(() -> 30).limit(80).toArray();
        int[] oneStoreSlow = IntStream.range(0, 80)
                .map(bucket -> bucket % 20 == 8 ? 2000 : 30)
                .toArray();
        List<Integer> turns = IntStream.range(0, 12)
                .boxed()
                .flatMap(root -> Stream.of("aaa", "aab", "aba", "abb", "baa", "bab", "bba", "bbb")
                        .map(splits -> BucketChoice.turnOf("%03d%s".formatted(root, splits))))
                .toList();

        assertThat(turns.stream().map(turn -> choose(turn, 0, true, well)).distinct())
                .hasSizeGreaterThan(72);
        assertThat(turns.stream()
                        .filter(turn -> turn % 20 == 8)
                        .map(turn -> choose(turn, turn % 80, false, oneStoreSlow)))
                .hasSizeGreaterThan(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void noneMovesWhenAllAreSlowHoweverUnevenly() {
        assertThat(choose(0, 1, true, 600, 9000, 700)).isOne();
    }

    @Test
    void norForASmallGain() {
        assertThat(choose(1, 1, true, 300, 600)).isOne();
    }

    @Test
    void aLogGoesWhereItIsDealtOnceItHasRestedAndThatBucketIsClearlyWell() {
        assertThat(choose(2, 0, false, 30, 30, 30)).isZero();
        assertThat(choose(2, 0, true, 30, 30, 400)).isZero();
        assertThat(choose(2, 0, true, 30, 30, 30)).isEqualTo(2);
    }

    @Test
    void oneThatMustLeaveAnywayGoesThereAtOnce() {
        assertThat(choose(2, 0, false, 2000, 30, 30)).isEqualTo(2);
    }

    private static int choose(int turn, int current, boolean rested, int... millis) {
        List<Duration> delays =
                Arrays.stream(millis).mapToObj(Duration::ofMillis).toList();
        return BucketChoice.choose(turn, current, delays.get(current), rested, delays);
    }
}
