package io.tidewater.core.connection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a post reached this node, so that its tablet can refuse a repeat whose key may have been forgotten since. Thread-safe.
 *
 * <p>A request can wait in the socket of a frozen node, and look new when the node wakes. So this keeps its last few looks at the time, which
 * it takes once a second, and a post may be as old as the oldest of them plus the seconds between the looks. On a node that runs, that is the
 * present. For ten seconds after a freeze, it is when the freeze began.
 */
public final class PostDates {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** A node that wakes has read its sockets within this many looks. */
    private static final int LOOKS_KEPT = 10;

    /** A dozen of an idle node's listings. Dates are too late for this long after one wrong time that is ahead. */
    private static final long HOLDS_MILLIS = Duration.ofMinutes(2).toMillis();

    /** Two readings of one clock are this far apart, for rounding and delays. */
    private static final long NOISE_MILLIS = 2_000;

    /**
     * One moment, by each clock.
     *
     * @param ownMillis by the node's monotonic clock
     * @param storeMillis by the store's, if it tells the time
     */
    public record Moment(long ownMillis, @Nullable Long storeMillis) {}

    private final Scheduler scheduler;
    private final Supplier<Optional<Long>> storeMillis;
    private final Deque<Moment> looks = new ArrayDeque<>();

    /** The store's time less the node's monotonic time, and when that was last confirmed. */
    private @Nullable Long storeAhead;

    private long confirmedMillis;

    /** @param storeMillis a time that the store's clock has not passed, if it tells one */
    public PostDates(Scheduler scheduler, Supplier<Optional<Long>> storeMillis) {
        this.scheduler = scheduler;
        this.storeMillis = storeMillis;
        keepLooking();
    }

    /** Too early a date gets a post refused, so the latest time counts that any of the store's servers has told lately. */
    public synchronized Moment now() {
        long own = ownMillis();
        storeMillis.get().ifPresent(told -> {
            if (storeAhead == null || told - own >= storeAhead - NOISE_MILLIS || own - confirmedMillis > HOLDS_MILLIS) {
                storeAhead = told - own;
                confirmedMillis = own;
            }
        });
        return new Moment(own, storeAhead == null ? null : own + storeAhead);
    }

    /** The earliest moment at which a request that is being read now can have reached the node. */
    public synchronized Moment arrival() {
        Moment now = now();
        Moment oldest = looks.getFirst();
        long running = looks.size() * BETWEEN_LOOKS.toMillis();
        long frozen = Math.max(0, now.ownMillis - oldest.ownMillis - running);
        if (now.storeMillis != null && oldest.storeMillis != null) {
            // The monotonic clock stands still while a machine is suspended.
            frozen = Math.max(frozen, now.storeMillis - oldest.storeMillis - running);
        }
        return new Moment(now.ownMillis - frozen, now.storeMillis == null ? null : now.storeMillis - frozen);
    }

    /** The same moment by a clock that has just said {@code toldMillis}. The answer's own delay only makes the date earlier. */
    long byOtherClock(Moment moment, long toldMillis) {
        return toldMillis - (ownMillis() - moment.ownMillis);
    }

    /** The same by this node's wall clock, which is all that there is to go by if an owner tells no time either. */
    long byWallClock(Moment moment) {
        return byOtherClock(moment, scheduler.wallMillis());
    }

    private long ownMillis() {
        return NANOSECONDS.toMillis(scheduler.nanoTime());
    }

    private synchronized void keepLooking() {
        looks.add(now());
        if (looks.size() > LOOKS_KEPT) {
            looks.remove();
        }
        scheduler.sleep(BETWEEN_LOOKS).thenRun(this::keepLooking);
    }
}
