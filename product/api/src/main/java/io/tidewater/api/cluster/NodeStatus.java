package io.tidewater.api.cluster;

import io.tidewater.api.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself, to its peers and in its heartbeat object.
 *
 * @param address its base URL
 * @param run names this run of its process
 * @param beat rises with every status that this run gives out
 * @param format the newest stored format that its release knows, or 0 if that is the first
 * @param steady whether it may be handed shards: calls do not queue there, and it has not failed lately or been set aside
 * @param failedLately it has lately crashed again and again, lost a claim, or been too slow
 * @param lagging a ping would wait there, or be turned away, so one that goes unanswered is no sign of a cut
 * @param capacity the load that would keep all its cores busy, as far as its host lets them run
 * @param report absent if the status was read from its heartbeat
 * @param zone absent if it has not been told one. Its heartbeat does not store it
 */
public record NodeStatus(
        String address,
        String run,
        long startedAtMillis,
        long beat,
        boolean steady,
        boolean failedLately,
        boolean lagging,
        boolean draining,
        boolean storeReachable,
        @Nullable Long capacity,
        List<ShardStatus> shards,
        PoolStatus pool,
        Stalled stalled,
        int format,
        @Nullable NodeReport report,
        @Nullable String zone) {
    public NodeStatus inZone(@Nullable String known) {
        return new NodeStatus(
                address,
                run,
                startedAtMillis,
                beat,
                steady,
                failedLately,
                lagging,
                draining,
                storeReachable,
                capacity,
                shards,
                pool,
                stalled,
                format,
                report,
                known);
    }

    /**
     * A shard that the node serves, or is taking over while {@code serving} is false.
     *
     * @param snapshotPosition that of its newest snapshot, or 0
     * @param load the cost of the appends that it is offered, in bytes a second. A peak takes minutes to fade
     * @param unmergedBytes rows that are not in a base table yet, before compression
     * @param problem why it cannot be served, why its appends are told to wait, or why a pass is failing
     * @param rewrites its tables whose stock readers have waited longest for a rewrite. Absent if none do
     */
    public record ShardStatus(
            String id,
            long epoch,
            boolean serving,
            long position,
            long snapshotPosition,
            int tablets,
            long load,
            long rowsPerSecond,
            long unmergedBytes,
            long oldestUnmergedMillis,
            @Nullable String problem,
            @Nullable List<AwaitedRewrite> rewrites) {

        public ShardStatus(
                String id,
                long epoch,
                boolean serving,
                long position,
                long snapshotPosition,
                int tablets,
                long load,
                long rowsPerSecond,
                long unmergedBytes,
                long oldestUnmergedMillis,
                @Nullable String problem) {
            this(
                    id,
                    epoch,
                    serving,
                    position,
                    snapshotPosition,
                    tablets,
                    load,
                    rowsPerSecond,
                    unmergedBytes,
                    oldestUnmergedMillis,
                    problem,
                    null);
        }
    }

    /** A table that turns some stock readers away until its older files are written again. A new owner counts from zero. */
    public record AwaitedRewrite(TableName table, long waitedMillis) {}

    /** How many pieces of work have made no progress for long, and the few that have waited longest. */
    public record Stalled(int count, List<Stall> oldest) {
        public static final Stalled NOTHING = new Stalled(0, List.of());

        public Stalled after(Optional<Stall> first) {
            return first.isEmpty()
                    ? this
                    : new Stalled(
                            count + 1,
                            Stream.concat(first.stream(), oldest.stream()).toList());
        }
    }

    /** One piece of work that has made no progress since a wall time. */
    public record Stall(String what, long sinceMillis, String cause) {}

    /** The node's share of the worker pool. */
    public record PoolStatus(int workers, int running, int committing, int triggered, int background, int failing) {}
}
