package io.tidewater.core.shard.state;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The distinct schemas of a shard's tablets, each held once however many tablets and tables have it. */
final class Schemas {
    private static final int FIELD_BYTES = 80;

    private static final class Shared {
        final Schema schema;
        int users;

        Shared(Schema schema) {
            this.schema = schema;
        }
    }

    private final Map<Schema, Shared> byValue = new HashMap<>();

    /** Spares hashing every field when a snapshot's tablets, which share their schemas already, are restored. */
    private final IdentityHashMap<Schema, Shared> byIdentity = new IdentityHashMap<>();

    private long sizeBytes;

    /** Gives the copy to hold, until it is released. */
    Schema share(Schema schema) {
        Shared shared = find(schema);
        if (shared == null) {
            shared = new Shared(schema);
            byValue.put(schema, shared);
            byIdentity.put(schema, shared);
            sizeBytes += sizeOf(schema.fields());
        }
        shared.users++;
        return shared.schema;
    }

    void release(Schema schema) {
        Shared shared = Objects.requireNonNull(find(schema));
        if (--shared.users == 0) {
            byValue.remove(schema);
            byIdentity.remove(shared.schema);
            sizeBytes -= sizeOf(schema.fields());
        }
    }

    long sizeBytes() {
        return sizeBytes;
    }

    static long sizeOf(List<Field> fields) {
        long size = 0;
        for (Field field : fields) {
            size += FIELD_BYTES + field.name().length() + sizeOf(field.type().children());
        }
        return size;
    }

    private @Nullable Shared find(Schema schema) {
        Shared same = byIdentity.get(schema);
        return same != null ? same : byValue.get(schema);
    }
}
