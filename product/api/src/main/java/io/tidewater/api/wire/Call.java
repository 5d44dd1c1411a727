package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;

/**
 * One step of the protocol, answered by an {@code R} or a {@link Reply.Failure}. Every call is safe to send again
 * unchanged. On the wire a call is an object whose {@code op} field names it.
 *
 * <p>The calls are declared by their job, in the interfaces that this one extends, and it inherits their names. A new call is also
 * listed here, where it says who answers it.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
public sealed interface Call<R extends Reply>
        extends CallsOnTables,
                CallsOnStreams,
                CallsOnTransactions,
                CallsOfReaders,
                CallsOnTheCluster,
                CallsOfShards,
                CallsOfNodes
        permits Call.Routed,
                CallsOnStreams.ConvertRows,
                CallsOnTheCluster.GetRoutes,
                CallsOnTheCluster.GetStatus,
                CallsOnTheCluster.Top,
                CallsOnTheCluster.Usage,
                CallsOfNodes.MeasureUsage,
                CallsOfNodes.Introduce,
                CallsOfNodes.Ping,
                CallsOfNodes.PrepareShard,
                CallsOfNodes.AdoptShard,
                CallsOfNodes.ProbeBucket,
                CallsOfNodes.TryRequest,
                CallsOfNodes.Relay {
    /** A call for whichever node owns a position of the hash space. */
    sealed interface Routed<R extends Reply> extends Call<R>
            permits ToTablet,
                    ToNamespace,
                    ListTables,
                    SplitShard,
                    FindSpellings,
                    InstallNamespace,
                    Spend,
                    MeasureShard,
                    UsesPacks {
        long position();
    }

    /** A call for one tablet of a table. */
    sealed interface ToTablet<R extends Reply> extends Routed<R>
            permits CreateTable,
                    DescribeTable,
                    TableStats,
                    AlterTable,
                    ChangeTable,
                    BringColumns,
                    DropTable,
                    OpenStream,
                    FindKey,
                    ListStreams,
                    DeleteStream,
                    Append,
                    OpenTransaction,
                    CommitParts,
                    CommitIfUnchanged,
                    ListTransactions,
                    DeleteTransaction,
                    ToJobs,
                    ReserveParts,
                    CommitReserved,
                    BeginDelete,
                    DeleteRows,
                    AdoptWriters,
                    Seal,
                    Compact,
                    Watch,
                    ReadTablet,
                    ScanTable,
                    InstallTablet,
                    CutTablet,
                    RemoveTablet,
                    Foretell,
                    Offer,
                    MeasureTablet {
        TableName table();

        /** The home tablet, unless the call names another. */
        default int tablet() {
            return 0;
        }

        @Override
        default long position() {
            return HashSpace.positionOf(table(), tablet());
        }
    }

    /** Marks the calls that only nodes may send. */
    interface BetweenNodes {}

    /**
     * A call from one shard's owner to another's, which refuses it unless both shards are of one incarnation. An accepted
     * loss ends every claim and begins a new one, so nothing passes between the history that it undid and the next.
     */
    interface BetweenShards extends BetweenNodes {
        long incarnation();
    }

    /** A call for the shard at position 0, which decides every namespace's rules. */
    sealed interface ToNamespace<R extends Reply> extends Routed<R>
            permits DescribeNamespace, SetDefaultRetention, PublishEveryMerge, LimitNamespace, MarkMixedCase {
        String namespace();

        @Override
        default long position() {
            return 0;
        }
    }

    /** A call for the home of the table that keeps a namespace's jobs. Its sender needs rights in that namespace, and none on the table. */
    sealed interface ToJobs<R extends Reply> extends ToTablet<R> permits ToJob, ListJobs {
        String namespace();

        @Override
        default TableName table() {
            return JobName.recordsOf(namespace());
        }
    }

    sealed interface ToJob<R extends Reply> extends ToJobs<R> permits OpenJob, CommitJob, ForgetJob, EndJobHolder {
        JobName job();

        @Override
        default String namespace() {
            return job().namespace();
        }
    }
}
