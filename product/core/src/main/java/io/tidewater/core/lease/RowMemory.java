package io.tidewater.core.lease;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.TabletRef;
import org.jspecify.annotations.Nullable;

/** A shard's part of the node's room for rows that are not merged yet. */
public interface RowMemory {
    /** Reports the memory of the records that are on their way into the log. */
    void queued(long bytes);

    /** Reports the unmerged rows, and the part of them that is in memory. */
    void stored(long unmergedBytes, long loggedBytes);

    /** Reports the unmerged rows of one of a table's several tablets, since other shards may hold the rest. */
    void storedIn(TabletRef tablet, long unmergedBytes);

    /** Counts rows in or out that are on their way to the log, outside it. It counts after {@link #close} too. */
    void countWaiting(long moreBytes);

    /** Whether rows should be packed now rather than when they are due. */
    boolean isShort();

    /** Why the shard may take no more rows into memory for now, if it may not. */
    @Nullable
    String lackOfMemory();

    /** The most that one tablet may hold in memory for now. */
    long mostLoggedByATablet();

    /** Why a tablet of this table, with so many bytes unmerged, must merge before it takes more, if it must. */
    @Nullable
    String excessBacklog(TableName table, long unmergedBytes, boolean cannotMerge);

    void close();
}
