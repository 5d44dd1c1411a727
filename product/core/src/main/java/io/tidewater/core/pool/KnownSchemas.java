package io.tidewater.core.pool;

import io.tidewater.api.schema.Schema;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.SchemaCache;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The schemas of the tablets that the node serves. A table's schemas never change once it has them, so any copy is true. */
public final class KnownSchemas {
    private final Map<TabletRef, List<Schema>> known = new ConcurrentHashMap<>();

    /** Empty if only the tablet's owner can tell. Thread-safe. */
    public List<Schema> of(TabletRef tablet) {
        return known.getOrDefault(tablet, List.of());
    }

    public SchemaCache lease() {
        return new Lease();
    }

    private final class Lease implements SchemaCache {
        private final Set<TabletRef> own = new HashSet<>();
        private boolean closed;

        @Override
        public void remember(TabletRef tablet, List<Schema> schemas) {
            if (!closed) {
                own.add(tablet);
                known.put(tablet, schemas);
            }
        }

        @Override
        public void forget(TabletRef tablet) {
            if (own.remove(tablet)) {
                known.remove(tablet);
            }
        }

        @Override
        public void close() {
            closed = true;
            own.forEach(known::remove);
            own.clear();
        }
    }
}
