package io.tidewater.protocol.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import io.tidewater.protocol.frame.Frame;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where each call goes, and when it goes again. docs/connection.md has the rules. Runs on the scheduler only. */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
final class Dispatcher implements Transport.Watcher {
    /** A hand-over takes one hint, or two if this router is far behind. More suggest nodes that disagree. */
    private static final int HINTS_FOLLOWED_AT_ONCE = 2;

    /** Nothing is known of the first node that a client tries, so it gets less patience than any other, and only once. */
    private static final Duration FIRST_CONTACT = Duration.ofMillis(700);

    private final Transport transport;
    private final Scheduler scheduler;
    private final Nodes nodes;
    private final boolean relayed;
    private final RouteTable table = new RouteTable();
    private final RouteSearch search;

    /** In the order in which they were made, which is the order in which those that move together are sent. */
    private final Set<Pending> calls = new LinkedHashSet<>();

    /** Calls wait out the pause of a node that failed, so that it gets one new connection and not one for each call. */
    private final Map<String, Scheduler.Timer> resting = new HashMap<>();

    private boolean contactBegun;

    Dispatcher(Transport transport, Scheduler scheduler, Nodes nodes, boolean relayed) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.nodes = nodes;
        this.relayed = relayed;
        this.search = new RouteSearch(this, transport, scheduler, nodes);
    }

    void add(Pending pending) {
        if (!pending.result.isDone()) {
            calls.add(pending);
            place(pending);
        }
    }

    /** Told of each node that something is sent to. */
    void contacting(String address) {
        if (!contactBegun && nodes.seeds().size() > 1) {
            scheduler.schedule(FIRST_CONTACT, () -> {
                if (!nodes.everAnswered() && !nodes.isTroubled(address)) {
                    changed(address, Transport.Health.SILENT);
                }
            });
        }
        contactBegun = true;
    }

    void withdraw(Pending pending) {
        calls.remove(pending);
        pending.stop();
    }

    void failAll(TidewaterException cause) {
        search.stop();
        List.copyOf(calls).forEach(pending -> fail(pending, cause));
    }

    /** No node will tell this client the routes. */
    void failUnrouted(TidewaterException cause) {
        calls.stream().filter(pending -> pending.target == null).toList().forEach(pending -> fail(pending, cause));
    }

    @Override
    public void changed(String address, Transport.Health health) {
        nodes.changed(address, health);
        if (health == Transport.Health.UP || health == Transport.Health.SILENT) {
            reconsider(Duration.ZERO);
        }
    }

    @Override
    public void learned(@Nullable String greeter, Reply.Routes routes) {
        nodes.learn(routes.nodes());
        if (table.learnAll(routes.routes())) {
            for (Pending pending : calls) {
                // The node that has just said this passes these calls on by the same routes.
                if (pending.attempt != null && Objects.equals(pending.target, greeter) && mayBeRelayed(pending)) {
                    pending.owner = ownerOf(pending);
                }
            }
            reconsider(Duration.ZERO);
        }
    }

    /** The nodes at which calls are stuck that a new route might free, with null for calls that have no owner. */
    Set<@Nullable String> stuckAt() {
        Set<@Nullable String> stuck = new HashSet<>();
        calls.stream().filter(this::isStuck).forEach(pending -> stuck.add(pending.target));
        return stuck;
    }

    private boolean isStuck(Pending pending) {
        return pending.position != Pending.ANYWHERE
                && (pending.target == null || pending.misdirected || nodes.isTroubled(pending.target));
    }

    @Nullable
    String knownOwnerOf(long position) {
        return table.ownerOf(position);
    }

    private @Nullable String ownerOf(Pending pending) {
        return pending.position == Pending.ANYWHERE ? null : table.ownerOf(pending.position);
    }

    private boolean mayBeRelayed(Pending pending) {
        return pending.position == Pending.ANYWHERE || (relayed && !pending.straight && Frame.isRelayed(pending.call));
    }

    /** A handshake costs more than all of a checkpoint's calls, so a connection that is there is the one to use. */
    private @Nullable String targetFor(Pending pending) {
        String owner = pending.owner;
        boolean straight = !mayBeRelayed(pending)
                || (owner != null
                        && (nodes.isConnected(owner) || (!nodes.hasConnection() && !nodes.isTroubled(owner))));
        return straight ? owner : nodes.choose(Set.of(), scheduler.random());
    }

    private void place(Pending pending) {
        pending.stop();
        if (pending.result.isDone()) {
            return;
        }
        noteOwner(pending);
        String target = targetFor(pending);
        pending.target = target;
        if (target != null && !resting.containsKey(target)) {
            contacting(target);
            var attempt = SecondCopy.ask(transport, scheduler, target, pending.call);
            pending.attempt = attempt;
            attempt.whenCompleteAsync(
                    (replies, thrown) -> {
                        if (attempt.equals(pending.attempt)) {
                            pending.attempt = null;
                            ended(pending, target, replies, thrown);
                        }
                    },
                    scheduler);
        }
        if (isStuck(pending)) {
            search.start();
        }
    }

    /** Returns whether it has changed. */
    private boolean noteOwner(Pending pending) {
        String owner = ownerOf(pending);
        if (Objects.equals(owner, pending.owner)) {
            return false;
        }
        pending.owner = owner;
        pending.straight = false;
        pending.misdirected = false;
        return true;
    }

    private void ended(Pending pending, String target, @Nullable List<Reply> replies, @Nullable Throwable thrown) {
        if (thrown != null) {
            broke(pending, target, TidewaterException.from(thrown));
            return;
        }
        nodes.answered(target);
        Reply reply = Replies.checked(pending.call, replies);
        if (!(reply instanceof Reply.Failure failure)) {
            calls.remove(pending);
            pending.result.complete(reply);
        } else if (failure.code().retryable()) {
            refused(pending, target, failure);
        } else {
            fail(pending, failure.toException());
        }
    }

    private void broke(Pending pending, String target, TidewaterException fault) {
        if (!fault.code().retryable()) {
            fail(pending, fault);
            return;
        }
        resting.computeIfAbsent(
                target,
                any -> scheduler.schedule(Backoff.RETRY.after(nodes.failed(target, fault), scheduler.random()), () -> {
                    resting.remove(target);
                    reconsider(Duration.ZERO);
                }));
        pending.straight = false;
        report(pending, fault);
        place(pending);
    }

    private void refused(Pending pending, String target, Reply.Failure refusal) {
        report(pending, refusal.toException());
        pending.refusals++;
        // An heir may be the last to notice a death. The news of it is told once, so its hint must not undo that.
        if (refusal.route() != null && !nodes.isGone(refusal.route().address()) && table.learn(refusal.route())) {
            int excess = pending.refusals - HINTS_FOLLOWED_AT_ONCE;
            boolean moves = !Objects.equals(pending.owner, ownerOf(pending));
            if (!moves) {
                pauseAfter(pending, target, refusal);
            }
            reconsider(excess > 0 ? Backoff.RETRY.after(excess, scheduler.random()) : Duration.ZERO);
        } else {
            pauseAfter(pending, target, refusal);
        }
    }

    private void pauseAfter(Pending pending, String target, Reply.Failure refusal) {
        Duration own = Backoff.RETRY.after(pending.refusals, scheduler.random());
        Duration asked =
                Backoff.jittered(Objects.requireNonNullElse(refusal.retryAfterMillis(), 0L), scheduler.random());
        pause(pending, own.compareTo(asked) > 0 ? own : asked);
        if (refusal.code().remedy() != ErrorCode.Remedy.FIND_OWNER) {
            return;
        }
        if (pending.position == Pending.ANYWHERE) {
            nodes.distrust(target);
        } else if (target.equals(pending.owner)) {
            pending.misdirected = true;
            search.start();
        } else {
            pending.straight = true;
        }
    }

    private void pause(Pending pending, Duration delay) {
        pending.stop();
        pending.pause = scheduler.schedule(delay, () -> place(pending));
    }

    /** Places the calls again that have a new owner, after {@code delay}, and those that need wait no longer. */
    private void reconsider(Duration delay) {
        for (Pending pending : List.copyOf(calls)) {
            String target = pending.target;
            boolean underWay = pending.attempt != null;
            if (noteOwner(pending)) {
                if (underWay) {
                    report(pending, new TidewaterException(ErrorCode.MOVED, "the shard has a new owner"));
                }
                if (delay.isZero()) {
                    place(pending);
                } else {
                    pause(pending, delay);
                }
            } else if (!underWay && pending.pause == null) {
                place(pending);
            } else if (underWay && target != null && nodes.isSilent(target)) {
                leaveIfFree(pending, target);
            }
        }
    }

    /** A silent owner may only be slow, and keeps its calls until another is known. Any other node is left. */
    private void leaveIfFree(Pending pending, String silent) {
        String other = silent.equals(pending.owner) ? null : targetFor(pending);
        if (other != null && !nodes.isTroubled(other)) {
            report(pending, new TidewaterException(ErrorCode.UNAVAILABLE, silent + " is silent"));
            place(pending);
        } else {
            search.start();
        }
    }

    private void fail(Pending pending, TidewaterException cause) {
        withdraw(pending);
        pending.result.completeExceptionally(cause);
    }

    /** In a turn of its own, so that a listener that throws cannot strand a call. */
    private void report(Pending pending, TidewaterException cause) {
        scheduler.execute(() -> pending.onRetry.accept(cause));
    }
}
