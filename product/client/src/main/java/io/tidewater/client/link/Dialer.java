package io.tidewater.client.link;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import java.time.Duration;

/** Opens connections: real sockets, or the simulator's. */
public interface Dialer {
    /** How long a connection that was accepted may wait for its first frame. A new one would only queue again. */
    Duration LONGEST_QUEUE = Duration.ofSeconds(20);

    /** Nothing is written to the pipe before its first frame has come. It can be closed at any time. */
    Pipe dial(String address, Receiver receiver);

    /** Is called on the dialling thread, and never from within {@link #dial}. */
    interface Receiver {
        /** The other machine has accepted the connection, so a wait for its first frame is a wait in its queue. */
        default void accepted() {}

        /** Bytes have come, whether or not they end a frame. */
        void heard();

        void receive(Frame frame);

        void closed(TidewaterException why);
    }
}
