package io.tidewater.core.node;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Router;
import io.tidewater.client.routing.RouterOptions;
import io.tidewater.client.routing.SecondCopy;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.Counters;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Takes many jobs' appends to their owners, in one request for each owner. Thread-safe. */
final class Forwarder {
    /** At 30 nodes and 8,000 appends a second, this puts eleven in a request. */
    private static final Duration GATHER = Duration.ofMillis(Long.getLong("tidewater.forwardGather", 40));

    private final Router router;
    private final Counters counters;

    Forwarder(String address, Transport peers, Scheduler loop, Counters counters) {
        this.counters = counters;
        this.router = new Router(
                List.of(address),
                peers,
                loop,
                RouterOptions.defaults().withAppendLinger(GATHER).withoutBundles());
    }

    /**
     * Follows the shard through a change of owner for as long as the sender waits. A full owner's refusal goes back at
     * once, or its rows would fill this node's memory too.
     */
    void forward(Call.Append append, CompletableFuture<Reply> reply) {
        counters.increment(Counters.Count.APPENDS_FORWARDED);
        var retried = new AtomicBoolean();
        CompletableFuture<Reply.Appended> sent = router.call(append, cause -> {
            retried.set(true);
            if (cause.code() == ErrorCode.BUSY) {
                reply.complete(Reply.Failure.of(cause));
            }
        });
        sent.whenComplete((appended, failure) -> reply.complete(
                failure == null
                        ? appended
                        : Reply.Failure.of(retried.get() ? SecondCopy.refusal(append, failure) : failure)));
        reply.whenComplete((_, _) -> sent.cancel(false));
    }
}
