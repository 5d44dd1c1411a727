package io.tidewater.core.runtime;

import java.time.Duration;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator may tune in the protocol. None of it affects safety.
 *
 * @param workers passes that may encode at once, in the whole cluster; 0 grows with the cluster
 * @param shards how many shards a new cluster starts with; an existing cluster keeps its own. With 0 it has one for each node until it has grown
 * @param shardsPerNode shards split until there are this many for each node; 0 never splits unasked
 * @param gather the time between a busy shard's log writes, unless a checkpoint or a read is waiting
 * @param quietGather the longest time between the writes of a shard that gets only a trickle of appends
 * @param packInterval how often logged rows are packed and the log trimmed, which bounds a replay by any node but the standby
 * @param mergeAge the longest that a row waits for a background pass
 * @param mergesPerVersion a base table that nobody asks for is published after this many merges, or merge ages
 * @param rewriteWait how long checkpoints and look-ups wait, once, for files that stock readers misread to be written again
 * @param mergeBytes a tablet's open generation is sealed and queued at this size
 * @param passBytes a pass takes no further generation beyond this size
 * @param overlapCommits whether a worker starts its next pass while the last one uploads and commits
 * @param memoryBytes rows held in memory before they are packed; passes and packing may hold 1.3 times that, the standby half
 * @param tabletBacklogBytes a tablet's unmerged rows, past which its appends are told to wait
 * @param backlogBytes a node's unmerged rows, past which only tablets that have none take more
 * @param retention how long a receipt stays readable
 * @param packRetention how long a spent pack stays, for scans that planned to read it
 * @param partRetention how long a staged part waits for its commit, from its last batch
 * @param keyRetention how long a post's key is remembered
 * @param sweepInterval how often each shard deletes what has outlived its waiting period
 * @param failureTimeout how long a node may show no sign of life before its shards are taken
 * @param standby whether a node follows the logs and copies the packs of the shards that it would inherit
 * @param zone the node's own zone, if it has been told one
 */
public record Settings(
        int workers,
        int shards,
        int shardsPerNode,
        Duration gather,
        Duration quietGather,
        Duration packInterval,
        Duration mergeAge,
        int mergesPerVersion,
        Duration rewriteWait,
        long mergeBytes,
        long passBytes,
        boolean overlapCommits,
        long memoryBytes,
        long tabletBacklogBytes,
        long backlogBytes,
        Duration retention,
        Duration packRetention,
        Duration partRetention,
        Duration keyRetention,
        Duration sweepInterval,
        Duration failureTimeout,
        boolean standby,
        @Nullable String zone) {
    private static final int USUAL_NODES = 3;
    private static final int WORKERS_OF_THREE_NODES = 64;

    public Settings {
        require(workers >= 0, "workers must not be negative");
        require(shards >= 0 && shards <= 1000, "shards must be from 0 to 1000");
        require(shardsPerNode >= 0, "shards per node must not be negative");
        require(mergesPerVersion >= 1 && mergesPerVersion <= 100, "merges per version must be from 1 to 100");
        require(!rewriteWait.isNegative(), "the rewrite wait must not be negative");
        require(!gather.isNegative() && !quietGather.isNegative(), "the gathering time must not be negative");
        require(mergeBytes <= tabletBacklogBytes, "a tablet's backlog limit must not be below the merge size");
        require(
                LongStream.of(mergeBytes, passBytes, memoryBytes, backlogBytes).allMatch(size -> size > 0),
                "sizes must be positive");
        require(
                Stream.of(
                                packInterval,
                                mergeAge,
                                retention,
                                packRetention,
                                partRetention,
                                keyRetention,
                                sweepInterval,
                                failureTimeout)
                        .allMatch(time -> time.toMillis() > 0),
                "intervals must be at least 1 ms");
        // Other intervals are multiples of these.
        require(
                Stream.of(gather, quietGather, failureTimeout)
                        .allMatch(time -> time.compareTo(Duration.ofDays(30)) <= 0),
                "the gathering time and the failure timeout must not be over 30 days");
    }

    public Settings inZone(@Nullable String name) {
        return new Settings(
                workers,
                shards,
                shardsPerNode,
                gather,
                quietGather,
                packInterval,
                mergeAge,
                mergesPerVersion,
                rewriteWait,
                mergeBytes,
                passBytes,
                overlapCommits,
                memoryBytes,
                tabletBacklogBytes,
                backlogBytes,
                retention,
                packRetention,
                partRetention,
                keyRetention,
                sweepInterval,
                failureTimeout,
                standby,
                name);
    }

    /** How many shards a new cluster starts with. */
    public int firstShards() {
        return shards > 0 ? shards : USUAL_NODES;
    }

    /** How many passes may read and encode at once in a cluster of this many nodes. */
    public int workersAmong(int nodes) {
        return workers > 0 ? workers : WORKERS_OF_THREE_NODES * Math.max(nodes, 3) / 3;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    public static Settings defaults() {
        return builder().build();
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Starts from the defaults. */
    public static final class Builder {
        private int workers;
        private int shards;
        private int shardsPerNode = 4;
        private Duration gather = Duration.ofMillis(125);

        // 750 ms cuts a small cluster's requests by two thirds. It is off because a writer that waits for each flush,
        // and changes
        // its tables between flushes, then waits that long every time. Turn it on where no writer waits for its
        // appends.
        // See journal/decisions/log/quiet-logs.md.
        private Duration quietGather = Duration.ZERO;

        private Duration packInterval = Duration.ofSeconds(30);
        private Duration mergeAge = Duration.ofMinutes(10);
        private int mergesPerVersion = 16;
        private Duration rewriteWait = Duration.ofSeconds(5);
        private long mergeBytes = 16L << 20;
        private long passBytes = 256L << 20;
        private boolean overlapCommits = true;
        private long memoryBytes = 2L << 30;
        private long tabletBacklogBytes = 2L << 30;
        private long backlogBytes = 64L << 30;
        private Duration retention = Duration.ofHours(1);
        private Duration packRetention = Duration.ofMinutes(1);
        private Duration partRetention = Duration.ofDays(7);
        private Duration keyRetention = Duration.ofHours(1);
        private Duration sweepInterval = Duration.ofSeconds(20);
        private Duration failureTimeout = Duration.ofMillis(1200);

        private boolean standby = true;
        private @Nullable String zone;

        private Builder() {}

        public Builder workers(int value) {
            workers = value;
            return this;
        }

        public Builder shards(int value) {
            shards = value;
            return this;
        }

        public Builder shardsPerNode(int value) {
            shardsPerNode = value;
            return this;
        }

        public Builder gather(Duration value) {
            gather = value;
            return this;
        }

        public Builder quietGather(Duration value) {
            quietGather = value;
            return this;
        }

        public Builder packInterval(Duration value) {
            packInterval = value;
            return this;
        }

        public Builder mergeAge(Duration value) {
            mergeAge = value;
            return this;
        }

        public Builder mergesPerVersion(int value) {
            mergesPerVersion = value;
            return this;
        }

        public Builder rewriteWait(Duration value) {
            rewriteWait = value;
            return this;
        }

        public Builder mergeBytes(long value) {
            mergeBytes = value;
            return this;
        }

        public Builder passBytes(long value) {
            passBytes = value;
            return this;
        }

        public Builder overlapCommits(boolean value) {
            overlapCommits = value;
            return this;
        }

        public Builder memoryBytes(long value) {
            memoryBytes = value;
            return this;
        }

        public Builder tabletBacklogBytes(long value) {
            tabletBacklogBytes = value;
            return this;
        }

        public Builder backlogBytes(long value) {
            backlogBytes = value;
            return this;
        }

        public Builder retention(Duration value) {
            retention = value;
            return this;
        }

        public Builder packRetention(Duration value) {
            packRetention = value;
            return this;
        }

        public Builder partRetention(Duration value) {
            partRetention = value;
            return this;
        }

        public Builder keyRetention(Duration value) {
            keyRetention = value;
            return this;
        }

        public Builder sweepInterval(Duration value) {
            sweepInterval = value;
            return this;
        }

        public Builder failureTimeout(Duration value) {
            failureTimeout = value;
            return this;
        }

        public Builder standby(boolean value) {
            standby = value;
            return this;
        }

        public Builder zone(@Nullable String value) {
            zone = value;
            return this;
        }

        public Settings build() {
            return new Settings(
                    workers,
                    shards,
                    shardsPerNode,
                    gather,
                    quietGather,
                    packInterval,
                    mergeAge,
                    mergesPerVersion,
                    rewriteWait,
                    mergeBytes,
                    passBytes,
                    overlapCommits,
                    memoryBytes,
                    tabletBacklogBytes,
                    backlogBytes,
                    retention,
                    packRetention,
                    partRetention,
                    keyRetention,
                    sweepInterval,
                    failureTimeout,
                    standby,
                    zone);
        }
    }
}
