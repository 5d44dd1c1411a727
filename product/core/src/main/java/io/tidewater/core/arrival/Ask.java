package io.tidewater.core.arrival;

import io.tidewater.api.wire.Call;
import io.tidewater.core.runtime.Sender;
import java.util.concurrent.CompletableFuture;

/**
 * A wish to send an append, whose rows are still with the client. Any answer but a failure grants it.
 *
 * @param stream the append without its batch
 * @param over completes on the loop once the append has come, or never will
 */
public record Ask(Call.Append stream, int bytes, Sender sender, CompletableFuture<?> over) implements Arrival {
    @Override
    public long position() {
        return stream.position();
    }
}
