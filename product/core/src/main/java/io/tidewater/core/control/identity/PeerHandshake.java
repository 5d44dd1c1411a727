package io.tidewater.core.control.identity;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Timing;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.routing.Admission;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which processes write to this node's own store. Two nodes trust each other once each has read the other's run from a
 * heartbeat in its own store, and has said so. One side's word is not enough: a copy of a running cluster's store holds
 * the original's runs, though the original never holds the copy's. Thread-safe.
 */
public final class PeerHandshake implements Admission {
    /** What answers at the address is no node of this cluster. A store that cannot be read never gives this verdict. */
    public static final class Stranger extends TidewaterException {
        private static final long serialVersionUID = 1;

        /** Its run, if a heartbeat of that run has been copied to this store. */
        public final @Nullable String copiedRun;

        Stranger(String why, @Nullable String copiedRun) {
            super(ErrorCode.UNAVAILABLE, why);
            this.copiedRun = copiedRun;
        }
    }

    /** When the looks for a heartbeat began that have been made since the store last answered one. */
    private record Unanswered(long firstNanos, long lastNanos) {
        /** A look fails after 30 s, and a process that is still there then asks again. */
        private static final Duration FORGOTTEN = Duration.ofMinutes(1);

        boolean isRecentAt(long nowNanos) {
            return nowNanos - lastNanos < FORGOTTEN.toNanos();
        }
    }

    private final Scheduler loop;
    private final Timing timing;
    private final Heartbeats heartbeats;
    private final Supplier<NodeStatus> ownStatus;
    private final Supplier<CompletableFuture<Void>> beat;
    private final Map<String, String> runByAddress = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable Unanswered> unanswered = new AtomicReference<>();

    /** Both suppliers are called on the loop. {@code beat} stores this node's heartbeat. */
    public PeerHandshake(
            Scheduler loop,
            Timing timing,
            Heartbeats heartbeats,
            Supplier<NodeStatus> ownStatus,
            Supplier<CompletableFuture<Void>> beat) {
        this.loop = loop;
        this.timing = timing;
        this.heartbeats = heartbeats;
        this.ownStatus = ownStatus;
        this.beat = beat;
    }

    @Override
    public CompletableFuture<Void> admit(
            String address, Frame.Hello hello, Function<Call<?>, CompletableFuture<Reply>> ask) {
        String run = hello.routes().runOf(hello.node());
        if (run == null) {
            return disown(address);
        }
        return trusts(address, run)
                ? Futures.done()
                : show(address, run)
                        .thenComposeAsync(shown -> shown ? introduce(address, run, ask, true) : disown(address), loop);
    }

    /** Answers a node that has read this one's run from its own store. */
    public CompletableFuture<Reply> answer(Call.Introduce peer) {
        CompletableFuture<Boolean> shown =
                trusts(peer.address(), peer.run()) ? Futures.completed(true) : show(peer.address(), peer.run());
        return shown.thenApply(known -> {
            if (known) {
                runByAddress.put(peer.address(), peer.run());
            }
            return new Reply.Recognition(known);
        });
    }

    /** Throws unless the call may be taken from a connection that the node at this address has opened. */
    public void check(String sender, Call<?> call) {
        if (!runByAddress.containsKey(sender) && !(call instanceof Call.Introduce || call instanceof Call.Ping)) {
            throw unproven(sender);
        }
    }

    /** Throws unless the sender of this status is trusted, and starts to look for its heartbeat. Only a node that has found this one's pings it. */
    public void check(NodeStatus sender) {
        if (!trusts(sender.address(), sender.run())) {
            answer(new Call.Introduce(sender.address(), sender.run()));
            throw unproven(sender.address());
        }
    }

    /** Whether a process has long been waiting to be judged, because this node cannot read the heartbeats. */
    public boolean cannotJudge() {
        long now = loop.nanoTime();
        Unanswered looks = unanswered.get();
        return looks != null
                && looks.isRecentAt(now)
                && now - looks.firstNanos() >= timing.storeTimeout().toNanos();
    }

    private CompletableFuture<Boolean> show(String address, String run) {
        long now = loop.nanoTime();
        unanswered.updateAndGet(
                looks -> new Unanswered(looks != null && looks.isRecentAt(now) ? looks.firstNanos() : now, now));
        return heartbeats.show(address, run).thenApply(shown -> {
            unanswered.set(null);
            return shown;
        });
    }

    private boolean trusts(String address, String run) {
        return run.equals(runByAddress.get(address));
    }

    /** This node's own heartbeat may not have been stored, so a refusal counts only once it certainly has. */
    private CompletableFuture<Void> introduce(
            String address, String run, Function<Call<?>, CompletableFuture<Reply>> ask, boolean firstTry) {
        NodeStatus self = ownStatus.get();
        return ask.apply(new Call.Introduce(self.address(), self.run()))
                .thenComposeAsync(
                        reply -> {
                            if (expect(Reply.Recognition.class, reply).known()) {
                                runByAddress.put(address, run);
                                return Futures.done();
                            }
                            if (firstTry) {
                                return beat.get().thenComposeAsync(_ -> introduce(address, run, ask, false), loop);
                            }
                            runByAddress.remove(address);
                            throw new Stranger("the node at " + address + " runs on another copy of this store", run);
                        },
                        loop);
    }

    private CompletableFuture<Void> disown(String address) {
        runByAddress.remove(address);
        return Futures.failed(foreign(address));
    }

    /** Whatever a process says before it is trusted, calls for its address may be sent again. */
    private static <R extends Reply> R expect(Class<R> kind, Reply reply) {
        if (!kind.isInstance(reply)) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "a node would not say who it is: " + reply);
        }
        return kind.cast(reply);
    }

    private static Stranger foreign(String address) {
        return new Stranger("the node at " + address + " has no heartbeat in this store", null);
    }

    private static TidewaterException unproven(String address) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE, address + " has not been seen to write to this cluster's store");
    }
}
