package io.tidewater.core.shard.calls;

import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Says how long each post's key is kept, and logs the records that forget keys. It goes by the store's clock, so that a node whose
 * own is wrong cuts no promise short. Runs on the loop.
 */
final class KeyExpirer {
    /** Only a node repeats a post that came without a key, and it gives up within a minute. */
    private static final Duration WITHOUT_A_KEY = Duration.ofMinutes(5);

    /** Keys expire together in so many steps of their time, so that forgetting them takes few records. */
    private static final int STEPS = 60;

    /** A copy is refused this long before its first one may be forgotten, or a fifth of its time if that is less. */
    private static final Duration MARGIN = Duration.ofMinutes(1);

    private static final int MARGIN_DIVISOR = 5;

    /** A key outlives its time by this fraction, for a repeat that came in time and is still on its way. */
    private static final int GRACE_DIVISOR = 12;

    /** The most that a post's date adds to its key's time, or a clock that is years fast would fill a tablet with keys. */
    private static final Duration FURTHEST_AHEAD = Duration.ofHours(2);

    private final ShardContext context;
    private final WaryClock clock;
    private final Set<Tablet> tablets = new LinkedHashSet<>();
    private final long beganNanos;
    private final long clockId;
    private boolean running;

    /** No key has been forgotten, by any owner, that was to be kept for longer than this. */
    private long forgottenThroughMillis;

    KeyExpirer(ShardContext context) {
        this.context = context;
        this.beganNanos = context.env().loop().nanoTime();
        // It stays exact as a double, for clients in JavaScript.
        this.clockId = (BatchDigest.chain(beganNanos, context.env().loop().wallMillis()) >>> 12) + 1;
        this.clock = new WaryClock(this::toldTime, context.env().loop()::nanoTime, longestKept());
        this.forgottenThroughMillis = clock.now().earliestMillis();
        context.state().tablets().forEach(this::watch);
    }

    /** For a sender that cannot date its post by the store's clock. */
    Reply.Clock readClock() {
        return new Reply.Clock(clockId, clock.now().earliestMillis());
    }

    /** The record of a post. Its name is what makes two posts the same, and no key can spell that of a post without one. */
    LogRecord.Append recordOf(AppendKind.Post post, LogRecord.Append rows) {
        String key = post.key();
        long keptMillis = keptMillis(post);
        // Its copies are judged by the sender's date, which may be ahead.
        long now = clock.now().latestMillis();
        long from = Math.clamp(post.sentAtMillis(), now, now + FURTHEST_AHEAD.toMillis());
        long step = Math.ceilDiv(keptMillis, STEPS);
        return rows.asPost(
                key == null ? "#" + post.number() + " " + post.sender() : nameOf(key),
                Math.ceilDiv(from + keptMillis + (key == null ? 0 : graceMillis()), step) * step);
    }

    /**
     * Tells, from now on, whether an earlier copy of this post may have been forgotten. A node that freezes sends its copy on
     * waking. An answer holds only for a record that is logged at once.
     */
    BooleanSupplier latenessOf(AppendKind.Post post) {
        if (post.clock() != 0 && post.clock() != clockId) {
            return () -> true;
        }
        long kept = keptMillis(post);
        long oldest = kept - Math.min(MARGIN.toMillis(), kept / MARGIN_DIVISOR);
        long arrived = clock.now().latestMillis();
        long dated = post.sentAtMillis() == 0 ? arrived : post.sentAtMillis();
        // A node of 0.4 that has no time from the store dates posts by its own clock, which may be far from this
        // node's.
        long received = storeTime().isPresent() || post.clock() != 0 ? Math.min(dated, arrived) : arrived;
        return () -> {
            long now = clock.now().earliestMillis();
            return now - dated > oldest
                    || (post.key() != null && received + graceMillis() <= Math.min(now, forgottenThroughMillis));
        };
    }

    private long graceMillis() {
        return context.settings().keyRetention().toMillis() / GRACE_DIVISOR;
    }

    private long keptMillis(AppendKind.Post post) {
        return (post.key() == null ? WITHOUT_A_KEY : context.settings().keyRetention()).toMillis();
    }

    static String nameOf(String key) {
        return "=" + key;
    }

    /** Must be told of each tablet that has gained keys. A shard that never has any runs no timer. */
    void watch(Tablet tablet) {
        if (tablet.keys().size() > 0 && tablets.add(tablet) && !running) {
            running = true;
            context.chores().repeat(context.settings().sweepInterval(), this::round);
        }
    }

    private CompletableFuture<Void> round() {
        tablets.removeIf(tablet -> tablet.isDropped() || tablet.keys().size() == 0);
        // Without the store's time, an earlier owner's keys are dated by a clock that may be far from this node's.
        if (storeTime().isEmpty()
                && context.env().loop().nanoTime() - beganNanos < longestKept().toNanos()) {
            return Futures.done();
        }
        long now = clock.now().earliestMillis();
        List<Tablet> due = tablets.stream()
                .filter(tablet -> tablet.keys().anyExpiredAt(now))
                .toList();
        if (!due.isEmpty()) {
            forgottenThroughMillis = Math.max(forgottenThroughMillis, now);
        }
        return Futures.allOf(due.stream()
                .map(tablet -> context.log().submit(new LogRecord.ForgetKeys(tablet.ref(), now), ShardLog.Pace.GATHER))
                .toArray(CompletableFuture[]::new));
    }

    private Duration longestKept() {
        return Collections.max(List.of(WITHOUT_A_KEY, context.settings().keyRetention()));
    }

    private StoreTime toldTime() {
        long own = context.env().loop().wallMillis();
        return storeTime().orElse(new StoreTime(own, own));
    }

    private Optional<StoreTime> storeTime() {
        return context.env().store().storeTime(context.state().folder().log());
    }
}
