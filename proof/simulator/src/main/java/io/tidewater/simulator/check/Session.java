package io.tidewater.simulator.check;

import io.tidewater.api.table.StreamState;
import io.tidewater.core.shard.state.WriterTokens;
import org.jspecify.annotations.Nullable;

/** One writer's use of a stream, under one token. */
public final class Session {
    final String tableId;
    final StreamState opened;

    @Nullable
    Batch last;

    Session(String tableId, StreamState opened) {
        this.tableId = tableId;
        this.opened = opened;
    }

    boolean precedes(Session other) {
        return opened.name().equals(other.opened.name())
                && WriterTokens.counterIn(opened.token()) < WriterTokens.counterIn(other.opened.token());
    }

    @Override
    public String toString() {
        return "stream " + opened.name() + " under token " + opened.token() + " in table " + tableId;
    }
}
