package io.tidewater.core.log;

import io.tidewater.core.format.Chain;
import io.tidewater.core.format.LogFolder;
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

    /** See {@link Snapshot}. No record changes it. */
    long incarnation();

    /** A wall time no later than the last instant at which this state was known to be the newest. */
    long writtenAtMillis();

    /** The last claim, if the log has one. */
    LogRecord.@Nullable Claim claim();

    /** The positions of links and of a split, which trimming must leave. */
    List<Long> fences();

    Chain chain();

    /** The key of a position that has been applied, or of a later one in the last segment. */
    default String keyAt(long position) {
        return chain().placeOf(position).keyIn(shard().name());
    }

    /** Where the log goes on. */
    default LogFolder folder() {
        return chain().last().folderOf(shard().name());
    }

    /** Every folder that the log has been in since that position. */
    default List<LogFolder> foldersAfter(long position) {
        return chain().foldersAfter(position, shard());
    }

    /** Whether the last object applied is a link or a split. */
    boolean endsWithFence();

    boolean isSplit();

    /** Whether the object can be the next in this log. */
    default boolean isContinuedBy(LogObject object) {
        return !isSplit()
                && object.place().equals(chain().placeOf(position() + 1))
                && (object.epoch() == (object.holdsClaim() ? epoch() + 1 : epoch()) || isMovedBy(object));
    }

    /** Whether the object is a link by which the owner keeps the shard, and its epoch goes on. */
    default boolean isMovedBy(LogObject object) {
        return object.next() != null
                && object.epoch() == epoch()
                && object.holdsClaim()
                && object.records().getFirst().equals(claim());
    }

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
