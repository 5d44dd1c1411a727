package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the rows that delete keys. */
public final class Markers {
    private Markers() {}

    /**
     * A marker for each of the keys, made as it is read. It fails as {@link ErrorCode#BAD_REQUEST} for a table that deletes no keys,
     * which would store them as rows.
     */
    public static Iterable<Map<String, ?>> of(TableDefinition table, Iterable<? extends Map<String, ?>> keys) {
        PrimaryKey key = table.primaryKey();
        if (key == null || key.keepFirst()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    table.name() + (key == null ? " has no primary key" : " keeps each key's first row")
                            + ", so a writer cannot delete keys. Delete its rows by a filter");
        }
        return () -> new Iterator<>() {
            private final Iterator<? extends Map<String, ?>> rest = keys.iterator();

            @Override
            public boolean hasNext() {
                return rest.hasNext();
            }

            @Override
            public Map<String, ?> next() {
                var marker = new LinkedHashMap<String, @Nullable Object>(rest.next());
                marker.put(PrimaryKey.DELETE_COLUMN, true);
                return marker;
            }
        };
    }
}
