package io.tidewater.client.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries calls to one node, once, without retries. Thread-safe. */
public interface Transport {
    /**
     * Sends the calls in one request, for the node to answer itself. The future gives one reply for each call, or fails
     * with a {@link TidewaterException}, on any thread. It may never complete if the node is frozen or cut off: the
     * caller keeps the time, and cancels the future to abandon the request.
     */
    CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls);

    /** Nothing listens at the address, which tells a dead process from a slow one. */
    final class ConnectionRefused extends TidewaterException {
        private static final long serialVersionUID = 1;

        public ConnectionRefused(String address) {
            super(ErrorCode.UNAVAILABLE, "nothing is listening at " + address);
        }
    }
}
