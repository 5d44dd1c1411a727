package io.tidewater.client.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The retry rules for routed calls. Every unanswered call is in one {@link Group}, and leaves it when the group's
 * request or pause ends, or as soon as the call's shard is known to have another owner. Runs on the scheduler only.
 */
final class Dispatcher implements RouteFinder.Listener {
    /** A hand-over takes one hint, or two if this router is far behind. More suggest nodes that disagree. */
    private static final int HINTS_FOLLOWED_AT_ONCE = 2;

    private final Inquiry.Context context;
    private final Scheduler scheduler;
    private final RouteTable table = new RouteTable();
    private final RouteFinder finder;
    private final Set<Group> groups = new LinkedHashSet<>();
    private final Set<Group> inDoubt = new LinkedHashSet<>();

    /** New calls join the pause of a node that failed, so that it gets one retry per router, not one per call. */
    private final Map<@Nullable String, Group> resting = new HashMap<>();

    Dispatcher(Transport transport, Scheduler scheduler, RouterOptions options, Nodes nodes) {
        this.context = new Inquiry.Context(
                transport, scheduler, options, nodes, new Patience(scheduler, options.doubtAfter()), this::doubts);
        this.scheduler = scheduler;
        this.finder = new RouteFinder(context, table, this);
    }

    Inquiry.Context context() {
        return context;
    }

    void dispatch(List<Pending> calls) {
        var ordered = new ArrayList<>(calls);
        ordered.sort(Comparator.comparingLong(pending -> pending.order));
        Map<String, List<Pending>> byOwner = new LinkedHashMap<>();
        for (Pending pending : ordered) {
            if (pending.result.isDone()) {
                continue;
            }
            String owner = table.ownerOf(pending.position);
            if (owner == null || resting.containsKey(owner)) {
                resting.computeIfAbsent(owner, none -> doubt(open(null))).add(pending);
            } else {
                byOwner.computeIfAbsent(owner, any -> new ArrayList<>()).add(pending);
            }
        }
        byOwner.forEach((owner, owned) -> Requests.divide(owned).forEach(request -> send(owner, request)));
        finder.look();
    }

    private void send(String address, List<Pending> members) {
        Group group = open(address);
        List<Call<?>> calls = new ArrayList<>(members.size());
        for (Pending pending : members) {
            group.add(pending);
            calls.add(pending.call);
        }
        var request = Requests.send(context.transport(), address, calls);
        long sentNanos = scheduler.nanoTime();
        group.request = request;
        group.timer = scheduler.schedule(context.patience().doubtAfter(), () -> unanswered(group, address));
        request.whenCompleteAsync(
                (replies, thrown) -> {
                    if (!groups.contains(group)) {
                        return;
                    }
                    TidewaterException fault = Requests.faultOf(address, calls.size(), replies, thrown);
                    if (fault == null) {
                        context.patience().answered(sentNanos, calls.get(0));
                        answered(group, address, members, replies);
                    } else {
                        failed(group, address, fault);
                    }
                },
                scheduler);
    }

    /** The owner may be slow or frozen, and only the other nodes can tell. The request stays open meanwhile. */
    private void unanswered(Group group, String address) {
        long waitMillis = 0;
        int timeouts = 0;
        for (Pending pending : group.calls) {
            waitMillis = Math.max(waitMillis, Requests.waitMillis(pending.call));
            timeouts = Math.max(timeouts, pending.timeouts);
        }
        // The limit grows, so that a large request on a slow link gets through in the end, and a slow node is not sent
        // everything twice.
        Duration usual = context.options().requestTimeout();
        Duration limit = Collections.max(List.of(
                usual.multipliedBy(1L << Math.min(timeouts, 3)),
                context.patience().stretch(usual)));
        group.timer = scheduler.schedule(limit.plusMillis(waitMillis), () -> {
            group.calls.forEach(pending -> pending.timeouts++);
            failed(group, address, new TidewaterException(ErrorCode.UNAVAILABLE, address + " did not answer"));
        });
        doubt(group);
        finder.look();
    }

    private void failed(Group group, String address, TidewaterException fault) {
        List<Pending> calls = close(group);
        if (!fault.code().retryable()) {
            calls.forEach(pending -> pending.result.completeExceptionally(fault));
            return;
        }
        if (!resting.containsKey(address)) {
            int failures = context.nodes().failed(address, fault);
            resting.put(address, doubt(pause(address, Backoff.RETRY.after(failures, scheduler.random()))));
        }
        dispatch(calls);
        calls.forEach(pending -> report(pending, fault));
    }

    private void answered(Group group, String address, List<Pending> members, List<Reply> replies) {
        context.nodes().answered(address);
        Map<Pending, Reply> answers = new LinkedHashMap<>();
        Map<Pending, Reply.Failure> refusals = new LinkedHashMap<>();
        for (int i = 0; i < members.size(); i++) {
            Pending pending = members.get(i);
            if (group.calls.contains(pending)) {
                Reply reply = Requests.checked(pending.call, replies.get(i));
                if (reply instanceof Reply.Failure failure && failure.code().retryable()) {
                    refusals.put(pending, failure);
                } else {
                    answers.put(pending, reply);
                }
            }
        }
        close(group);
        if (!refusals.isEmpty()) {
            retry(address, refusals);
        }
        answers.forEach((pending, reply) -> {
            if (reply instanceof Reply.Failure failure) {
                pending.result.completeExceptionally(failure.toException());
            } else {
                pending.result.complete(reply);
            }
        });
    }

    /** Calls that were refused together pause together, so that they come back as one request and in order. */
    private void retry(String address, Map<Pending, Reply.Failure> refusals) {
        boolean learned = false;
        for (Reply.Failure refusal : refusals.values()) {
            learned |= refusal.route() != null && table.learn(refusal.route());
        }
        List<Pending> now = learned ? takeMisplaced() : new ArrayList<>();
        List<Pending> later = new ArrayList<>();
        int attempts = 0;
        long askedMillis = 0;
        boolean ownerUnknown = false;
        for (var entry : refusals.entrySet()) {
            Pending pending = entry.getKey();
            Reply.Failure refusal = entry.getValue();
            boolean moved = !address.equals(table.ownerOf(pending.position));
            if (++pending.refusals <= HINTS_FOLLOWED_AT_ONCE && moved) {
                now.add(pending);
                continue;
            }
            later.add(pending);
            attempts = Math.max(attempts, moved ? pending.refusals - HINTS_FOLLOWED_AT_ONCE : pending.refusals);
            askedMillis = Math.max(askedMillis, Objects.requireNonNullElse(refusal.retryAfterMillis(), 0L));
            ownerUnknown |= refusal.code().remedy() == ErrorCode.Remedy.FIND_OWNER;
        }
        if (!later.isEmpty()) {
            Duration own = Backoff.RETRY.after(attempts, scheduler.random());
            Duration asked = Backoff.jittered(askedMillis, scheduler.random());
            Group paused = pause(address, own.compareTo(asked) > 0 ? own : asked);
            later.forEach(paused::add);
            if (ownerUnknown) {
                doubt(paused);
            }
        }
        dispatch(now);
        refusals.forEach((pending, refusal) -> report(pending, refusal.toException()));
    }

    /** In a turn of its own, so that a listener that throws cannot strand a call. */
    private void report(Pending pending, TidewaterException cause) {
        scheduler.execute(() -> pending.onRetry.accept(cause));
    }

    @Override
    public void routesChanged() {
        dispatch(takeMisplaced());
    }

    /** Takes every call out of its group whose shard now has an owner other than the one it waits for. */
    private List<Pending> takeMisplaced() {
        List<Pending> misplaced = new ArrayList<>();
        for (Group group : groups) {
            for (Pending pending : group.calls) {
                if (!Objects.equals(group.address, table.ownerOf(pending.position))) {
                    misplaced.add(pending);
                    if (group.address != null) {
                        report(pending, new TidewaterException(ErrorCode.MOVED, "the shard has left " + group.address));
                    }
                }
            }
        }
        misplaced.forEach(this::withdraw);
        return misplaced;
    }

    /** Takes a call out of its group. A request that nobody waits for any more is aborted. */
    void withdraw(Pending pending) {
        Group group = pending.group;
        if (group != null) {
            pending.group = null;
            group.calls.remove(pending);
            if (group.calls.isEmpty()) {
                close(group);
            }
        }
    }

    @Override
    public void routesRefused(TidewaterException refusal) {
        Group unrouted = resting.get(null);
        if (unrouted != null) {
            close(unrouted).forEach(pending -> pending.result.completeExceptionally(refusal));
        }
    }

    void failAll(TidewaterException cause) {
        finder.stop();
        for (Group group : List.copyOf(groups)) {
            close(group).forEach(pending -> pending.result.completeExceptionally(cause));
        }
    }

    @Override
    public boolean inDoubt() {
        return !inDoubt.isEmpty();
    }

    @Override
    public boolean overdue() {
        return inDoubt.stream()
                .flatMap(group -> group.calls.stream())
                .anyMatch(pending -> Requests.waitMillis(pending.call) == 0);
    }

    private boolean doubts(String address) {
        return inDoubt.stream().anyMatch(group -> address.equals(group.address));
    }

    private Group open(@Nullable String address) {
        var group = new Group(address);
        groups.add(group);
        return group;
    }

    private Group doubt(Group group) {
        inDoubt.add(group);
        return group;
    }

    private Group pause(String address, Duration delay) {
        Group group = open(address);
        group.timer = scheduler.schedule(delay, () -> dispatch(close(group)));
        return group;
    }

    private List<Pending> close(Group group) {
        groups.remove(group);
        inDoubt.remove(group);
        resting.remove(group.address, group);
        return group.disband();
    }
}
