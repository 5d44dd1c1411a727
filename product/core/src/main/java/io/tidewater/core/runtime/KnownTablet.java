package io.tidewater.core.runtime;

import io.tidewater.api.schema.Schema;
import io.tidewater.core.format.record.TabletRef;
import java.util.List;

/** What any thread may know of a tablet that this node serves. */
public interface KnownTablet {
    TabletRef ref();

    /** The table's first schemas, usually all. Empty for good once the tablet is dropped or its shard has left. */
    List<Schema> schemas();
}
