package io.tidewater.core.cluster;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.Environment;
import io.tidewater.core.claim.Witness;
import io.tidewater.core.layout.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes this node's {@link Heartbeat}, and reads what its last run left there. Runs on the loop. */
final class OwnHeartbeat {
    private final String address;
    private final Environment env;
    private final Scheduler loop;
    private final Timing timing;
    private final Witness witness;
    private final Supplier<NodeStatus> status;
    private int restarts;
    private List<String> formerShards = List.of();
    private long beatNanos;

    OwnHeartbeat(String address, Environment env, Timing timing, Witness witness, Supplier<NodeStatus> status) {
        this.address = address;
        this.env = env;
        this.loop = env.loop();
        this.timing = timing;
        this.witness = witness;
        this.status = status;
    }

    /** Must end before the first beat, which overwrites the only word of how far that run's logs had come. */
    CompletableFuture<Void> fetchLastRun() {
        return loop.resume(Heartbeat.fetch(env.store(), address).exceptionally(_ -> Optional.empty()))
                .thenCompose(last -> last.map(this::succeed).orElseGet(Futures::done));
    }

    private CompletableFuture<Void> succeed(Heartbeat last) {
        long ageMillis = loop.wallMillis() - last.status().startedAtMillis();
        restarts = ageMillis < timing.oblivion().toMillis() ? last.restarts() + 1 : 0;
        formerShards = last.status().shards().stream()
                .filter(ShardStatus::serving)
                .map(ShardStatus::id)
                .toList();
        return keepEvidence(last.status());
    }

    /** How many short runs came directly before this one. */
    int restarts() {
        return restarts;
    }

    List<String> formerShards() {
        return formerShards;
    }

    void beatIfDue(long nowNanos, Duration interval) {
        if (nowNanos - beatNanos >= interval.toNanos()) {
            beat();
        }
    }

    CompletableFuture<Void> beat() {
        beatNanos = loop.nanoTime();
        return env.store().overwrite(Keys.heartbeat(address), new Heartbeat(status.get(), restarts).encode());
    }

    /** A bucket that is down must not keep the node from starting or stopping. */
    CompletableFuture<Void> keepEvidence(NodeStatus of) {
        return loop.cancelAfter(timing.failureTimeout(), witness.keep(of)).handleAsync((_, _) -> null, loop);
    }

    CompletableFuture<Void> delete() {
        return env.store().delete(List.of(Keys.heartbeat(address)));
    }
}
