package io.tidewater.core.log;

import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.snapshot.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a log's objects add up to. This is all that the log knows of it, so the writer, a replay and a takeover all change
 * it in the same way (rule R1). One thread at a time may use it.
 */
public interface LogState {
    ShardId shard();

    /** The last position applied. */
    long position();

    long epoch();

    /** A wall time no later than the last instant at which this state was known to be the newest. */
    long writtenAtMillis();

    /** The last claim, if the log has one. */
    LogRecord.@Nullable Claim claim();

    /** The positions of claims and of a split, which trimming must leave. */
    List<Long> fences();

    /** Whether the last object applied is a claim or a split. */
    boolean endsWithFence();

    boolean isSplit();

    /**
     * Whether the object can be the next in this log. One that cannot shows that a replay has met a claim that landed
     * in a trimmed hole.
     */
    boolean isContinuedBy(LogObject object);

    /** Applies the next object, and gives each record's outcome. */
    List<Outcome> apply(LogObject object);

    /** An immutable copy of exactly this state. */
    Snapshot snapshot();

    /** Whether its snapshot has left out rows that no record since has packed or merged. */
    boolean lacksRows();

    /** The memory taken by rows that only the log holds. */
    long loggedBytes();

    /** The packs that it uses, oldest first. */
    List<Snapshot.Pack> packs();
}
