package io.tidewater.core.node;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.control.buckets.SpareRecords;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises a cluster that release 0.3 or an earlier one has left to {@link Levels#LOWEST}, so that this node can serve it. Nodes
 * of those releases cannot run beside this one. Any number of starting nodes may upgrade at once, and each step can be repeated.
 * Formats 1 and 2 need all four steps. Format 3 needs only the first and the last, since its nodes stop by themselves when they
 * meet a higher level.
 *
 * <ol>
 *   <li>Refuse while an old node's heartbeat moves. That only saves the operator an outage.
 *   <li>Store {@code cluster} in the new format, at its old level. From here no old node starts, and there is no going back.
 *   <li>End every shard's log with a claim that old nodes cannot read, which stops one that was only paused. Then replace the old
 *       heartbeats by marks.
 *   <li>Raise the level.
 * </ol>
 */
final class Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

    /** An old node beats once in each of its paces, and a write may be slow. */
    private static final int PACES_WATCHED = 2;

    private final Environment env;
    private final ObjectStore store;
    private final Settings settings;

    Upgrade(Environment env, Settings settings) {
        this.env = env;
        this.store = env.store();
        this.settings = settings;
    }

    /** Gives the cluster once this release can run on it, or fails and says what to do. */
    CompletableFuture<ClusterFile> ifNeeded(ClusterFile cluster) {
        return cluster.level() >= Levels.LOWEST
                ? Futures.completed(cluster)
                : resume(false).exceptionally(Upgrade::explain);
    }

    /** Another node may have come further at any time, so this reads {@code cluster} again before it writes it. */
    private CompletableFuture<ClusterFile> resume(boolean oldNodesHaveStopped) {
        return store.get(Keys.CLUSTER).thenCompose(stored -> {
            ClusterFile cluster = ClusterFile.read(stored);
            if (cluster.level() >= Levels.LOWEST) {
                return Futures.completed(cluster);
            }
            if (cluster.level() < Levels.FIRST && Envelope.versionAt(ByteBuffer.wrap(stored)) >= Levels.FIRST) {
                return finish(cluster);
            }
            if (!oldNodesHaveStopped) {
                return refuseRunningOldNodes().thenCompose(_ -> resume(true));
            }
            LOG.info("upgrading the cluster to format {}, which releases before 0.4 refuse", Levels.LOWEST);
            if (cluster.level() >= Levels.FIRST) {
                return raiseLevel();
            }
            return SpareRecords.copy(cluster, store)
                    .thenCompose(_ -> cluster.raise(store, cluster.level()))
                    .thenCompose(this::finish);
        });
    }

    private CompletableFuture<ClusterFile> finish(ClusterFile cluster) {
        var highWater = new HighWaterMarks(store);
        return oldHeartbeats(Keys::isOldHeartbeat)
                .thenCompose(old -> Futures.all(old.values().stream()
                                .map(beat -> highWater.keep(beat.status().restore()))
                                .toList())
                        .thenComposeAsync(
                                _ -> new UpgradeFences(env, settings, cluster.roots(), highWater).build(old.values()),
                                env.loop()))
                .thenCompose(_ -> heartbeatKeys(Keys::isOldHeartbeat))
                .thenCompose(store::delete)
                .thenCompose(_ -> raiseLevel());
    }

    private CompletableFuture<ClusterFile> raiseLevel() {
        return ClusterFile.fetch(store)
                .thenCompose(now -> now.level() >= Levels.LOWEST
                        ? Futures.completed(now)
                        : now.raiseWithIdentity(store, Levels.LOWEST));
    }

    /** A node that stopped in good order left no heartbeat. A killed one's does not move. */
    private CompletableFuture<Void> refuseRunningOldNodes() {
        return oldHeartbeats(_ -> true)
                .thenCompose(before -> before.values().stream()
                        .map(this::paceOf)
                        .max(Comparator.naturalOrder())
                        .map(pace -> env.loop()
                                .sleep(pace.multipliedBy(PACES_WATCHED))
                                .thenCompose(_ -> oldHeartbeats(_ -> true))
                                .thenAccept(after -> refuseThoseThatMoved(before, after)))
                        .orElseGet(Futures::done));
    }

    private Duration paceOf(Heartbeat beat) {
        long said = beat.reach() == null ? 0 : beat.reach().paceMillis();
        return Duration.ofMillis(Math.max(
                said, new Timing(settings.failureTimeout()).slowHeartbeat().toMillis()));
    }

    private static void refuseThoseThatMoved(Map<String, Heartbeat> before, Map<String, Heartbeat> after) {
        List<String> running = after.entrySet().stream()
                .filter(beat -> !beat.getValue().equals(before.get(beat.getKey())))
                .map(beat -> beat.getValue().status().address())
                .distinct()
                .toList();
        if (!running.isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "this release cannot join the nodes of an earlier one at " + String.join(", ", running)
                            + ", and has changed nothing. This upgrade does not roll: stop every old node, and then start"
                            + " the new ones. No row is lost, and clients wait meanwhile");
        }
    }

    /** Every bucket's copies of old nodes' heartbeats, by key. Like a node, it passes over a damaged one. */
    private CompletableFuture<Map<String, Heartbeat>> oldHeartbeats(Predicate<String> wanted) {
        var found = new ConcurrentSkipListMap<String, Heartbeat>();
        return heartbeatKeys(wanted)
                .thenCompose(keys -> Futures.all(keys.stream()
                        .map(key -> store.find(key)
                                .thenAccept(stored -> stored.filter(bytes -> !Envelope.isDamaged(bytes))
                                        .map(bytes -> Heartbeat.decode(key, bytes))
                                        .filter(beat -> beat.status().format() < Levels.LOWEST)
                                        .ifPresent(beat -> found.put(key, beat))))
                        .toList()))
                .thenApply(_ -> found);
    }

    private CompletableFuture<List<String>> heartbeatKeys(Predicate<String> wanted) {
        return Futures.all(IntStream.range(0, store.buckets().first())
                        .mapToObj(bucket -> store.list(Keys.heartbeatsIn(bucket)))
                        .toList())
                .thenApply(listings ->
                        listings.stream().flatMap(List::stream).filter(wanted).toList());
    }

    private static ClusterFile explain(Throwable thrown) {
        TidewaterException failure = TidewaterException.from(thrown);
        if (!failure.code().retryable()) {
            throw failure;
        }
        throw new TidewaterException(
                failure.code(),
                "the upgrade to format " + Levels.LOWEST + " needs every bucket, so start this node again once they all"
                        + " answer: " + failure.getMessage(),
                failure);
    }
}
