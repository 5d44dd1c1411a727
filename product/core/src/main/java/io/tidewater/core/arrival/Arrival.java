package io.tidewater.core.arrival;

import io.tidewater.core.runtime.Sender;

/** What is on its way to the shard that holds a position of the hash space. */
public sealed interface Arrival permits Ask, Delivery, Request {
    long position();

    Sender sender();
}
