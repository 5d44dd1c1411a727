package io.tidewater.core.shard.definition;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;

/** Decides whether a table may be created with a primary key. Every way of creating a table comes through here. */
public final class KeyedTables {

    private static final int LEVEL = 5;

    private KeyedTables() {}

    /** The table, which has only its first schema, with this key. */
    public static TableDefinition withKey(TableDefinition table, PrimaryKey.ByName key, int level) {
        if (level < LEVEL) {
            throw refusal("a primary key needs level 5, which the cluster reaches once every node runs release 0.5");
        }
        if (table.tablets() != 1) {
            throw refusal(
                    "a table with a key has one tablet, whose log puts its rows in order, and not " + table.tablets());
        }
        return table.keyedBy(key);
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
