package io.tidewater.simulator.check;

import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import org.jspecify.annotations.Nullable;

/** One writer's use of a stream, under one token. */
public final class Session {
    final String table;
    final String tableId;
    final StreamState opened;

    @Nullable
    Batch last;

    Session(TableDefinition table, StreamState opened) {
        this.table = table.name().toString();
        this.tableId = table.id();
        this.opened = opened;
    }

    boolean precedes(Session other) {
        return opened.name().equals(other.opened.name()) && opened.token() < other.opened.token();
    }

    @Override
    public String toString() {
        return "stream " + opened.name() + " under token " + opened.token() + " in table " + tableId;
    }
}
