package io.tidewater.core.connection;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.protocol.routing.Transport.Health;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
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
    private int begun;
    private boolean ticking;

    private static final class Peer {
        final String address;

        /** The oldest comes first. */
        final Set<Passed> underWay = new LinkedHashSet<>();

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

    /** One call. Whatever ends {@link #reply} is told to its sender. */
    final class Passed implements BiConsumer<@Nullable Reply, @Nullable Throwable> {
        final CompletableFuture<Reply> reply = Futures.pending();
        Sender sender;
        private final Peer peer;
        private final long position;
        private final boolean timed;
        private final long beganNanos = loop.nanoTime();
        private final int number = begun++;

        private Passed(Peer peer, long position, boolean timed, Sender sender) {
            this.peer = peer;
            this.position = position;
            this.timed = timed;
            this.sender = sender;
        }

        /** Calls that follow each other then lie side by side in a set, and the JVM need not make a hash up. */
        @Override
        public int hashCode() {
            return number;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return this == other;
        }

        String owner() {
            return peer.address;
        }

        @Override
        public void accept(@Nullable Reply answer, @Nullable Throwable thrown) {
            peer.underWay.remove(this);
            if (timed) {
                peer.ended++;
                peer.endedNanos += loop.nanoTime() - beganNanos;
            }
            if (answer instanceof Reply.Failure refusal && refusal.code() == ErrorCode.MOVED) {
                node.movedTo(position, refusal.route());
            }
            sender.answer(answer != null ? answer : doubt(Objects.requireNonNull(thrown)));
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
        var passed = new Passed(peer, position, timed, sender);
        peer.underWay.add(passed);
        passed.reply.whenComplete(passed);
        tickSoon();
        return passed;
    }

    /** Whatever befell the connection, even a refusal of this node's token, says nothing about the client's call. */
    private Reply doubt(Throwable thrown) {
        String why = TidewaterException.from(thrown).getMessage();
        return Reply.Failure.of(ErrorCode.UNAVAILABLE, node.address + " could not pass the call on: " + why);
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
        return peer.lost || peer.silent || !peer.underWay.isEmpty();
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
        List<Passed> calls = peer.underWay.stream().filter(which).toList();
        if (!calls.isEmpty()) {
            var cause = new TidewaterException(ErrorCode.UNAVAILABLE, peer.address + why);
            calls.forEach(passed -> passed.reply.completeExceptionally(cause));
        }
    }

    private void reportWaits(Peer peer, long now) {
        long oldest = peer.underWay.stream()
                .filter(passed -> passed.timed)
                .findFirst()
                .map(passed -> now - passed.beganNanos)
                .orElse(0L);
        var sample = new PeerWaits.Sample(peer.ended, peer.endedNanos / Math.max(1, peer.ended), oldest);
        node.waits().report(peer, peer.address, sample);
        peer.ended = 0;
        peer.endedNanos = 0;
    }
}
