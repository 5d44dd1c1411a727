package io.tidewater.core.lease;

import io.tidewater.api.wire.Call;
import java.util.concurrent.CompletableFuture;

/** Turns at decoding the batches that take much time or memory. */
public interface DecodeTurns {

    boolean hasRoomFor(Call.Append call);

    /** Whoever is given the turn must end it. */
    CompletableFuture<Void> awaitTurn(Call.Append call);

    /** Ends the turn after the loop's present task, by when its batch is in the log's queue and counts as memory. */
    void endTurnSoon();
}
