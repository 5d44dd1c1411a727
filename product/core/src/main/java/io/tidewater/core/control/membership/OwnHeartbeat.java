package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.core.control.identity.DuplicateAddressCheck;
import io.tidewater.core.control.identity.Heartbeats;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.RefusedException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites this node's heartbeat in the store every few seconds, so that other nodes can find it and see that it lives. A heartbeat
 * also says how long the node's logs are, which is evidence if the store later loses objects. So those positions are saved as high-
 * water marks before the heartbeat is deleted, or overwritten by the node's next run. Runs on the loop.
 */
public final class OwnHeartbeat {
    private final String address;
    private final Scheduler loop;
    private final Timing timing;
    private final Heartbeats heartbeats;
    private final HighWaterMarks highWater;
    private final Supplier<NodeStatus> ownStatus;
    private final DuplicateAddressCheck duplicates;
    private final CompletableFuture<List<String>> formerShards = Futures.pending();
    private @Nullable CompletableFuture<?> inherited;
    private CompletableFuture<?> lastBeat = Futures.done();
    private int restarts;
    private long lastHeartbeatNanos;
    private boolean joined;
    private volatile boolean left;

    OwnHeartbeat(
            String address,
            Scheduler loop,
            Timing timing,
            Heartbeats heartbeats,
            HighWaterMarks highWater,
            Supplier<NodeStatus> ownStatus) {
        this.address = address;
        this.loop = loop;
        this.timing = timing;
        this.heartbeats = heartbeats;
        this.highWater = highWater;
        this.ownStatus = ownStatus;
        this.duplicates = new DuplicateAddressCheck(loop, timing, heartbeats);
    }

    /** The shards that the last run of this node was serving when it died. It completes on the loop, if there was such a run. */
    public CompletableFuture<List<String>> formerShards() {
        return formerShards;
    }

    /** Set while another process runs under this node's address. */
    public Optional<NodeStatus.Stall> twin() {
        return duplicates.stall();
    }

    /** Told of every call that reaches this process. */
    public void called(Call<?> call) {
        duplicates.called(call);
    }

    /** Completes with the reason if this node must leave its address to another process. */
    public CompletableFuture<String> ousted() {
        return duplicates.ousted();
    }

    /** Writes the first heartbeat. Only the store's refusal fails it. */
    CompletableFuture<Void> begin() {
        return beat().exceptionallyCompose(OwnHeartbeat::unlessRefused);
    }

    /** Notes that the node has joined, and gives the count of its recent restarts. */
    int joined() {
        joined = true;
        return restarts;
    }

    /** Beats quickly while any neighbour is suspect, since that neighbour may suspect this node too. */
    void beatIfDue(long now, boolean anySuspect, Duration allowance) {
        if (!left
                && now - lastHeartbeatNanos
                        >= (anySuspect || duplicates.isInSight() ? timing.quickHeartbeat() : timing.slowHeartbeat())
                                .toNanos()) {
            if (duplicates.isDue()) {
                // The heartbeat waits for the next tick, or it could overwrite what is looked for.
                duplicates.look(ownStatus.get());
            } else if (lastBeat.isDone() || now - lastHeartbeatNanos >= allowance.toNanos() / 4) {
                // On a slow node another would only queue behind the last.
                lastBeat = beat();
            }
        }
    }

    CompletableFuture<Void> leave() {
        left = true;
        // A store that is down must not keep the node from stopping. Its heartbeat then stays, as the evidence.
        return Futures.done()
                .thenComposeAsync(
                        _ -> joined
                                ? loop.cancelAfter(timing.failureTimeout(), highWater.keep(ownStatus.get()))
                                : Futures.done(),
                        loop)
                .handleAsync(
                        (_, failure) ->
                                failure == null && inherited != null && inherited.state() == Future.State.SUCCESS,
                        loop)
                .thenCompose(kept -> kept ? heartbeats.withdraw(address) : Futures.done());
    }

    /** The last run's heartbeat may be all that shows how long its logs are, so it is not overwritten until that is kept. */
    CompletableFuture<Void> beat() {
        lastHeartbeatNanos = loop.nanoTime();
        if (inherited == null || inherited.isCompletedExceptionally()) {
            inherited = loop.resume(heartbeats.inherit(address, this::inherit));
        }
        return inherited.thenCompose(_ -> left
                ? Futures.failed(new TidewaterException(ErrorCode.UNAVAILABLE, "this node is stopping"))
                : heartbeats.write(ownStatus.get(), restarts, duplicates.contest()));
    }

    /** Peers take a node without a heartbeat for a stranger, and the two sides would then take each other's shards for ever. */
    private static CompletableFuture<Void> unlessRefused(Throwable failure) {
        return TidewaterException.from(failure).getCause() instanceof RefusedException refusal
                ? Futures.failed(new TidewaterException(
                        ErrorCode.BAD_REQUEST, "the store refuses this node's heartbeat: " + refusal.getMessage()))
                : Futures.done();
    }

    /** Learns what the last run of this node left, and stores the positions in its heartbeat as marks. */
    private CompletableFuture<Void> inherit(Heartbeat last) {
        boolean recent = loop.wallMillis() - last.status().startedAtMillis()
                < timing.deadNodeExpiry().toMillis();
        restarts = recent ? last.restarts() + 1 : 0;
        formerShards.complete(last.status().restore().shards().stream()
                .filter(ShardStatus::serving)
                .map(ShardStatus::id)
                .toList());
        return highWater.keep(last.status().restore());
    }
}
