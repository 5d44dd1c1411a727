package io.tidewater.core.pool;

import io.tidewater.api.schema.Schema;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.SchemaCache;
import io.tidewater.core.runtime.KnownTablet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The schemas of the tablets that the node serves. A table's schemas never change once it has them, so any copy is true. */
public final class KnownSchemas {
    private final Map<TabletRef, Entry> known = new ConcurrentHashMap<>();

    private static final class Entry implements KnownTablet {
        final TabletRef ref;
        volatile List<Schema> schemas = List.of();

        // Confined to the loop.
        @Nullable
        Lease lease;

        @Nullable
        Object state;

        Entry(TabletRef ref) {
            this.ref = ref;
        }

        @Override
        public TabletRef ref() {
            return ref;
        }

        @Override
        public List<Schema> schemas() {
            return schemas;
        }
    }

    /** Nothing if only the tablet's owner can tell. Thread-safe. */
    public @Nullable KnownTablet find(TabletRef tablet) {
        return known.get(tablet);
    }

    public SchemaCache lease() {
        return new Lease();
    }

    private final class Lease implements SchemaCache {
        private final Map<TabletRef, Entry> own = new HashMap<>();
        private boolean closed;

        @Override
        public void remember(TabletRef tablet, List<Schema> schemas, Object state) {
            if (!closed) {
                Entry entry = own.computeIfAbsent(tablet, Entry::new);
                entry.lease = this;
                entry.state = state;
                entry.schemas = schemas;
                known.put(tablet, entry);
            }
        }

        @Override
        public @Nullable Object stateOf(KnownTablet tablet) {
            return tablet instanceof Entry entry && equals(entry.lease) ? entry.state : null;
        }

        @Override
        public void forget(TabletRef tablet) {
            Entry entry = own.remove(tablet);
            if (entry != null) {
                withdraw(entry);
            }
        }

        @Override
        public void close() {
            closed = true;
            own.values().forEach(this::withdraw);
            own.clear();
        }

        /** A connection may keep the entry for long, and must not keep a departed shard's rows in memory with it. */
        private void withdraw(Entry entry) {
            known.remove(entry.ref, entry);
            entry.schemas = List.of();
            entry.lease = null;
            entry.state = null;
        }
    }
}
