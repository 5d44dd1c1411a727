package io.tidewater.protocol.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries calls to one node, once, without retries. Thread-safe. */
public interface Transport {
    /**
     * The future gives one reply for each call, or fails with a {@link TidewaterException}, on any thread. Cancelling it
     * abandons the calls. A router sends each call alone, so that none waits for another.
     */
    CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls);

    /** Tells the watcher, on any one thread, what comes unasked. A transport without connections has nothing to tell. */
    default void watch(Watcher watcher) {}

    /** Replaces a client's way of telling its cluster's nodes from others. To be called before the first call. */
    default void admitBy(Admission admission) {}

    /** Stands for an address wherever one is taken, and has a connection of its own. The first name is the address. */
    static String nameOf(String address, int number) {
        return number == 1 ? address : address + "#" + number;
    }

    static String addressOf(String name) {
        return name.split("#", -1)[0];
    }

    /** The state of the connection to one node. */
    enum Health {
        UP,
        /** It is heard, but is late with a ping, which waits for no shard and no store. */
        SLOW,
        /** It is open, and owes replies, but nothing comes. */
        SILENT,
        /** It has ended. */
        BROKEN,
        /** It could not be opened. */
        UNREACHED
    }

    interface Watcher {
        void changed(String address, Health health);

        /** Some or all of the routes. {@code greeter} is the address dialled, if they are its first words. */
        default void learned(@Nullable String greeter, Reply.Routes routes) {}

        /** A node of another cluster has answered at the address, and is not used. */
        default void metStranger(String address) {}
    }

    /** Nothing listens at the address, which tells a dead process from a slow one. */
    final class ConnectionRefused extends TidewaterException {
        private static final long serialVersionUID = 1;

        public ConnectionRefused(String address) {
            super(ErrorCode.UNAVAILABLE, "nothing is listening at " + address);
        }
    }
}
