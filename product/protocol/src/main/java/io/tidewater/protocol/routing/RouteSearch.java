package io.tidewater.protocol.routing;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * While calls are stuck, asks one other node after another for the routes. Nodes push a new route the moment they know
 * it, so this mostly makes sure that there is a healthy connection for it to come by.
 */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
final class RouteSearch {
    private static final Backoff SPACING = new Backoff(1_000, 30_000);
    static final Call.GetRoutes ROUTES = new Call.GetRoutes(List.of(), 0);

    private final Dispatcher dispatcher;
    private final Transport transport;
    private final Scheduler scheduler;
    private final Nodes nodes;
    private final Set<String> asked = new HashSet<>();

    /** The questions under way, each of which keeps its connection open. */
    private final List<Future<?>> questions = new ArrayList<>();

    private Scheduler.@Nullable Timer next;
    private @Nullable Future<?> latest;
    private int rounds;
    private int failures;

    RouteSearch(Dispatcher dispatcher, Transport transport, Scheduler scheduler, Nodes nodes) {
        this.dispatcher = dispatcher;
        this.transport = transport;
        this.scheduler = scheduler;
        this.nodes = nodes;
    }

    void start() {
        if (next == null) {
            lookAfter(Duration.ZERO);
        }
    }

    /** Returns whether the search is over. */
    boolean stopUnlessStuck() {
        if (next != null && dispatcher.stuckAt().isEmpty()) {
            stop();
        }
        return next == null;
    }

    void stop() {
        if (next != null) {
            next.cancel();
        }
        questions.forEach(question -> question.cancel(false));
        questions.clear();
        next = null;
        latest = null;
        rounds = 0;
        failures = 0;
        asked.clear();
    }

    private void lookAfter(Duration delay) {
        if (next != null) {
            next.cancel();
        }
        next = scheduler.schedule(delay, this::look);
    }

    private void look() {
        Set<@Nullable String> stuck = dispatcher.stuckAt();
        if (stuck.isEmpty()) {
            stop();
            return;
        }
        Set<String> avoided = new HashSet<>(asked);
        avoided.addAll(nodes.exhausted());
        stuck.stream().filter(Objects::nonNull).forEach(avoided::add);
        String address = nodes.choose(avoided, scheduler.random());
        if (address == null) {
            asked.clear();
            address = Objects.requireNonNull(nodes.choose(Set.of(), scheduler.random()));
        }
        // Thousands of jobs lose a node in one instant, and those that will be told of its standby need not ask.
        if (rounds > 0 || !nodes.isConnected(address)) {
            ask(address);
        }
        // A node that is slow to answer is not given up, but the next is asked beside it.
        lookAfter(SPACING.after(++rounds + 1, scheduler.random()));
    }

    private void ask(String address) {
        asked.add(address);
        dispatcher.contacting(address);
        long sentNanos = scheduler.nanoTime();
        var sent = Replies.ask(transport, address, ROUTES);
        latest = sent;
        questions.add(sent);
        sent.whenCompleteAsync(
                (replies, thrown) -> {
                    questions.remove(sent);
                    Reply reply = thrown == null ? Replies.checked(ROUTES, replies) : Reply.Failure.of(thrown);
                    if (reply instanceof Reply.Routes routes) {
                        dispatcher.answered(address, sentNanos);
                        dispatcher.learned(null, routes);
                        stopUnlessStuck();
                    } else if (sent.equals(latest)) {
                        failed(address, ((Reply.Failure) reply).toException());
                    }
                },
                scheduler);
    }

    private void failed(String address, TidewaterException fault) {
        if (fault.code().retryable()) {
            nodes.failed(address, fault);
            // Every node gets one try before the first pause.
            rounds = 0;
            String other = nodes.choose(asked, scheduler.random());
            boolean untried = other != null
                    && !nodes.isTroubled(other)
                    && !dispatcher.stuckAt().contains(other);
            lookAfter(untried ? Duration.ZERO : Backoff.RETRY.after(++failures, scheduler.random()));
        } else {
            dispatcher.failUnrouted(fault);
        }
    }
}
