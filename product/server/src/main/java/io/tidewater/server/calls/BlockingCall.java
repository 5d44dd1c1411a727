package io.tidewater.server.calls;

import io.tidewater.api.time.Futures;
import io.tidewater.server.access.Grant;
import io.tidewater.server.http.Requester;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A call whose work mostly waits, and so gets a virtual thread. Cancelling its reply ends the wait. */
final class BlockingCall implements Requester {
    private final Grant grant;
    private final CompletableFuture<?> reply;
    private volatile CompletableFuture<?> awaited = Futures.done();

    private BlockingCall(Grant grant, CompletableFuture<?> reply) {
        this.grant = grant;
        this.reply = reply;
    }

    static <R> CompletableFuture<R> run(Grant grant, Function<Requester, R> work) {
        var reply = new CompletableFuture<R>();
        var call = new BlockingCall(grant, reply);
        reply.whenComplete((_, _) -> call.awaited.cancel(false));
        return reply.completeAsync(() -> work.apply(call), Thread::startVirtualThread);
    }

    @Override
    public Grant grant() {
        return grant;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        awaited = future;
        if (reply.isDone()) {
            future.cancel(false);
        }
        return Futures.await(future);
    }
}
