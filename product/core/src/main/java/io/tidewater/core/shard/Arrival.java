package io.tidewater.core.shard;

/** What is on its way to the shard that holds a position of the hash space. */
public sealed interface Arrival permits Delivery, Request {
    long position();

    Sender sender();
}
