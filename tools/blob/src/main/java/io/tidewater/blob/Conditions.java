package io.tidewater.blob;

import io.tidewater.blob.Profile.Fault;
import io.tidewater.blob.s3.Operation;
import io.tidewater.blob.s3.Operation.Verb;
import io.tidewater.blob.s3.S3Error;
import io.tidewater.blob.s3.S3Reply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs operations under the current profile. Delays count from a request's arrival, so real I/O hides inside them. */
final class Conditions {
    private static final Logger LOG = LoggerFactory.getLogger(Conditions.class);
    private static final int WRITES_PER_SECOND = 3500;
    private static final int READS_PER_SECOND = 5500;
    private static final long LATEST_LANDING_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long DISK_NANOS = Duration.ofMillis(100).toNanos();
    private static final long LATE_NANOS = Duration.ofMillis(100).toNanos();
    private static final int MOST_BYTES_BEFORE_CUT = 1 << 20;

    private final Map<Limited, RateLimit> limits = new ConcurrentHashMap<>();
    private final LongAdder lateAnswers = new LongAdder();
    private volatile Profile profile;

    private record Limited(String bucket, boolean writes, Duration allowance) {}

    /** A reply, and how long after its request's arrival it is due. */
    record Delayed(S3Reply reply, long delayNanos) {}

    Conditions(Profile profile) {
        this.profile = profile;
    }

    Profile profile() {
        return profile;
    }

    /** Answers that this machine's disk or cores held up for over 100 ms beyond the profile's delay. */
    long lateAnswers() {
        return lateAnswers.sum();
    }

    void change(Profile next) {
        profile = next;
    }

    /** Blocks until the operation has had its effect, and closes it. */
    Delayed run(String bucket, Operation operation, long arrivalNanos) throws IOException, InterruptedException {
        Profile now = profile;
        Verb verb = operation.verb();
        Fault fault = !now.isLikeS3() || admits(bucket, operation, now.allowance())
                ? now.drawFault(verb, operation.conditional(), ThreadLocalRandom.current())
                : Fault.SLOW_DOWN;
        if (fault == Fault.LANDS_LATE) {
            Thread.startVirtualThread(() -> landLate(operation));
            return refuse(now, verb, injectedError());
        }
        try (operation) {
            return switch (fault) {
                case SLOW_DOWN -> refuse(now, verb, new S3Error(503, "SlowDown", "Reduce your request rate."));
                case CONFLICT ->
                    refuse(
                            now,
                            verb,
                            new S3Error(409, "ConditionalRequestConflict", "Another write of this key is under way."));
                case SERVER_ERROR, LANDS_LATE -> refuse(now, verb, injectedError());
                case ERROR_IN_200 ->
                    refuse(now, verb, new S3Error(200, "InternalError", "The profile made this request fail late."));
                case STORED_BUT_FAILED -> {
                    Delayed stored = write(now, operation, arrivalNanos);
                    stored.reply().close();
                    yield new Delayed(injectedError().reply(), stored.delayNanos());
                }
                case CUT_SHORT -> cutShort(read(now, operation));
                case NONE -> verb.writes() ? write(now, operation, arrivalNanos) : read(now, operation);
            };
        }
    }

    private boolean admits(String bucket, Operation operation, Duration allowance) {
        long now = System.nanoTime();
        return limits.computeIfAbsent(
                        new Limited(bucket, operation.verb().writes(), allowance),
                        limited ->
                                new RateLimit(limited.writes() ? WRITES_PER_SECOND : READS_PER_SECOND, allowance, now))
                .tryTake(operation.rateCost(), now);
    }

    /**
     * A usual write starts at once, to leave its whole delay to the disk. A slow one takes effect at a random point, so
     * it is sometimes stored long before its answer and sometimes overtaken, and clients meet both cases.
     */
    private static Delayed write(Profile profile, Operation operation, long arrivalNanos)
            throws IOException, InterruptedException {
        long bytes = operation.content() == null ? 0 : operation.content().length();
        long delay = drawDelay(profile, operation.verb(), bytes);
        sleepUntil(arrivalNanos + ThreadLocalRandom.current().nextLong(Math.max(1, delay - DISK_NANOS)));
        return new Delayed(operation.run(), delay);
    }

    private static Delayed read(Profile profile, Operation operation) throws IOException {
        S3Reply reply = operation.run();
        long bytes = operation.verb() == Verb.HEAD ? 0 : reply.length();
        return new Delayed(reply, drawDelay(profile, operation.verb(), bytes));
    }

    /** A refusal takes as long as a small request: clients get no hint that S3 would not give. */
    private static Delayed refuse(Profile profile, Verb verb, S3Error refusal) {
        return new Delayed(refusal.reply(), drawDelay(profile, verb, 0));
    }

    private static Delayed cutShort(Delayed answer) throws IOException {
        try (S3Reply whole = answer.reply()) {
            byte[] start = whole.body().readNBytes((int) Math.min(MOST_BYTES_BEFORE_CUT, whole.length() / 2));
            return new Delayed(
                    new S3Reply(whole.status(), whole.headers(), whole.length(), new ByteArrayInputStream(start)),
                    answer.delayNanos());
        }
    }

    private static void landLate(Operation operation) {
        try (operation) {
            TimeUnit.NANOSECONDS.sleep(ThreadLocalRandom.current().nextLong(LATEST_LANDING_NANOS));
            operation.run().close();
        } catch (IOException | InterruptedException e) {
            LOG.debug("A late write did not land", e);
        }
    }

    private static S3Error injectedError() {
        return S3Error.internal("The profile made this request fail.");
    }

    private static long drawDelay(Profile profile, Verb verb, long bytes) {
        return profile.drawDelay(verb, bytes, ThreadLocalRandom.current()).toNanos();
    }

    void countIfLate(long dueNanos) {
        if (System.nanoTime() - dueNanos > LATE_NANOS) {
            lateAnswers.increment();
        }
    }

    private static void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
    }
}
