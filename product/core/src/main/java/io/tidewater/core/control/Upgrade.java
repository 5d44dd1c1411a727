package io.tidewater.core.control;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Raises a cluster's level from format 1, whose nodes cannot run beside later ones. Looking for them only saves the
 * operator an outage. One that is missed, because it stands still, does no harm: it is not heard, it cannot read past a
 * later claim, and once stopped it cannot read the cluster's object.
 */
final class Upgrade {
    private Upgrade() {}

    /** Completes on the loop once the cluster is at this release's level, or fails and says what to do. */
    static CompletableFuture<ClusterFile> ifNeeded(ClusterFile cluster, Environment env, Timing timing) {
        return env.loop()
                .resume(cluster.level() == Levels.LOWEST ? Futures.completed(cluster) : raise(cluster, env, timing));
    }

    private static CompletableFuture<ClusterFile> raise(ClusterFile cluster, Environment env, Timing timing) {
        return runningOldNodes(env, timing).thenCompose(running -> {
            if (!running.isEmpty()) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "this release cannot join the nodes of release 0.1 at " + String.join(", ", running)
                                + ", and has changed nothing. Stop every old node, and then start the new ones:"
                                + " no row is lost, and clients wait meanwhile");
            }
            LoggerFactory.getLogger(Upgrade.class)
                    .info("upgrading the cluster to format {}, which older releases refuse", Levels.LOWEST);
            return cluster.raise(env.store());
        });
    }

    /** A node that stopped in good order left no heartbeat. A killed one's does not move. */
    private static CompletableFuture<List<String>> runningOldNodes(Environment env, Timing timing) {
        return env.loop()
                .resume(oldHeartbeats(env))
                .thenCompose(before -> before.isEmpty()
                        ? Futures.completed(List.<String>of())
                        : env.loop()
                                .sleep(timing.slowHeartbeat().multipliedBy(2))
                                .thenCompose(_ -> oldHeartbeats(env))
                                .thenApply(after -> after.keySet().stream()
                                        .filter(address -> !Objects.equals(after.get(address), before.get(address)))
                                        .toList()));
    }

    private static CompletableFuture<Map<String, Heartbeat>> oldHeartbeats(Environment env) {
        return env.store()
                .list(Keys.NODES)
                .thenCompose(keys -> Futures.all(keys.stream()
                        .map(key -> Heartbeat.fetch(env.store(), Keys.addressOf(key)))
                        .toList()))
                .thenApply(found -> {
                    var old = new TreeMap<String, Heartbeat>();
                    found.stream()
                            .flatMap(Optional::stream)
                            .filter(beat -> beat.status().format() < Levels.LOWEST)
                            .forEach(beat -> old.put(beat.status().address(), beat));
                    return old;
                });
    }
}
