package io.tidewater.core.lease;

/** A shard's part of the node's room for tables, schemas, streams and tombstones, which no flow of rows ever frees. */
public interface StateMemory {
    void holds(long bytes);

    /** How large one tablet's streams, or one table's schemas, may grow for now. {@link Long#MAX_VALUE} is no limit. */
    long quotaBytes();

    void close();
}
