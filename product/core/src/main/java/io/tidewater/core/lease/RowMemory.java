package io.tidewater.core.lease;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.TabletRef;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A shard's part of the node's room for rows that are not merged yet. */
public interface RowMemory {
    /** Whose rows take room: those that one token sends to one table. {@code bearer} is null in a cluster without tokens. */
    record Writer(TableName table, @Nullable String bearer) {
        // A busy node compares one for each append, and the generated methods are slow until the JVM has fully compiled
        // them.
        @Override
        public boolean equals(@Nullable Object object) {
            return object instanceof Writer other
                    && table.name().equals(other.table.name())
                    && table.namespace().equals(other.table.namespace())
                    && Objects.equals(bearer, other.bearer);
        }

        @Override
        public int hashCode() {
            return 31 * (31 * table.namespace().hashCode() + table.name().hashCode()) + Objects.hashCode(bearer);
        }
    }

    /** One token's appends to one tablet that wait for room. */
    interface Line {
        Writer writer();

        /** Lets some in if there is room for them, and returns whether it did. */
        boolean takeTurn();

        boolean isEmpty();

        long waitingBytes();
    }

    /** Reports the bucket that the shard's log and packs go to now. */
    void liesIn(int bucket);

    /** Where to count rows that go straight to files in this bucket, and so stay for as long as that is down. */
    RowMemory boundFor(int bucket);

    /** Reports the memory of the records that are on their way into the log. */
    void queued(long bytes);

    /** Reports the unmerged rows, and the part of them that is in memory. */
    void stored(long unmergedBytes, long loggedBytes);

    /** Reports the unmerged rows of one of a table's several tablets, since other shards may hold the rest. */
    void storedIn(TabletRef tablet, long unmergedBytes);

    /** Counts rows in or out that are on their way to the log, outside it. It counts after {@link #close} too. */
    void countWaiting(long moreBytes);

    /** The same for rows that have credit, and have yet to reach the node. */
    void countPromised(long moreBytes);

    /** Whether rows should be packed now rather than when they are due. */
    boolean isShort();

    /**
     * Whether this shard should pack early, so that the node does not become short. Only the shard with the most rows does. That
     * spreads the shards' rounds evenly over time, whereas a shortage makes them all pack at once.
     */
    boolean isNextToPack();

    /** Whether the node is behind with its calls, and has room to leave rows unpacked meanwhile. */
    boolean shouldPutOffPacking();

    /** Whether even tables that write little will soon have to wait. */
    boolean isNearlyFull();

    /** Why the shard may take no more rows into memory for now, if it may not. */
    @Nullable
    String lackOfMemory();

    /** The most that one tablet may be promised, and the most that it may hold while memory is short. */
    long mostForATablet();

    /** Whether some memory is free, but only for writers that have lately had less than this one. */
    boolean isKeptForOthers(Writer writer, long waitingBytes);

    /** Counts an append against its writer's share. */
    void letIn(Writer writer, int rowBytes);

    /** Gives the line turns, among those of all shards, until it is empty. */
    void await(Line line);

    /** Why a tablet of this table, with so many bytes unmerged, must merge before it takes more, if it must. */
    @Nullable
    String excessBacklog(TableName table, long unmergedBytes, boolean cannotMerge);

    void close();
}
