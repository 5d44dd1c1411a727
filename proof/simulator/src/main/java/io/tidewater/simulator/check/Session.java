package io.tidewater.simulator.check;

import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.shard.state.WriterTokens;
import org.jspecify.annotations.Nullable;

/** One writer's use of a stream, under one token. */
public final class Session {
    final TableName table;
    final String tableId;
    final long began;
    final StreamState opened;

    @Nullable
    Batch last;

    Session(TableDefinition table, long began, StreamState opened) {
        this.table = table.name();
        this.tableId = table.id();
        this.began = began;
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
