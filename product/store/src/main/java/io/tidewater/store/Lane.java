package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * The queue in front of one of the store's rate limits (writes, or reads), with a window of requests in flight that
 * finds the limit by itself.
 *
 * <p>Every throttled request shrinks the window by one, so a single round trip brings it down to what the store
 * accepted. Every success widens it by a fraction, and that fraction is the share of requests that end up throttled:
 * enough to leave no allowance unused, and few enough that a log write nearly always passes first time. Requests do
 * not back off one by one. A throttled one keeps its due time, so the oldest work finishes first.
 */
final class Lane {
    private static final double WIDEST = 256;
    /** A third of what S3 takes in one round trip. A refusal costs a connection, so it is better to find the rest. */
    static final double FIRST = 64;

    /**
     * As many as a node keeps connections ready for. Busy cores make each request hold its place longer, so a burst needs more than the
     * store's round trip alone would. Beyond these, each new connection's handshake would only make the cores busier.
     */
    private static final int ENOUGH_FOR_A_NODE = 768;

    static final double NARROWEST = 2;
    private static final double GROWTH_AT_LIMIT = 0.05;
    /** Added each round trip whatever the window's size, which evens out the shares of several nodes. */
    private static final double GROWTH_PER_ROUND = 1;
    /** So many successes in a row suggest that the others have finished: the window then doubles each round trip. */
    private static final int CLEAR_RUN = 100;
    /** A refusal keeps its place in the window this long at least, or a store that refuses at once would be spun on. */
    private static final long REFUSAL_NANOS = Duration.ofMillis(20).toNanos();

    /** An attempt that takes this long met a slow store or link, which more connections would only slow further. */
    private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();

    private final Scheduler scheduler;
    private final IntSupplier inFlightToAll;
    private final DueQueue<Request<?>> waiting = new DueQueue<>();
    private double window;
    private int inFlight;
    private long successesInARow;

    /** @param inFlightToAll counts the node's requests of this kind to every bucket */
    Lane(Scheduler scheduler, IntSupplier inFlightToAll, double window) {
        this.window = window;
        this.inFlightToAll = inFlightToAll;
        this.scheduler = scheduler;
    }

    /** Calls {@link Request#send} when the request's turn comes. Each attempt sent is later released. */
    void admit(Request<?> request) {
        if (request.purpose().queues() && (inFlight >= window || hasQueue())) {
            waiting.add(request, request.due(), request.share());
            advance();
        } else {
            start(request);
        }
    }

    boolean hasQueue() {
        return !waiting.isEmpty();
    }

    void releaseAnswered(long elapsedNanos) {
        if (elapsedNanos > SLOW_NANOS && window >= FIRST) {
            releaseUnhelpful(elapsedNanos);
            return;
        }
        double growth = ++successesInARow > CLEAR_RUN ? 1 : GROWTH_AT_LIMIT + GROWTH_PER_ROUND / window;
        // A window that holds nothing back has learnt nothing about the limit.
        if (hasQueue() && (window < FIRST || inFlightToAll.getAsInt() < ENOUGH_FOR_A_NODE)) {
            window = Math.min(WIDEST, window + growth);
        }
        release();
    }

    /** For an attempt that says nothing of the rate limit. A slow one takes back some of what the window has grown. */
    void releaseUnhelpful(long elapsedNanos) {
        if (elapsedNanos > SLOW_NANOS && window > FIRST) {
            window = Math.max(FIRST, window - 1);
        }
        release();
    }

    void releaseThrottled(long elapsedNanos) {
        successesInARow = 0;
        window = Math.max(NARROWEST, window - 1);
        if (elapsedNanos < REFUSAL_NANOS) {
            scheduler.schedule(Duration.ofNanos(REFUSAL_NANOS - elapsedNanos), this::release);
        } else {
            release();
        }
    }

    void release() {
        inFlight--;
        advance();
    }

    private void advance() {
        while (inFlight < window && !waiting.isEmpty()) {
            Request<?> next = waiting.take(scheduler.nanoTime());
            // Its folder may have changed lanes while it waited.
            Lane proper = next.lane();
            if (proper.equals(this)) {
                start(next);
            } else {
                proper.admit(next);
            }
        }
    }

    private void start(Request<?> request) {
        if (request.send(this)) {
            inFlight++;
        }
    }
}
