package io.tidewater.protocol.frame;

/** One end of a connection, on that end's thread. Frames arrive in order or the connection ends. */
public interface Pipe {
    /**
     * Queues the frame until the next {@link #flush}.
     *
     * @throws io.tidewater.api.error.TidewaterException if it cannot be encoded, and then nothing is queued
     */
    void write(Frame frame);

    void flush();

    void close();
}
