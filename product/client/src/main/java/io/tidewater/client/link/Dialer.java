package io.tidewater.client.link;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.Pipe;

/** Opens connections: real sockets, or the simulator's. */
public interface Dialer {
    /** Nothing is written to the pipe before its first frame has come. It can be closed at any time. */
    Pipe dial(String address, Receiver receiver);

    /** Is called on the dialling thread, and never from within {@link #dial}. */
    interface Receiver {
        /** Bytes have come, whether or not they end a frame. */
        void heard();

        void receive(Frame frame);

        void closed(TidewaterException why);
    }
}
