package io.tidewater.store;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One request to the bucket, with all its attempts: the first, hedges that race it, and retries. */
final class Request<T> {
    /** How long a request goes on failing before its caller hears of it. */
    static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final long SLOWEST_BYTES_PER_MILLI = 2_000;
    private static final Duration LOOK_AGAIN = Duration.ofMillis(500);
    private static final int MOST_RACING = 3;
    /** A few refusals are the ordinary price of working at the limit. More mean that the store is in trouble. */
    private static final int THROTTLES_WITHOUT_BACKOFF = 5;

    /** A transfer that breaks after a long run is worth this many new starts, however long it had taken. */
    private static final int FRESH_STARTS = 3;

    /** Enough for a job of several tables. */
    private static final int REQUESTS_A_TURN = 64;

    private static final long BYTES_A_TURN = 32 << 20;

    private final Traffic traffic;
    private final Scheduler scheduler;
    private final Purpose purpose;
    private final String key;
    private final long sizeBytes;
    private final Supplier<CompletableFuture<T>> call;
    private final Predicate<T> conclusive;
    private final Lanes lanes;
    private final FairShare link;
    private final Responsiveness responsiveness;
    private final Due due;

    private final CompletableFuture<T> result;
    private final List<Attempt> racing = new ArrayList<>(2);
    private Hedging hedging;
    private boolean finished;
    private boolean awaitingTurn;
    private boolean everSent;
    private boolean slowButSound;
    private long patientSinceNanos;
    private long raceStartNanos;
    private int failures;
    private int throttles;
    private int timeouts;

    /** What to send. An answer that is not {@code conclusive} waits briefly for a better one from a racing attempt. */
    record Plan<T>(
            Purpose purpose, String key, long sizeBytes, Supplier<CompletableFuture<T>> call, Predicate<T> conclusive) {
        Plan(Purpose purpose, String key, long sizeBytes, Supplier<CompletableFuture<T>> call) {
            this(purpose, key, sizeBytes, call, _ -> true);
        }
    }

    /** May be called from any thread. Everything else here runs on the scheduler. */
    static <T> CompletableFuture<T> run(Traffic traffic, Plan<T> plan, Due due) {
        CompletableFuture<T> result = Futures.pending();
        traffic.scheduler.execute(() -> new Request<>(traffic, plan, due, result).begin());
        return result;
    }

    private Request(Traffic traffic, Plan<T> plan, Due due, CompletableFuture<T> result) {
        this.traffic = traffic;
        this.scheduler = traffic.scheduler;
        this.purpose = plan.purpose();
        this.key = plan.key();
        this.sizeBytes = plan.sizeBytes();
        this.call = plan.call();
        this.conclusive = plan.conclusive();
        int stripe = traffic.stripeOf(key);
        this.lanes = traffic.lanes(purpose, stripe);
        this.hedging = traffic.hedging(purpose, sizeBytes);
        this.link = traffic.link(purpose);
        this.responsiveness = traffic.responsivenessOf(stripe);
        responsiveness.begin(purpose.verb);
        this.due = due;
        this.result = result;
    }

    private void begin() {
        result.whenComplete((_, _) -> {
            if (result.isCancelled()) {
                scheduler.execute(() -> finish(false));
            }
        });
        if (purpose == Purpose.UPLOAD && sizeBytes >= LargeUploads.LEAST_BYTES) {
            responsiveness.largeUploads.admit(sizeBytes, due, share(), result, this::awaitTurn);
        } else {
            awaitTurn();
        }
    }

    Purpose purpose() {
        return purpose;
    }

    Due due() {
        return lanes.placeOf(key, due);
    }

    Lane lane() {
        return lanes.of(key);
    }

    /** Of a namespace's turn in the queue. */
    double share() {
        return 1.0 / REQUESTS_A_TURN + (double) sizeBytes / BYTES_A_TURN;
    }

    /** Sends an attempt, unless the request has finished while it queued. Clocks start here, after our own queue. */
    boolean send(Lane lane) {
        awaitingTurn = false;
        if (finished) {
            return false;
        }
        long now = scheduler.nanoTime();
        if (!everSent) {
            everSent = true;
            patientSinceNanos = now;
            if (purpose.verb == Purpose.Verb.PUT) {
                responsiveness.pace.begin();
            }
            if (isFile()) {
                lanes.congestion.begin();
            }
        }
        if (racing.isEmpty()) {
            raceStartNanos = now;
        } else {
            traffic.hedges.incrementAndGet();
        }
        traffic.countSent(purpose.verb, key);
        var attempt = new Attempt(now, lane);
        racing.add(attempt);
        Futures.watch(attempt.reply)
                .whenCompleteAsync(
                        (value, failure) -> {
                            if (failure == null) {
                                answered(attempt, value);
                            } else {
                                failed(attempt, failure);
                            }
                        },
                        scheduler);
        return true;
    }

    /** A data file, a pack or a range of one. Log writes keep their copies, since a log leaves a narrow bucket. */
    private boolean isFile() {
        return purpose.queues() && sizeBytes >= Congestion.LEAST_BYTES;
    }

    private void awaitTurn() {
        if (!finished && !awaitingTurn) {
            awaitingTurn = true;
            lane().admit(this);
        }
    }

    private void answered(Attempt attempt, T value) {
        if (!retire(attempt)) {
            return;
        }
        link.carried(attempt.through, sizeBytes);
        attempt.learnSize();
        if (isFile()) {
            lanes.congestion.answered(scheduler.nanoTime() - attempt.sentNanos, hedging.delay());
        }
        if (racing.isEmpty() || conclusive.test(value)) {
            succeed(value);
        } else {
            scheduler.schedule(hedging.delay().dividedBy(4), () -> succeed(value));
        }
        lanes.answered(key, traffic.isThrottled());
        attempt.lane.releaseAnswered(scheduler.nanoTime() - attempt.sentNanos);
    }

    private void failed(Attempt attempt, Throwable thrown) {
        if (!retire(attempt)) {
            return;
        }
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        boolean throttled = cause instanceof ThrottledException;
        // The retry rejoins the queue before the place in the window is given up, so that it is next.
        retryOrGiveUp(cause, throttled);
        if (throttled) {
            traffic.countThrottled();
            lanes.throttled(key);
            attempt.lane.releaseThrottled(scheduler.nanoTime() - attempt.sentNanos);
        } else {
            traffic.failures.incrementAndGet();
            attempt.lane.releaseUnhelpful(scheduler.nanoTime() - attempt.sentNanos);
        }
    }

    private void retryOrGiveUp(Throwable cause, boolean throttled) {
        if (outOfPatience() || (racing.isEmpty() && !purpose.repeatsAfter(throttled))) {
            if (racing.isEmpty()) {
                giveUp(cause);
            }
        } else if (throttled && purpose != Purpose.DELETE && ++throttles <= THROTTLES_WITHOUT_BACKOFF) {
            awaitTurn();
        } else if (racing.size() < (link.isSlowFor(sizeBytes) ? 1 : MOST_RACING - 1)) {
            scheduler.schedule(traffic.backoff(++failures), this::awaitTurn);
        }
    }

    private void renewPatience() {
        if (failures < FRESH_STARTS) {
            patientSinceNanos = scheduler.nanoTime();
            slowButSound = true;
        }
    }

    private boolean outOfPatience() {
        return scheduler.nanoTime() - patientSinceNanos > PATIENCE.toNanos()
                || (purpose.queues()
                        && !slowButSound
                        && responsiveness.totalSilence().compareTo(PATIENCE.multipliedBy(2)) > 0);
    }

    private void succeed(T value) {
        if (finish(true)) {
            hedging.observe(scheduler.nanoTime() - raceStartNanos);
            result.complete(value);
        }
    }

    private void giveUp(Throwable cause) {
        if (finish(false)) {
            result.completeExceptionally(new TidewaterException(
                    ErrorCode.UNAVAILABLE, "the store failed to %s %s: %s".formatted(purpose.verb, key, cause), cause));
        }
    }

    private boolean finish(boolean answered) {
        if (finished) {
            return false;
        }
        finished = true;
        if (result.isCancelled() && !answered) {
            responsiveness.withdraw(purpose.verb);
        } else {
            responsiveness.end(purpose.verb, answered);
        }
        if (everSent && purpose.verb == Purpose.Verb.PUT) {
            responsiveness.pace.end(answered, sizeBytes);
        }
        if (everSent && isFile()) {
            lanes.congestion.end();
        }
        while (!racing.isEmpty()) {
            Attempt loser = racing.getFirst();
            retire(loser);
            loser.lane.release();
        }
        return true;
    }

    /** False if the attempt has been dealt with already. */
    private boolean retire(Attempt attempt) {
        attempt.timer.cancel();
        attempt.reply.cancel(true);
        if (!racing.remove(attempt)) {
            return false;
        }
        link.leave();
        responsiveness.gate.ended(!attempt.reply.isCancelled());
        return true;
    }

    private final class Attempt {
        final long sentNanos;
        final Lane lane;
        final CompletableFuture<T> reply = responsiveness.gate.send(purpose, call);
        final int timeoutsBefore = timeouts;
        /** How long it may stand still. It doubles after a timeout, or a store that is always a little slower would answer none. */
        final Duration timeout =
                TIMEOUT.plusMillis(sizeBytes / SLOWEST_BYTES_PER_MILLI).multipliedBy(1L << Math.min(timeouts, 3));

        final double through = link.join(sizeBytes);
        final boolean sentToALiveStore = storeAnswers();
        Scheduler.Timer timer;
        private long lastLook = lanes.congestion.mark();

        Attempt(long sentNanos, Lane lane) {
            this.lane = lane;
            this.sentNanos = sentNanos;
            this.timer = purpose.hedges()
                    ? scheduler.schedule(hedging.delay().multipliedBy(1L << racing.size()), this::hedge)
                    : scheduler.schedule(timeout, this::timeOut);
        }

        /** A whole object turns out to be large, and must not be hedged as readily as a small one. */
        void learnSize() {
            if (reply instanceof Transfer<T> transfer && transfer.progress().announcedBytes() > sizeBytes) {
                hedging = traffic.hedging(purpose, transfer.progress().announcedBytes());
            }
        }

        private void hedge() {
            learnSize();
            // After a pause of this process, the timer can run ahead of an answer that has already come.
            boolean wanted = !reply.isDone() && racing.size() < MOST_RACING && !link.isSlowFor(sizeBytes);
            Duration waited = Duration.ofNanos(scheduler.nanoTime() - sentNanos);
            Duration left = timeout.minus(waited);
            // While others queue, a hedge takes the place of a first attempt, so only a real stall is worth one.
            boolean premature = purpose.queues()
                    && lane.hasQueue()
                    && waited.compareTo(hedging.delay().multipliedBy(2)) < 0;
            if (!wanted || left.compareTo(hedging.delay()) < 0) {
                timer = scheduler.schedule(left.isPositive() ? left : hedging.delay(), this::timeOut);
            } else if (!premature && !sharesANarrowLink() && hedging.trySpend()) {
                timer = scheduler.schedule(left, this::timeOut);
                awaitTurn();
            } else {
                timer = scheduler.schedule(hedging.delay(), this::hedge);
            }
        }

        private boolean sharesANarrowLink() {
            boolean congested = isFile() && lanes.congestion.holdsUpOthers(lastLook);
            lastLook = lanes.congestion.mark();
            Duration quiet = reply instanceof Transfer<T> transfer
                    ? transfer.progress().quietFor()
                    : Duration.ofNanos(scheduler.nanoTime() - sentNanos);
            return congested && quiet.compareTo(Congestion.STANDSTILL) < 0;
        }

        private void timeOut() {
            if (reply.isDone()) {
                return;
            }
            if (reply instanceof Transfer<T> transfer) {
                Duration quiet = transfer.progress().quietFor();
                if (quiet.compareTo(timeout) < 0) {
                    timer = scheduler.schedule(timeout.minus(quiet), this::timeOut);
                    if (quiet.compareTo(timeout.dividedBy(2)) < 0) {
                        goOnSlowly();
                    }
                    return;
                }
            }
            if (sentToALiveStore && storeAnswers()) {
                if (!link.hasReached(through)) {
                    timer = scheduler.schedule(LOOK_AGAIN, this::timeOut);
                    return;
                }
                if (link.fellShort(sentNanos, sizeBytes)) {
                    renewPatience();
                }
            }
            if (purpose == Purpose.GET) {
                // Each copy counts, since a whole object's size is unknown until it arrives.
                timeouts++;
            } else if (purpose.queues()) {
                timeouts = Math.max(timeouts, timeoutsBefore + 1);
            }
            long millis = (scheduler.nanoTime() - sentNanos) / 1_000_000;
            failed(this, new TimeoutException("no answer in " + millis + " ms"));
        }

        /** The fault may be this connection's alone, so a second copy may still race it. */
        private void goOnSlowly() {
            renewPatience();
            learnSize();
            if (purpose.hedges()
                    && racing.size() == 1
                    && !link.isSlowFor(sizeBytes)
                    && !sharesANarrowLink()
                    && hedging.trySpend()) {
                awaitTurn();
            }
        }

        /** Small requests get through a slow link, but not a broken one. */
        private boolean storeAnswers() {
            return responsiveness.longestSilence().compareTo(TIMEOUT) < 0;
        }
    }
}
