package io.tidewater.core.node;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.arrival.Arrival;
import io.tidewater.core.arrival.Ask;
import io.tidewater.core.arrival.Delivery;
import io.tidewater.core.arrival.Request;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.runtime.Sender;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes each routed call to its shard, holds it while the shard changes hands, or says where it is. Runs on the loop. */
final class ShardRouter {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRouter.class);

    /** Calls wait this many failure timeouts for a shard that is changing hands before they are told to come back. */
    private static final int HOLD_TIMEOUTS = 3;

    private final String address;
    private final Scheduler loop;
    private final Timing timing;
    private final ShardMap map;
    private final Claims claims;
    private final Function<ShardId, Route> routes;
    private final Map<ShardId, List<Arrival>> held = new HashMap<>();

    ShardRouter(
            String address,
            Scheduler loop,
            Timing timing,
            ShardMap map,
            Claims claims,
            Function<ShardId, Route> routes) {
        this.address = address;
        this.loop = loop;
        this.timing = timing;
        this.map = map;
        this.claims = claims;
        this.routes = routes;
    }

    void accept(Arrival arrival) {
        if (arrival.sender().hasLeft()) {
            return;
        }
        ShardId id = map.shardAt(arrival.position());
        switch (claims.stateOf(id)) {
            case null -> sendBack(arrival);
            case Claims.Serving(Shard shard) when shard.isOpen() -> serve(shard, arrival);
            case Claims.Refused(TidewaterException cause)
            when !cause.code().retryable() -> arrival.sender().answer(Reply.Failure.of(cause));
            case Claims.Serving _, Claims.Refused _, Claims.Taking _, Claims.Leaving _ -> hold(id, arrival);
        }
    }

    /** Looks again at the calls that wait for a shard whose state has changed. */
    void release(ShardId id) {
        takeHeld(id).forEach(this::accept);
    }

    private void serve(Shard shard, Arrival arrival) {
        // By the time of the reply, the arrival has left the processor's cache.
        Sender sender = arrival.sender();
        var ending = new Completion<Reply>() {
            @Override
            public void succeed(Reply reply) {
                sender.answer(reply);
            }

            @Override
            public void fail(Throwable why) {
                ShardRouter.this.fail(arrival, why);
            }
        };
        try {
            switch (arrival) {
                case Delivery append -> shard.append(append, ending);
                case Ask ask -> ending.follow(shard.credit(ask));
                case Request request -> ending.follow(shard.serve(request));
            }
        } catch (RuntimeException | Error e) {
            // As in any later stage of the call, it fails alone and does not stop the loop.
            fail(arrival, e);
        }
    }

    private void fail(Arrival arrival, Throwable why) {
        ErrorCode code = TidewaterException.from(why).code();
        if (code == ErrorCode.MOVED) {
            loop.execute(() -> cutShort(arrival));
        } else if (!arrival.sender().hasLeft()) {
            if (code == ErrorCode.INTERNAL) {
                Call<?> call = switch (arrival) {
                    case Ask ask -> ask.stream();
                    case Delivery append -> append.call();
                    case Request request -> request.call();
                };
                LOG.error("a {} call failed", call.getClass().getSimpleName(), why);
            }
            arrival.sender().answer(Reply.Failure.of(why));
        }
    }

    /**
     * A call that the log's end cut short starts again, unless it is an append. That may be stored, and if a second copy
     * were refused, its sender would conclude that it is not.
     */
    private void cutShort(Arrival arrival) {
        if (arrival instanceof Delivery) {
            sendBack(arrival);
        } else {
            accept(arrival);
        }
    }

    private void sendBack(Arrival arrival) {
        ShardId shard = map.shardAt(arrival.position());
        Route route = routes.apply(shard);
        boolean elsewhere = route.address() != null && !address.equals(route.address());
        arrival.sender()
                .answer(new Reply.Failure(
                        ErrorCode.MOVED,
                        "shard " + shard + (elsewhere ? " is at " + route.address() : " has no owner yet"),
                        elsewhere ? 0 : timing.tick().toMillis(),
                        elsewhere ? route : null));
    }

    private void hold(ShardId id, Arrival arrival) {
        if (!held.containsKey(id)) {
            loop.schedule(timing.failureTimeout().multipliedBy(HOLD_TIMEOUTS), () -> giveUp(id));
        }
        held.computeIfAbsent(id, _ -> new ArrayList<>()).add(arrival);
    }

    private void giveUp(ShardId id) {
        String why = claims.stateOf(id) instanceof Claims.Refused refused
                ? ": " + refused.cause().getMessage()
                : "";
        var replaying = Reply.Failure.of(ErrorCode.REPLAYING, "shard " + id + " is changing owner" + why);
        takeHeld(id).forEach(late -> late.sender().answer(replaying));
    }

    private List<Arrival> takeHeld(ShardId id) {
        return Objects.requireNonNullElse(held.remove(id), List.of());
    }
}
