package io.tidewater.client.checkpoint;

import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;

/** Hears how a checkpoint is going. It is called on the client's thread, and must not block. */
public interface CheckpointListener {
    /** Wants no news, which lets a checkpoint wait in longer polls. */
    CheckpointListener NONE = new CheckpointListener() {};

    /** Every tablet is sealed. A saved ticket can be finished by any process. */
    default void sealed(Ticket ticket) {}

    /** About once a second for each tablet that is not done: queued with its place, running, or failing with a cause. */
    default void progressed(TableName table, int tablet, Reply.Progress progress) {}

    /** A step is being sent again. The cause's code is {@code moved} when the tablet has changed owner. */
    default void retrying(TableName table, int tablet, TidewaterException cause) {}
}
