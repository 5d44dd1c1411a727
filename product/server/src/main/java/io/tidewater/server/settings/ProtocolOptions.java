package io.tidewater.server.settings;

import io.tidewater.core.runtime.Settings;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The rows of the settings table that make up the core's {@link Settings}, where their defaults are kept. */
final class ProtocolOptions {
    private record Tunable<T>(Setting<T> setting, BiFunction<Settings.Builder, T, Settings.Builder> setter) {
        Settings.Builder apply(Settings.Builder builder, ServerSettings chosen) {
            return chosen.find(setting)
                    .map(value -> setter.apply(builder, value))
                    .orElse(builder);
        }
    }

    private static final List<Tunable<?>> TUNABLES = List.of(
            tunable(
                    "workers",
                    Kind.COUNT_OR_ZERO,
                    Settings::workers,
                    Settings.Builder::workers,
                    "How many passes may encode at once, in the whole cluster. On a node with fewer cores than its share, the cores and memory limit checkpoints instead. Give every node the same number. 0 means 64 for every three nodes, and at least 64."),
            tunable(
                    "shards",
                    Kind.COUNT_OR_ZERO,
                    Settings::shards,
                    Settings.Builder::shards,
                    "Shards that a new cluster starts with. With 0 it starts with three, and keeps one for each node until it has grown. An existing cluster keeps its own."),
            tunable(
                    "shards-per-node",
                    Kind.COUNT_OR_ZERO,
                    Settings::shardsPerNode,
                    Settings.Builder::shardsPerNode,
                    "Shards split until each node can have this many, so that a dead node's load spreads. With 0, only `shard split` splits one."),
            tunable(
                    "gather",
                    Kind.DURATION,
                    Settings::gather,
                    Settings.Builder::gather,
                    "The time between a busy shard's log writes. Longer saves store requests, and shorter acknowledges sooner."),
            tunable(
                    "quiet-gather",
                    Kind.DURATION,
                    Settings::quietGather,
                    Settings.Builder::quietGather,
                    "The longest time between the log writes of a shard that gets only a trickle of appends. It cuts a small cluster's bill, and those appends wait longer. With 0s they wait only for gather."),
            tunable(
                    "pack-interval",
                    Kind.DURATION,
                    Settings::packInterval,
                    Settings.Builder::packInterval,
                    "How often a shard moves its logged rows into a pack and trims its log. Longer makes larger Parquet pages, but takes more memory and leaves more log to replay."),
            tunable(
                    "merge-age",
                    Kind.DURATION,
                    Settings::mergeAge,
                    Settings.Builder::mergeAge,
                    "The longest that a row waits for a background pass. Shorter makes more Iceberg commits and smaller files."),
            tunable(
                    "merges-per-version",
                    Kind.COUNT_OR_ZERO,
                    Settings::mergesPerVersion,
                    Settings.Builder::mergesPerVersion,
                    "How many merges share one Iceberg version, while nobody looks the table up or checkpoints it. A version waits at most this many times merge-age. With 1, each merge costs three more PUTs, and time travel is as fine as it can be."),
            tunable(
                    "rewrite-wait",
                    Kind.DURATION,
                    Settings::rewriteWait,
                    Settings.Builder::rewriteWait,
                    "How long a table's checkpoints and look-ups wait for its files to be rewritten after a schema change. After that they carry on, and stock readers that would misread the old files are told to try again. 0s never waits."),
            tunable(
                    "merge-size",
                    Kind.SIZE,
                    Settings::mergeBytes,
                    Settings.Builder::mergeBytes,
                    "A tablet is merged early once its new rows reach this size, which bounds the work left for a checkpoint of a busy table."),
            tunable(
                    "pass-size",
                    Kind.SIZE,
                    Settings::passBytes,
                    Settings.Builder::passBytes,
                    "Roughly the most that one pass merges, so that a large backlog commits in steps."),
            tunable(
                    "overlap-commits",
                    Kind.BOOLEAN,
                    Settings::overlapCommits,
                    Settings.Builder::overlapCommits,
                    "Whether a worker starts its next pass while its last one uploads and commits."),
            tunable(
                    "standby",
                    Kind.BOOLEAN,
                    Settings::standby,
                    Settings.Builder::standby,
                    "Whether a node follows the logs and keeps the packs of the shards that it would take if another node died."),
            new Tunable<>(
                    new Setting<>(
                            "zone",
                            Kind.ZONE,
                            "",
                            "The node's availability zone. Its shards then get standbys in other zones, jobs of its zone send their rows to it, and it compresses what it sends to other zones' nodes."),
                    Settings.Builder::zone),
            new Tunable<>(
                    new Setting<>(
                            "row-memory",
                            Kind.SIZE,
                            "",
                            "Memory for rows that are not yet packed. Past a quarter of it, shards pack ahead of their interval. Passes and packing have a further 1.3 times this, and the shards that the node follows as a standby a further half. Unset, a fifth of the heap, and at least 2 GiB on a heap of 6.5 GiB or more."),
                    Settings.Builder::memoryBytes),
            tunable(
                    "tablet-backlog",
                    Kind.SIZE,
                    Settings::tabletBacklogBytes,
                    Settings.Builder::tabletBacklogBytes,
                    "The most unmerged rows that a tablet may have. Past it the tablet's appends wait, so that one table cannot fill a node."),
            tunable(
                    "node-backlog",
                    Kind.SIZE,
                    Settings::backlogBytes,
                    Settings.Builder::backlogBytes,
                    "The budget for a node's unmerged rows. Once half is used, a table's appends wait if its passes are failing, or if it holds more than remains of the budget."),
            tunable(
                    "retention",
                    Kind.DURATION,
                    Settings::retention,
                    Settings.Builder::retention,
                    "How long a receipt stays readable, and so how long replaced files are kept."),
            tunable(
                    "pack-retention",
                    Kind.DURATION,
                    Settings::packRetention,
                    Settings.Builder::packRetention,
                    "How long a merged pack stays, for scans that planned to read it."),
            tunable(
                    "part-retention",
                    Kind.DURATION,
                    Settings::partRetention,
                    Settings.Builder::partRetention,
                    "How long an uncommitted part is kept after its last rows were staged. Then it is deleted, and a commit that names it fails."),
            tunable(
                    "key-retention",
                    Kind.DURATION,
                    Settings::keyRetention,
                    Settings.Builder::keyRetention,
                    "How long a posted Idempotency-Key is remembered. A repeat that comes later is stored again, so keep it well above the time for which senders retry."),
            tunable(
                    "sweep-interval",
                    Kind.DURATION,
                    Settings::sweepInterval,
                    Settings.Builder::sweepInterval,
                    "How often each shard deletes what has outlived its waiting period."),
            tunable(
                    "failure-timeout",
                    Kind.DURATION,
                    Settings::failureTimeout,
                    Settings.Builder::failureTimeout,
                    "How long a node may show no sign of life before its shards are taken. A wrong guess costs a takeover, never a row. On Google Cloud Storage the default is 7s."));

    private ProtocolOptions() {}

    static List<Setting<?>> settings() {
        return TUNABLES.stream().<Setting<?>>map(Tunable::setting).toList();
    }

    static Settings build(ServerSettings chosen) {
        Settings.Builder builder = Settings.builder();
        for (Tunable<?> tunable : TUNABLES) {
            builder = tunable.apply(builder, chosen);
        }
        try {
            return builder.build();
        } catch (IllegalArgumentException e) {
            throw ServerSettings.invalid(String.valueOf(e.getMessage()));
        }
    }

    private static <T> Tunable<T> tunable(
            String key,
            Kind<T> kind,
            Function<Settings, T> getter,
            BiFunction<Settings.Builder, T, Settings.Builder> setter,
            String reason) {
        String defaultText = kind.printer().apply(getter.apply(Settings.defaults()));
        return new Tunable<>(new Setting<>(key, kind, defaultText, reason), setter);
    }
}
