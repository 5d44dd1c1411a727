package io.tidewater.protocol.routing;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.frame.Frame;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where each call goes, and when it goes again. The package comment has the rules. Runs on the scheduler only. */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
final class Dispatcher implements Transport.Watcher {
    /** A hand-over takes one hint, or two if this router is far behind. More suggest nodes that disagree. */
    private static final int HINTS_FOLLOWED_AT_ONCE = 2;

    /** Nothing is known of the first node that a client tries, so it gets less patience than any other, and only once. */
    private static final Duration FIRST_CONTACT = Duration.ofMillis(700);

    /** The pauses between these add up to about 4 s, which outlasts a takeover. Then the relay itself is suspected. */
    private static final int REFUSALS_THROUGH_A_RELAY = 6;

    private static final Duration PROMPT = Duration.ofSeconds(1);

    final Shortcuts shortcuts;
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

    /** Appends under way by a path that later ones would not take. Those wait, so that they do not overtake. */
    private final Map<Long, Set<Pending>> onOldPaths = new HashMap<>();

    private boolean contactBegun;

    Dispatcher(Transport transport, Scheduler scheduler, Nodes nodes, boolean relayed) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.nodes = nodes;
        this.relayed = relayed;
        this.shortcuts = new Shortcuts(this, transport, scheduler, nodes);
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
        nodes.contacting(address);
    }

    /** Told of each node that replies. */
    void answered(String address, long sentNanos) {
        if (nodes.answered(address, isPrompt(sentNanos))) {
            scheduler.execute(() -> reconsider(Duration.ZERO));
        }
    }

    /** Makes the node the relay if it is connected and prompt, and says whether it did. Appends under way are not overtaken. */
    boolean relayThrough(String address) {
        boolean fit = nodes.prefer(address);
        if (fit) {
            reconsider(Duration.ZERO);
        }
        return fit;
    }

    private boolean isPrompt(long sentNanos) {
        return scheduler.nanoTime() - sentNanos < PROMPT.toNanos();
    }

    void withdraw(Pending pending) {
        calls.remove(pending);
        pending.stop();
        leaveOldPath(pending);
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
        boolean wasAlone = !nodes.hasConnection();
        nodes.changed(address, health);
        if (health != Transport.Health.BROKEN && health != Transport.Health.UNREACHED) {
            reconsider(Duration.ZERO);
        }
        if (wasAlone && nodes.hasConnection()) {
            reconnected();
        }
    }

    /** A client that was kept waiting has dialled several nodes. The first to answer is enough. */
    private void reconnected() {
        shortcuts.reconnected();
        if (search.stopUnlessStuck()) {
            nodes.giveUpDials(calls.stream().map(pending -> pending.target).collect(Collectors.toSet()));
        }
    }

    @Override
    public void learned(@Nullable String greeter, Reply.Routes routes) {
        nodes.learn(routes);
        if (greeter != null) {
            nodes.greetedBy(greeter);
        }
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
        String target = pending.target;
        return pending.position != Pending.ANYWHERE
                && (target == null
                        || pending.misdirected
                        || nodes.isTroubled(target)
                        || (nodes.isLate(target) && !target.equals(pending.owner)));
    }

    @Nullable
    String knownOwnerOf(long position) {
        return table.ownerOf(position);
    }

    private @Nullable String ownerOf(Pending pending) {
        return pending.position == Pending.ANYWHERE ? null : table.ownerOf(pending.position);
    }

    private boolean mayBeRelayed(Pending pending) {
        return pending.position == Pending.ANYWHERE || (relayed && Frame.isRelayed(pending.call));
    }

    /** A handshake costs more than all of a checkpoint's calls, so a connection that is there is the one to use. */
    private @Nullable String targetFor(Pending pending) {
        String owner = pending.owner;
        boolean straight = !mayBeRelayed(pending)
                || (owner == null && pending.misdirected)
                || (owner != null
                        && ((pending.isAppend()
                                        ? nodes.isEstablished(owner) && !nodes.isBetterRelayed(owner)
                                        : nodes.isConnected(owner))
                                || (!nodes.hasAnyOpen() && nodes.isWorthTrying(owner))));
        return straight ? owner : nodes.choose(Set.of(), scheduler.random());
    }

    private void place(Pending pending) {
        pending.stop();
        leaveOldPath(pending);
        if (pending.result.isDone()) {
            return;
        }
        noteOwner(pending);
        String target = targetFor(pending);
        pending.target = target;
        if (target != null && !resting.containsKey(target) && !wouldOvertake(pending)) {
            contacting(target);
            noteWrite(pending);
            pending.sentNanos = scheduler.nanoTime();
            var attempt = SecondCopy.ask(transport, scheduler, target, pending.call);
            pending.attempt = attempt;
            attempt.whenCompleteAsync(
                    (replies, thrown) -> {
                        if (attempt.equals(pending.attempt)) {
                            pending.attempt = null;
                            leaveOldPath(pending);
                            ended(pending, target, replies, thrown);
                        }
                    },
                    scheduler);
        }
        if (isStuck(pending)) {
            search.start();
        }
    }

    private boolean wouldOvertake(Pending pending) {
        return !onOldPaths.isEmpty() && pending.isAppend() && onOldPaths.containsKey(pending.position);
    }

    private void leaveOldPath(Pending pending) {
        Set<Pending> others = onOldPaths.isEmpty() ? null : onOldPaths.get(pending.position);
        if (others != null && others.remove(pending) && others.isEmpty()) {
            // Not before those that wait are placed, or a new append could get ahead of them.
            scheduler.execute(() -> reconsider(Duration.ZERO));
        }
    }

    private void noteWrite(Pending pending) {
        if (relayed && pending.owner != null && (pending.isAppend() || pending.call instanceof Call.OpenStream)) {
            shortcuts.wrote(pending.owner, pending.call instanceof Call.Append append ? append.rows().length : 0);
        }
    }

    /** Returns whether it has changed. */
    private boolean noteOwner(Pending pending) {
        String owner = ownerOf(pending);
        if (Objects.equals(owner, pending.owner)) {
            return false;
        }
        pending.owner = owner;
        pending.misdirected = false;
        return true;
    }

    private void ended(Pending pending, String target, @Nullable List<Reply> replies, @Nullable Throwable thrown) {
        if (thrown != null) {
            broke(pending, target, TidewaterException.from(thrown));
            return;
        }
        answered(target, pending.sentNanos);
        Reply reply = Replies.checked(pending.call, replies);
        if (!(reply instanceof Reply.Failure failure)) {
            calls.remove(pending);
            if (pending.isAppend()) {
                shortcuts.stored(isPrompt(pending.sentNanos));
            }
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
        report(pending, fault);
        place(pending);
    }

    private void refused(Pending pending, String target, Reply.Failure refusal) {
        report(pending, refusal.toException());
        pending.refusals++;
        // A standby may be the last to notice a death. The news of it is told once, so its hint must not undo that.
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
            return;
        }
        String owner = pending.owner;
        Route hint = refusal.route();
        boolean lasting = pending.refusals >= REFUSALS_THROUGH_A_RELAY;
        // A relay names the owner that its client knows already if it cannot reach it.
        if (relayed && owner != null && (lasting || (hint != null && owner.equals(hint.address())))) {
            shortcuts.bypassRelay(owner);
        }
        if (lasting || owner == null || owner.equals(target)) {
            pending.misdirected = true;
            search.start();
        }
    }

    private void pause(Pending pending, Duration delay) {
        pending.stop();
        pending.pause = scheduler.schedule(delay, () -> place(pending));
    }

    /** Places the calls again that have a new owner, after {@code delay}, and those that need wait no longer. */
    private void reconsider(Duration delay) {
        onOldPaths.clear();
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
            } else if (underWay && target != null) {
                reconsiderPath(pending, target);
            }
        }
    }

    private void reconsiderPath(Pending pending, String target) {
        String better = targetFor(pending);
        if (better != null && !better.equals(target)) {
            if (isWorthMoving(pending, target, better)) {
                if (nodes.isLate(target)) {
                    pending.copied |= pending.isAppend() && nodes.isEstablished(target);
                    String how = nodes.isSilent(target) ? " is silent" : " is slow";
                    report(pending, new TidewaterException(ErrorCode.UNAVAILABLE, target + how));
                }
                place(pending);
                return;
            } else if (pending.isAppend()) {
                onOldPaths
                        .computeIfAbsent(pending.position, any -> new HashSet<>())
                        .add(pending);
            }
        }
        if (isStuck(pending)) {
            search.start();
        }
    }

    /** A late owner keeps its calls until another is known. A late relay is left, by rows only for a node that is heard. */
    private boolean isWorthMoving(Pending pending, String from, String to) {
        boolean heard = nodes.isConnected(to) && !nodes.isLate(to);
        boolean hopeful = nodes.isSilent(from) && !nodes.isTroubled(to);
        if (!nodes.isEstablished(from)) {
            return heard || hopeful;
        }
        return nodes.isLate(from)
                && !from.equals(pending.owner)
                && !pending.copied
                && (heard || (hopeful && !pending.isAppend()));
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
