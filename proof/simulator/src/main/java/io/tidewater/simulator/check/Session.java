package io.tidewater.simulator.check;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.shard.state.WriterTokens;
import org.jspecify.annotations.Nullable;

/** One writer's use of a stream or a transaction, under one token. */
public final class Session {
    final TableName table;
    final String tableId;
    final long began;
    final StreamState opened;
    final boolean transaction;
    final int tablet;

    @Nullable
    Batch last;

    Session(TableDefinition table, long began, StreamState opened) {
        this(table, began, opened, false);
    }

    static Session ofTransaction(TableDefinition table, long began, String name) {
        return new Session(table, began, new StreamState(name, 0, 0, null, 0), true);
    }

    private Session(TableDefinition table, long began, StreamState opened, boolean transaction) {
        this.transaction = transaction;
        this.tablet = transaction ? 0 : HashSpace.tabletOf(opened.name(), table.tablets());
        this.table = table.name();
        this.tableId = table.id();
        this.began = began;
        this.opened = opened;
    }

    boolean precedes(Session other) {
        return !transaction
                && opened.name().equals(other.opened.name())
                && WriterTokens.counterIn(opened.token()) < WriterTokens.counterIn(other.opened.token());
    }

    @Override
    public String toString() {
        if (transaction) {
            return "transaction " + opened.name() + " of " + table + " from step " + began;
        }
        return "stream " + opened.name() + " under token " + opened.token() + " in table " + tableId;
    }
}
