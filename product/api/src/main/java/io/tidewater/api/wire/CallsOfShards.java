package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that one shard's owner makes to another's. Name them through {@link Call}. */
public interface CallsOfShards {
    /**
     * Before a job's commit is decided, has an output keep these parts for the holder with this token.
     *
     * @param replaces the only other holder whose parts it may let go of
     * @param commits how many of the job's commits the output must have
     * @param committer the holder that must have made the last of them, or 0 if there is none
     */
    @JsonTypeName("reserve_parts")
    record ReserveParts(
            TableName table,
            JobName job,
            long token,
            long replaces,
            long commits,
            long committer,
            List<Part> parts,
            long incarnation)
            implements Call.ToTablet<Reply.Reserved>, Call.BetweenShards {}

    /**
     * An output has kept this holder's parts for longer than any others are kept. The job's home fences the holder, and answers once the
     * job's last commit is finished. Whatever is still reserved for that holder is then garbage.
     */
    @JsonTypeName("end_job_holder")
    record EndJobHolder(JobName job, long token, long incarnation)
            implements Call.ToJob<Reply.Done>, Call.BetweenShards {}

    /** After the decision, has an output commit the parts that it has reserved for that holder, which have so many rows. */
    @JsonTypeName("commit_reserved")
    record CommitReserved(
            TableName table, JobName job, long token, long number, long rows, String cursor, long incarnation)
            implements Call.ToTablet<Reply.Done>, Call.BetweenShards {}

    /** A home gives another tablet the table's definition, with only its schemas from {@code firstSchemaId} on. */
    @JsonTypeName("install_tablet")
    record InstallTablet(TableName table, int tablet, TableDefinition definition, int firstSchemaId, long incarnation)
            implements Call.ToTablet<Reply.Done>, Call.BetweenShards {}

    /** A home has another tablet make a delete's cut. The reply's generation is as the tablet stores it. */
    @JsonTypeName("cut_tablet")
    record CutTablet(TableName table, String tableId, int tablet, String id, long incarnation)
            implements Call.ToTablet<Reply.Sealed>, Call.BetweenShards {}

    /** A home tells another tablet that the table is dropped. */
    @JsonTypeName("remove_tablet")
    record RemoveTablet(TableName table, String tableId, int tablet, long incarnation)
            implements Call.ToTablet<Reply.Done>, Call.BetweenShards {}

    /**
     * From level 5, a tablet tells the home of the merges that it is about to offer for a checkpoint, so that the home can prepare their
     * version. The last is not committed yet, and may never be.
     */
    @JsonTypeName("foretell")
    record Foretell(TableName table, String tableId, List<Merge> merges, long incarnation)
            implements Call.ToTablet<Reply.Done>, Call.BetweenShards {}

    /**
     * A tablet offers its committed merges to the home, which answers once they are published.
     *
     * @param listKey the object that holds the merges instead, if they are too large for a call
     * @param work what they took, if a checkpoint waited for them. It is sent from level 5
     */
    @JsonTypeName("offer")
    record Offer(
            TableName table,
            String tableId,
            List<Merge> merges,
            @Nullable String listKey,
            @Nullable CheckpointWork work,
            long incarnation)
            implements Call.ToTablet<Reply.Done>, Call.BetweenShards {}

    /** Sets {@link NamespaceRules#mixedCase}, and is answered once every shard has it. */
    @JsonTypeName("mark_mixed_case")
    record MarkMixedCase(String namespace, long incarnation)
            implements Call.ToNamespace<Reply.Namespace>, Call.BetweenShards {}

    /** Asks the shard that holds {@code position} for its tables whose names, or namespaces, are these but for letter case. */
    @JsonTypeName("find_spellings")
    record FindSpellings(long position, List<TableName> tables, long incarnation)
            implements Call.Routed<Reply.Spellings>, Call.BetweenShards {}

    /** Gives a namespace's rules to the shard that holds {@code position}. */
    @JsonTypeName("install_namespace")
    record InstallNamespace(long position, NamespaceRules rules, long incarnation)
            implements Call.Routed<Reply.ShardEnd>, Call.BetweenShards {}

    /** Tells the shard that keeps a namespace's pace how much of its time the sender has used, under that revision's limit. */
    @JsonTypeName("spend")
    record Spend(String namespace, int revision, long nanos) implements Call.Routed<Reply.Pause>, Call.BetweenNodes {
        @Override
        public long position() {
            return HashSpace.positionOf(namespace);
        }
    }

    /** A home asks another tablet for its part of a {@link Call.TableStats}. */
    @JsonTypeName("measure_tablet")
    record MeasureTablet(TableName table, String tableId, int tablet, long incarnation)
            implements Call.ToTablet<Reply.TabletMeasure>, Call.BetweenShards {}

    /** Asks the shard that holds {@code position} for its part of a {@link Call.Top}. */
    @JsonTypeName("measure_shard")
    record MeasureShard(long position, @Nullable List<String> namespaces, int limit)
            implements Call.Routed<Reply.ShardMeasure>, Call.BetweenNodes {}

    /** Asks whether the shard that holds {@code position} still has rows in any of a split ancestor's packs. */
    @JsonTypeName("uses_packs")
    record UsesPacks(long position, List<String> packs, long incarnation)
            implements Call.Routed<Reply.PackUse>, Call.BetweenShards {}
}
