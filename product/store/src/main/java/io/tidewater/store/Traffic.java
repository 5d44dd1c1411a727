package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import io.tidewater.store.Purpose.Verb;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What all requests to one store share. Only the counts, the silences, the delays and the throttling may be read off the scheduler. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index an array in memory.
final class Traffic {
    /** Longer than the longest backoff, so that one request that keeps being refused shows without a break. */
    private static final Duration THROTTLING_LINGERS = Duration.ofSeconds(3);

    final Scheduler scheduler;
    final Buckets buckets;
    volatile BiConsumer<String, Boolean> meter = (_, _) -> {};
    final AtomicLong hedges = new AtomicLong();
    final AtomicLong failures = new AtomicLong();

    private final AtomicLong throttles = new AtomicLong();
    private final AtomicLongArray sent = new AtomicLongArray(Verb.values().length);
    private final Map<Limit, Lanes> lanes = new HashMap<>();
    private final Map<Kind, Hedging> hedging = new HashMap<>();
    private final Map<Integer, Responsiveness> stripes = new ConcurrentHashMap<>();
    private final FairShare outward;
    private final FairShare inward;
    private volatile long throttledUntilNanos;

    private record Kind(Purpose purpose, int sizeClass) {}

    private record Limit(int stripe, boolean writes) {}

    Traffic(Bucket bucket, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.throttledUntilNanos = scheduler.nanoTime();
        this.buckets = bucket.buckets();
        this.outward = new FairShare(scheduler);
        this.inward = new FairShare(scheduler);
    }

    /** Each bucket has its own rate limits, so one that throttles holds up no other. */
    Lanes lanes(Purpose purpose, int stripe) {
        return lanes.computeIfAbsent(
                new Limit(stripe, purpose.writes()), _ -> new Lanes(scheduler, link(purpose)::attempts));
    }

    /** Everything below 1 MiB takes about a round trip and is one class. Above that, each doubling is its own. */
    Hedging hedging(Purpose purpose, long sizeBytes) {
        var kind = new Kind(purpose, Long.SIZE - Long.numberOfLeadingZeros(sizeBytes >> 20));
        return hedging.computeIfAbsent(kind, _ -> new Hedging(purpose.hedgeQuantile, sizeBytes));
    }

    FairShare link(Purpose purpose) {
        return purpose.writes() ? outward : inward;
    }

    /** Requests for a bucket that is not known yet fail at once, and must not count against another. */
    int stripeOf(String key) {
        return buckets.numberOf(key).orElse(-1);
    }

    Responsiveness responsivenessOf(int stripe) {
        return stripes.computeIfAbsent(stripe, _ -> new Responsiveness(scheduler));
    }

    private Stream<Responsiveness> ofEachBucket() {
        return IntStream.range(0, buckets.known()).mapToObj(this::responsivenessOf);
    }

    List<Duration> silences() {
        return ofEachBucket().map(Responsiveness::longestSilence).toList();
    }

    Duration unreachableFor() {
        return ofEachBucket()
                .map(Responsiveness::totalSilence)
                .min(Duration::compareTo)
                .orElseThrow();
    }

    /** The wait before the next try: almost none after one failure, and up to a second after many. */
    Duration backoff(int failuresSoFar) {
        long ceilingMicros = Math.min(1_000_000, 2_000L << Math.min(failuresSoFar, 10));
        return Duration.ofNanos(1000 * scheduler.random().nextLong(ceilingMicros / 2, ceilingMicros));
    }

    void countSent(Verb verb, String key) {
        if (verb != Verb.DELETE) {
            meter.accept(key, verb != Verb.GET);
        }
        sent.incrementAndGet(verb.ordinal());
    }

    void countThrottled() {
        throttles.incrementAndGet();
        throttledUntilNanos = scheduler.nanoTime() + THROTTLING_LINGERS.toNanos();
    }

    boolean isThrottled() {
        return throttledUntilNanos - scheduler.nanoTime() > 0;
    }

    StoreCounts counts() {
        return new StoreCounts(
                sent(Verb.PUT),
                sent(Verb.GET),
                sent(Verb.LIST),
                sent(Verb.DELETE),
                hedges.get(),
                throttles.get(),
                failures.get());
    }

    private long sent(Verb verb) {
        return sent.get(verb.ordinal());
    }
}
