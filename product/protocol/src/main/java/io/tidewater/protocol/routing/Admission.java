package io.tidewater.protocol.routing;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.frame.Frame;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Decides whether the process that has answered at an address is one of the cluster's nodes. An address proves nothing. */
public interface Admission {
    /**
     * Is called for each new connection, on the transport's thread. The connection carries no call, and its routes are not
     * believed, until the future succeeds. If that fails, so does the connection.
     *
     * @param ask puts a question to that very process meanwhile, from any thread
     */
    CompletableFuture<Void> admit(String address, Frame.Hello hello, Function<Call<?>, CompletableFuture<Reply>> ask);

    /** A node that was admitted has told its routes. */
    default void learned(Reply.Routes routes) {}
}
