package io.tidewater.core.connection;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.routing.Lanes;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.protocol.routing.Transport.Health;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that a {@link Relay} has under way over one transport, and when it gives them up. On the relay's loop. */
final class PassedCalls {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Call.GetRoutes PROBE = new Call.GetRoutes(List.of(), 0);

    private final Relaying node;
    private final Scheduler loop;
    private final Transport transport;
    private final Duration patience;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private boolean ticking;

    private static final class Peer {
        final String address;

        /** The ends of a list of the calls under way. */
        @Nullable
        Passed oldest;

        @Nullable
        Passed newest;

        boolean silent;
        long silentSinceNanos;

        /** It cannot be reached from here. Calls are sent back, and only a probe dials it. */
        boolean lost;

        boolean probing;
        long ended;
        long endedNanos;

        Peer(String address) {
            this.address = address;
        }
    }

    /** One call. However it ends, its sender is told once. */
    final class Passed implements Lanes.Waiter {
        Sender sender;

        /** Absent for a call that is no append, whose transport is told through a future. */
        Lanes.@Nullable Sent sent;

        private final Peer peer;
        private final long position;
        private final boolean timed;
        private final long beganNanos = loop.nanoTime();
        private @Nullable Passed older;
        private @Nullable Passed newer;
        private boolean over;

        private Passed(Peer peer, long position, boolean timed, Sender sender) {
            this.peer = peer;
            this.position = position;
            this.timed = timed;
            this.sender = sender;
            older = peer.newest;
            if (older == null) {
                peer.oldest = this;
            } else {
                older.newer = this;
            }
            peer.newest = this;
        }

        String owner() {
            return peer.address;
        }

        @Override
        public boolean isOver() {
            return over;
        }

        @Override
        public void answered(Reply reply) {
            if (over) {
                return;
            }
            over = true;
            unlink();
            if (timed) {
                peer.ended++;
                peer.endedNanos += loop.nanoTime() - beganNanos;
            }
            if (reply instanceof Reply.Failure refusal && refusal.code() == ErrorCode.MOVED) {
                node.movedTo(position, refusal.route());
            }
            sender.answer(reply);
        }

        /** Whatever befell the connection, even a refusal of this node's token, says nothing about the client's call. */
        @Override
        public void failed(TidewaterException why) {
            answered(Reply.Failure.of(
                    ErrorCode.UNAVAILABLE, node.address + " could not pass the call on: " + why.getMessage()));
        }

        /** Stops waiting for the owner, and tells it so. */
        void giveUp(TidewaterException why) {
            if (!over) {
                failed(why);
                cancel();
            }
        }

        private void cancel() {
            if (sent != null) {
                sent.cancel();
            }
        }

        private void unlink() {
            if (older == null) {
                peer.oldest = newer;
            } else {
                older.newer = newer;
            }
            if (newer == null) {
                peer.newest = older;
            } else {
                newer.older = older;
            }
            older = null;
            newer = null;
        }

        private boolean hasNewOwner() {
            Route route = node.elsewhere(position);
            return route == null || !peer.address.equals(route.address());
        }
    }

    /** {@code patience} runs from when an owner counts as silent. */
    PassedCalls(Relaying node, Scheduler loop, Transport transport, Duration patience) {
        this.patience = patience;
        this.node = node;
        this.loop = loop;
        this.transport = transport;
        transport.watch((address, health) -> loop.execute(() -> changed(address, health)));
        node.routes.subscribe(() -> loop.execute(() -> peers.values().forEach(this::leaveIfReplaced)));
    }

    /** Gives nothing if the owner is out of reach. The sender has then been told whom to try by itself. */
    @Nullable
    Passed begin(Route route, long position, boolean timed, Sender sender) {
        Peer peer = peers.computeIfAbsent(Objects.requireNonNull(route.address()), Peer::new);
        if (peer.lost) {
            sender.answer(
                    new Reply.Failure(ErrorCode.MOVED, node.address + " cannot reach " + peer.address, 0L, route));
            return null;
        }
        tickSoon();
        return new Passed(peer, position, timed, sender);
    }

    private void changed(String address, Health health) {
        Peer peer = peers.computeIfAbsent(address, Peer::new);
        if (!peer.silent) {
            peer.silentSinceNanos = loop.nanoTime();
        }
        peer.silent = health == Health.SILENT;
        peer.lost = health == Health.UNREACHED || (peer.lost && health != Health.UP);
        tickSoon();
    }

    private void tickSoon() {
        if (!ticking) {
            ticking = true;
            loop.schedule(TICK, () -> {
                ticking = false;
                peers.values().removeIf(peer -> !tick(peer));
                if (!peers.isEmpty()) {
                    tickSoon();
                }
            });
        }
    }

    /** Returns whether there is more to watch. */
    private boolean tick(Peer peer) {
        long now = loop.nanoTime();
        giveUp(peer, passed -> passed.sender.hasLeft(), " was not waited for");
        leaveIfReplaced(peer);
        if (peer.silent && now - peer.silentSinceNanos >= patience.toNanos()) {
            peer.lost = true;
            giveUp(peer, _ -> true, " is silent");
        }
        peer.lost &= node.routes.current().nodes().contains(peer.address);
        if (peer.lost && !peer.probing) {
            probe(peer);
        }
        reportWaits(peer, now);
        return peer.lost || peer.silent || peer.oldest != null;
    }

    /** The connection that failed may have been the peer's other one, so no news of this one's health need ever come. */
    private void probe(Peer peer) {
        peer.probing = true;
        loop.resume(transport.send(peer.address, List.of(PROBE))).whenComplete((_, thrown) -> {
            peer.probing = false;
            if (thrown == null) {
                changed(peer.address, Health.UP);
            }
        });
    }

    /** A former owner that is heard answers its calls itself. */
    private void leaveIfReplaced(Peer peer) {
        if (peer.silent) {
            giveUp(peer, Passed::hasNewOwner, " has been replaced");
        }
    }

    private void giveUp(Peer peer, Predicate<Passed> which, String why) {
        var calls = new ArrayList<Passed>();
        for (Passed passed = peer.oldest; passed != null; passed = passed.newer) {
            if (which.test(passed)) {
                calls.add(passed);
            }
        }
        if (!calls.isEmpty()) {
            var cause = new TidewaterException(ErrorCode.UNAVAILABLE, peer.address + why);
            // All end first, or cancelling one could let out the next of its stream.
            calls.forEach(passed -> passed.failed(cause));
            calls.forEach(Passed::cancel);
        }
    }

    private void reportWaits(Peer peer, long now) {
        Passed first = peer.oldest;
        while (first != null && !first.timed) {
            first = first.newer;
        }
        long oldest = first == null ? 0 : now - first.beganNanos;
        var sample = new PeerWaits.Sample(peer.ended, peer.endedNanos / Math.max(1, peer.ended), oldest);
        node.waits().report(peer, peer.address, sample);
        peer.ended = 0;
        peer.endedNanos = 0;
    }
}
