package io.tidewater.blob;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.s3.Operation.Verb;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** How slow and unreliable the blob service pretends to be. */
@SuppressWarnings("ImmutableEnumChecker") // Latency is a record of two numbers.
public enum Profile {
    /** As fast as the disk, and never wrong. */
    NONE(new Latency(0, 0), new Latency(0, 0)),
    /** S3 on a usual day, on a bucket that it has not yet partitioned. */
    S3(new Latency(40, 150), new Latency(20, 90)),
    /** The same, with nothing that S3 does not promise: little saved-up allowance, and connections that do not last. */
    S3_STRICT(new Latency(40, 150), new Latency(20, 90)),
    /** S3 on a very bad day. */
    S3_BAD(new Latency(80, 1000), new Latency(40, 500)),
    /** Quick, but one write or listing in ten has no effect, and is answered with a 200 whose body is an error. */
    FALSE_200(new Latency(0, 0), new Latency(0, 0)),
    /** A gateway that imitates put-if-absent by a look and then a plain write. No node may start on it. */
    NOT_ATOMIC(new Latency(0, 0), new Latency(0, 0));

    private static final double BYTES_PER_MILLI = 80_000;
    private static final double STALL_CHANCE = 0.001;
    private static final int STRICT_REQUESTS_A_CONNECTION = 100;

    private final Latency slowVerbs;
    private final Latency fastVerbs;

    /** What goes wrong with one request. */
    enum Fault {
        NONE,
        SERVER_ERROR,
        SLOW_DOWN,
        CONFLICT,
        STORED_BUT_FAILED,
        CUT_SHORT,
        ERROR_IN_200,
        LANDS_LATE
    }

    private record Latency(double medianMillis, double p99Millis) {
        private static final double DEVIATIONS_AT_P99 = 2.3263;

        /** A lognormal multiple of the median. */
        double drawFactor(RandomGenerator random) {
            return Math.pow(p99Millis / medianMillis, random.nextGaussian() / DEVIATIONS_AT_P99);
        }
    }

    Profile(Latency slowVerbs, Latency fastVerbs) {
        this.slowVerbs = slowVerbs;
        this.fastVerbs = fastVerbs;
    }

    public static Profile named(String name) {
        for (Profile profile : values()) {
            if (profile.toString().equals(name)) {
                return profile;
            }
        }
        throw new TidewaterException(
                ErrorCode.BAD_REQUEST,
                "there is no blob profile \"" + name + "\": choose one of " + Arrays.toString(values()));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Only these have delays, rate limits and S3's everyday errors. */
    boolean isLikeS3() {
        return slowVerbs.medianMillis() > 0;
    }

    /** How much of its rate a quiet bucket can save up. */
    Duration allowance() {
        return Duration.ofMillis(this == S3_STRICT ? 100 : 1000);
    }

    /** The long one outlasts clients' own, so that they never send on a connection that is just being closed. */
    Duration idleTimeout() {
        return this == S3_STRICT ? Duration.ofSeconds(5) : Duration.ofMinutes(10);
    }

    /** Whether a connection ends with this answer to the last of the requests that it has carried. */
    boolean closesAfter(int status, long requests) {
        return this == S3_STRICT && (status == 503 || requests >= STRICT_REQUESTS_A_CONNECTION);
    }

    Duration drawDelay(Verb verb, long bytes, RandomGenerator random) {
        if (!isLikeS3()) {
            return Duration.ZERO;
        }
        Latency latency = verb == Verb.GET || verb == Verb.HEAD ? fastVerbs : slowVerbs;
        double millis = latency.drawFactor(random) * (latency.medianMillis() + bytes / BYTES_PER_MILLI);
        if (random.nextDouble() < STALL_CHANCE) {
            millis += random.nextDouble(1000, 3000);
        }
        return Duration.ofNanos((long) (millis * 1e6));
    }

    Fault drawFault(Verb verb, boolean conditional, RandomGenerator random) {
        double dice = random.nextDouble();
        for (Fault fault : Fault.values()) {
            dice -= chanceOf(fault, verb, conditional);
            if (dice < 0) {
                return fault;
            }
        }
        return Fault.NONE;
    }

    private double chanceOf(Fault fault, Verb verb, boolean conditional) {
        double bad = this == S3_BAD ? 0.01 : 0;
        return switch (fault) {
            case NONE -> 0;
            case SERVER_ERROR -> isLikeS3() ? 0.0001 + bad : 0;
            case SLOW_DOWN -> bad;
            case CONFLICT -> conditional ? bad : 0;
            case STORED_BUT_FAILED -> verb.writes() ? bad : 0;
            case CUT_SHORT -> verb == Verb.GET ? bad : 0;
            case ERROR_IN_200 -> !verb.writes() && verb != Verb.LIST ? 0 : this == FALSE_200 ? 0.1 : bad;
            case LANDS_LATE -> verb.writes() ? bad / 10 : 0;
        };
    }
}
