package io.tidewater.core.control.membership;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.runtime.ClusterLevel;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import java.util.IntSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's level once every node's release knows a higher one, and learns when another node has. The store is asked
 * only while some node knows a level that is not reached. No safety rests on this: a node that was overlooked refuses whatever it
 * cannot read, and stops when it learns the level. Runs on the loop.
 */
public final class LevelKeeper {
    /**
     * A node that is being restarted leaves no heartbeat, so the others must be able for longer than a restart takes: a minute
     * by default. Looks are counted, and not time, so that this node's own pause proves nothing.
     */
    private static final int LOOKS_BEFORE_RAISING = 50;

    private final Environment env;
    private final ClusterLevel level;
    private final Timing timing;
    private final Supplier<IntSummaryStatistics> peersLevels;
    private final CompletableFuture<String> outdated = Futures.pending();
    private int commonLevel;
    private int looks;
    private boolean looking;
    private long nextLookNanos;

    /** @param peersLevels the newest level that each other node knows, dead or alive, or 0 if it has not said */
    public LevelKeeper(Environment env, Timing timing, Supplier<IntSummaryStatistics> peersLevels) {
        this.env = env;
        this.level = env.level();
        this.timing = timing;
        this.peersLevels = peersLevels;
    }

    /** Throws if the cluster is beyond this release. */
    public void start(ClusterFile cluster) {
        cluster.refusalOf(level.newest()).ifPresent(why -> {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, why);
        });
        level.learn(cluster.level());
        nextLookNanos = env.loop().nanoTime();
    }

    /** Completes with the reason if the level has been raised past this release. */
    public CompletableFuture<String> outdated() {
        return outdated;
    }

    public void tick() {
        long now = env.loop().nanoTime();
        if (!looking && now - nextLookNanos >= 0) {
            looking = true;
            nextLookNanos = now + timing.failureTimeout().toNanos();
            look().whenComplete((_, _) -> looking = false);
        }
    }

    private CompletableFuture<Void> look() {
        IntSummaryStatistics peers = peersLevels.get();
        if (Math.max(level.newest(), peers.getMax()) <= level.current()) {
            return Futures.done();
        }
        return env.loop().resume(ClusterFile.fetch(env.store())).thenCompose(stored -> {
            stored.refusalOf(level.newest()).ifPresentOrElse(outdated::complete, () -> learn(stored));
            int common = Math.min(level.newest(), peersLevels.get().getMin());
            looks = common == commonLevel ? looks + 1 : 0;
            commonLevel = common;
            return common > stored.level() && looks >= LOOKS_BEFORE_RAISING
                    ? env.loop()
                            .resume(stored.raiseWithIdentity(env.store(), common))
                            .thenAccept(this::learn)
                    : Futures.done();
        });
    }

    private void learn(ClusterFile stored) {
        if (level.learn(stored.level())) {
            LoggerFactory.getLogger(LevelKeeper.class)
                    .info(
                            "the cluster is now at level {}, so a release that does not know it cannot start",
                            stored.level());
        }
    }
}
