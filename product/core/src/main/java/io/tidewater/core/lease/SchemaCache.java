package io.tidewater.core.lease;

import io.tidewater.api.schema.Schema;
import io.tidewater.core.format.record.TabletRef;
import java.util.List;

/** Where a shard leaves its tablets' schemas, so that the node can check appends before they reach the loop. */
public interface SchemaCache {
    void remember(TabletRef tablet, List<Schema> schemas);

    void forget(TabletRef tablet);

    void close();
}
