package io.tidewater.client.link;

import io.tidewater.api.time.Scheduler;
import io.tidewater.protocol.frame.Pipe;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the frames that were written to one connection leave. Those of one turn of the loop always leave together. A relay also
 * holds streams' batches while they would only wait at their owner. In a large cluster each of its connections gets two or three a
 * turn, and a write costs both ends more than those batches do. On the loop.
 */
final class Flushes {
    /** So many fill a message, beside which a write costs little. */
    private static final int MOST_HELD_BYTES = 32 << 10;

    private final Scheduler loop;
    private final Pipe pipe;
    private Scheduler.@Nullable Timer hold;
    private int heldBytes;
    private boolean due;

    Flushes(Scheduler loop, Pipe pipe) {
        this.loop = loop;
        this.pipe = pipe;
    }

    /** All that has been written leaves at the end of this turn. */
    void soon() {
        if (!due) {
            due = true;
            loop.execute(this::flush);
        }
    }

    /** These bytes may wait so long. Any that are held already keep their time. */
    void within(Duration patience, int bytes) {
        heldBytes += bytes;
        if (patience.isZero() || heldBytes >= MOST_HELD_BYTES) {
            soon();
        } else if (hold == null && !due) {
            hold = loop.schedule(patience, this::flush);
        }
    }

    private void flush() {
        due = false;
        heldBytes = 0;
        if (hold != null) {
            hold.cancel();
            hold = null;
        }
        pipe.flush();
    }
}
