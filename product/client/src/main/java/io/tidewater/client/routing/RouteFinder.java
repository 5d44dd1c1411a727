package io.tidewater.client.routing;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * While any call is in doubt, keeps one long poll open at another node, which answers the moment it knows of a new
 * owner. The poll lists every route that the router has used, so that it seldom needs replacing when the doubt spreads.
 */
final class RouteFinder {
    /** Outlasts a takeover or a burst's queue. */
    private static final long WAIT_MILLIS = 5_000;

    /** Outlasts a takeover. If a call that waits in no queue is still unanswered then, the polled node may be frozen too. */
    private static final Duration SUSPECT_AFTER = Duration.ofMillis(3_500);

    /** A node that may be frozen itself is not waited on for long. */
    private static final long WARY_WAIT_MILLIS = 500;

    /** Two nodes that disagree each answer at once, so polls in quick succession are spaced out. */
    private static final Backoff SPACING = new Backoff(20, 1_000);

    private static final Duration QUICK_SUCCESSION = Duration.ofSeconds(2);
    private static final Duration QUICK_ANSWER = Duration.ofMillis(WARY_WAIT_MILLIS / 2);

    interface Listener {
        boolean inDoubt();

        /** Whether a call is in doubt that is no long poll. */
        boolean overdue();

        void routesChanged();

        void routesRefused(TidewaterException refusal);
    }

    private final Inquiry.Context context;
    private final RouteTable table;
    private final Listener listener;
    private @Nullable Inquiry poll;
    private Scheduler.@Nullable Timer suspicion;
    private boolean pollIsWary;
    private boolean pausing;
    private int listedWidth;
    private int quickPolls;
    private int fruitlessPolls;
    private long lastStartNanos;

    RouteFinder(Inquiry.Context context, RouteTable table, Listener listener) {
        this.context = context;
        this.table = table;
        this.listener = listener;
    }

    /** Makes sure that a poll is open, for every route in doubt, and not at a node that has come into doubt itself. */
    void look() {
        if (poll != null && poll.address() != null && listedWidth != table.timesWidened() && listener.inDoubt()) {
            stop();
        }
        if (poll != null) {
            String asked = poll.address();
            if (asked != null && !pollIsWary && context.doubted().test(asked)) {
                poll.askNext();
            }
        } else if (!pausing && listener.inDoubt()) {
            start();
        }
    }

    void stop() {
        cancelSuspicion();
        Inquiry stopped = poll;
        poll = null;
        if (stopped != null) {
            stopped.result.cancel(false);
        }
    }

    private void start() {
        long now = context.scheduler().nanoTime();
        if (now - lastStartNanos > QUICK_SUCCESSION.toNanos()) {
            quickPolls = 0;
        }
        lastStartNanos = now;
        var started = new Inquiry(context, this::callFor);
        poll = started;
        started.result.whenComplete((reply, thrown) -> {
            if (started.equals(poll)) {
                finished(reply, thrown);
            }
        });
        started.askNext();
    }

    private Call<?> callFor(String address) {
        // A poll outlives its doubt, to serve the next one, but it is not carried on to further nodes.
        if (!listener.inDoubt()) {
            context.scheduler().execute(this::stopUnlessInDoubt);
        }
        List<Route> known = table.used();
        listedWidth = table.timesWidened();
        pollIsWary = context.doubted().test(address) || context.nodes().shaky(address);
        cancelSuspicion();
        suspicion = pollIsWary
                ? null
                : context.scheduler().schedule(context.patience().stretch(SUSPECT_AFTER), () -> suspect(address));
        long wait = pollIsWary ? waryWaitMillis() : WAIT_MILLIS;
        return new Call.GetRoutes(known, known.isEmpty() ? 0 : wait);
    }

    /** A node that answered and knew of no change is slow rather than frozen, and more polls would only slow it further. */
    private long waryWaitMillis() {
        Duration usual = Duration.ofMillis(WARY_WAIT_MILLIS << Math.min(fruitlessPolls, 4));
        return Math.min(WAIT_MILLIS, context.patience().stretch(usual).toMillis());
    }

    private void suspect(String address) {
        if (poll != null && address.equals(poll.address()) && listener.overdue()) {
            context.nodes().failed(address, new TidewaterException(ErrorCode.UNAVAILABLE, address + " did not answer"));
            poll.askNext();
        }
    }

    private void cancelSuspicion() {
        if (suspicion != null) {
            suspicion.cancel();
        }
    }

    private void stopUnlessInDoubt() {
        if (!listener.inDoubt()) {
            stop();
        }
    }

    private void finished(Reply reply, @Nullable Throwable thrown) {
        cancelSuspicion();
        poll = null;
        pausing = true;
        Scheduler scheduler = context.scheduler();
        quickPolls = scheduler.nanoTime() - lastStartNanos < QUICK_ANSWER.toNanos() ? quickPolls + 1 : 0;
        Duration pause = quickPolls < 2 ? Duration.ZERO : SPACING.after(quickPolls - 1, scheduler.random());
        scheduler.schedule(pause, () -> {
            pausing = false;
            look();
        });
        if (thrown != null) {
            listener.routesRefused(TidewaterException.from(thrown));
            return;
        }
        var routes = (Reply.Routes) reply;
        context.nodes().learn(routes.nodes());
        boolean changed = table.learnAll(routes.routes());
        fruitlessPolls = !changed && listener.inDoubt() ? fruitlessPolls + 1 : 0;
        if (changed) {
            listener.routesChanged();
        }
    }
}
