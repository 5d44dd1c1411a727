package io.tidewater.blob;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.blob.Profile.Fault;
import io.tidewater.blob.s3.Operation.Verb;
import java.util.Map;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileTest {
    private static final int DRAWS = 1_000_000;

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({
        "s3, PUT, 0, 40, 150",
        "s3, LIST, 0, 40, 150",
        "s3, GET, 0, 20, 90",
        "s3, PUT, 3200000, 80, 300",
        "s3-bad, DELETE, 0, 80, 1000",
        "s3-bad, HEAD, 0, 40, 500"
    })
    void delaysHaveTheStatedMedianAndTail(String profile, Verb verb, long bytes, double median, double p99) {
        double[] millis = DoubleStream.generate(() ->
                        Profile.named(profile).drawDelay(verb, bytes, random).toNanos() / 1e6)
                .limit(DRAWS)
                .sorted()
                .toArray();

        assertThat(millis[DRAWS / 2]).isCloseTo(median, withinPercentage(1));
        assertThat(millis[DRAWS / 100 * 99]).isCloseTo(p99, withinPercentage(7)); // Stalls come on top.
        assertThat(millis[DRAWS - DRAWS / 1200]).isGreaterThan(1000);
    }

    @Test
    void faultsComeAtTheStatedRates() {
        assertThat(faults(Profile.NONE, Verb.PUT)).containsOnlyKeys(Fault.NONE);
        assertThat(faults(Profile.S3, Verb.PUT).get(Fault.SERVER_ERROR)).isBetween(70L, 130L);

        Map<Fault, Long> writes = faults(Profile.S3_BAD, Verb.PUT);
        assertThat(Stream.of(
                                Fault.SERVER_ERROR,
                                Fault.SLOW_DOWN,
                                Fault.CONFLICT,
                                Fault.STORED_BUT_FAILED,
                                Fault.ERROR_IN_200)
                        .map(writes::get))
                .allSatisfy(count -> assertThat(count).isBetween(9500L, 10_500L));
        assertThat(writes.get(Fault.LANDS_LATE)).isBetween(900L, 1100L);
        assertThat(faults(Profile.S3_BAD, Verb.GET))
                .containsOnlyKeys(Fault.NONE, Fault.SERVER_ERROR, Fault.SLOW_DOWN, Fault.CUT_SHORT);
    }

    @Test
    void theRateLimitAllowsOneSecondsBurstAndThenItsRate() {
        var limit = new RateLimit(3500, Profile.S3.allowance(), 0);
        long idleNanos = 60_000_000_000L;

        assertThat(LongStream.range(0, 9000).filter(_ -> limit.tryTake(1, idleNanos)))
                .hasSize(3500);
        assertThat(limit.tryTake(351, idleNanos + 100_000_000)).isFalse();
        assertThat(limit.tryTake(350, idleNanos + 100_000_000)).isTrue();
    }

    @Test
    void aStrictBucketSavesUpATenthOfASecondAndStillAdmitsABulkDelete() {
        var limit = new RateLimit(3500, Profile.S3_STRICT.allowance(), 0);
        long second = 1_000_000_000L;

        assertThat(LongStream.range(0, 9000).filter(_ -> limit.tryTake(1, 60 * second)))
                .hasSize(350);
        assertThat(limit.tryTake(1000, 61 * second)).isTrue();
        assertThat(limit.tryTake(1, 61 * second + second / 10)).isFalse();
        assertThat(limit.tryTake(1, 61 * second + second / 5)).isTrue();
    }

    private Map<Fault, Long> faults(Profile profile, Verb verb) {
        return Stream.generate(() -> profile.drawFault(verb, verb == Verb.PUT, random))
                .limit(DRAWS)
                .collect(groupingBy(identity(), counting()));
    }
}
