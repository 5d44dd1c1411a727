package io.tidewater.core.lease;

import io.tidewater.api.schema.Schema;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.runtime.KnownTablet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a shard leaves its tablets' schemas, so that the node can check appends before they reach the loop. */
public interface SchemaCache {
    /** {@code state} is the shard's own object for the tablet, which the node only keeps and hands back. */
    void remember(TabletRef tablet, List<Schema> schemas, Object state);

    /** What was remembered for the tablet, unless that was through another lease or has been forgotten. */
    @Nullable
    Object stateOf(KnownTablet tablet);

    void forget(TabletRef tablet);

    void close();
}
