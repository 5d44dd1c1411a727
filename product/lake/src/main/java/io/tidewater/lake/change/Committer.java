package io.tidewater.lake.change;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.core.port.Lake.Version;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.compat.StaleManifests;
import io.tidewater.lake.history.History;
import io.tidewater.lake.history.Replacements;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.SnapshotIds;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.keys.PrimaryKeys;
import io.tidewater.lake.keys.Resolution;
import io.tidewater.lake.maintenance.Policy;
import io.tidewater.lake.maintenance.PreparedRemoval;
import io.tidewater.lake.maintenance.PreparedRewrite;
import io.tidewater.lake.maintenance.Rewriter;
import io.tidewater.lake.maintenance.Sifter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Works out the version that a {@link TableChange} makes of its parent. Thread-safe. */
public final class Committer {
    /** A removal adds several snapshots and no fresh manifest, so nothing else might make a round due. */
    private static final int MOST_SNAPSHOTS_IN_FILE = 16;

    private final Commit.Factory commits;
    private final Manifests manifests;
    private final History history;
    private final Rewriter relister;
    private final Sifter sifter;
    private final PrimaryKeys keys;
    private final Executor listing;

    /**
     * @param relister lists files again for a widening. Checkpoints wait for that, so it must not queue behind compactions
     * @param listing writes a transaction's manifests, which may be many
     */
    public Committer(
            Commit.Factory commits,
            Manifests manifests,
            History history,
            Rewriter relister,
            Sifter sifter,
            PrimaryKeys keys,
            Executor listing) {
        this.keys = keys;
        this.sifter = sifter;
        this.listing = listing;
        this.commits = commits;
        this.manifests = manifests;
        this.history = history;
        this.relister = relister;
    }

    public CompletableFuture<Version> commit(
            TableDefinition table, BaseTable parent, TableChange change, String keyPrefix, long nowMillis, Sink sink) {
        return switch (change) {
            case TableChange.Append(var merges) ->
                keys.resolve(keys.newFiles(table).add(filesOf(merges)), parent, keyPrefix, nowMillis)
                        .thenCompose(resolution -> commits.after(
                                parent,
                                table,
                                keyPrefix,
                                nowMillis,
                                commit -> append(commit, table, parent, merges, resolution, keyPrefix, nowMillis)));
            case TableChange.Commit staged ->
                siftReplaced(table, parent, staged.replaces(), keyPrefix, nowMillis, sink)
                        .thenCompose(
                                replaced -> listStaged(table, parent, staged, replaced, keyPrefix, nowMillis, sink))
                        .thenCompose(build -> commits.after(parent, table, keyPrefix, nowMillis, build));
            case TableChange.Alter alter -> {
                TableDefinition altered = alter.to();
                boolean resorts =
                        altered.rules().sorting().id() > table.rules().sorting().id();
                yield alterTo(altered, parent, resorts, keyPrefix, nowMillis, sink)
                        .thenCompose(build -> commits.after(parent, altered, keyPrefix, nowMillis, build));
            }
            case TableChange.Replace(var rewrite) ->
                keys.carryOver(table, parent, ((PreparedRewrite) rewrite).moves(), keyPrefix, nowMillis)
                        .thenCompose(resolution -> commits.after(
                                parent,
                                table,
                                keyPrefix,
                                nowMillis,
                                commit -> ((PreparedRewrite) rewrite)
                                        .finish(
                                                commit,
                                                table,
                                                resolution,
                                                () -> commit.changeProperties(properties -> history.purgingBefore(
                                                        commit.sequence(), properties, nowMillis)))));
            case TableChange.Remove remove ->
                keys.carryOver(
                                table,
                                parent,
                                ((PreparedRemoval) remove.sifted()).split().moves(),
                                keyPrefix,
                                nowMillis)
                        .thenCompose(resolution -> commits.after(
                                parent,
                                table,
                                keyPrefix,
                                nowMillis,
                                commit -> commit.finish(!sifter.apply(
                                                (PreparedRemoval) remove.sifted(),
                                                commit,
                                                table,
                                                resolution,
                                                keyPrefix,
                                                nowMillis)
                                        || parent.wantsMaintenance()
                                        || commit.snapshotsInFile() > MOST_SNAPSHOTS_IN_FILE)));
        };
    }

    private static List<DataFile> filesOf(List<Merge> merges) {
        return merges.stream().flatMap(merge -> merge.files().stream()).toList();
    }

    private Version append(
            Commit commit,
            TableDefinition table,
            BaseTable parent,
            List<Merge> merges,
            Resolution resolution,
            String keyPrefix,
            long nowMillis) {
        List<DataFile> files = filesOf(merges);
        Summary summary = commit.parentSummary().afterAppend(merges, Summary.Amount.ofEncoded(files));
        long snapshotId = SnapshotIds.ofAppendTo(commit.parent(), nowMillis);
        var added = new ArrayList<Manifest>();
        for (var written : manifests.writeFresh(commits.specs().of(table), files, snapshotId, keyPrefix)) {
            commit.include(written.upload());
            added.add(written.manifest());
        }
        resolution.addSnapshot(commit, snapshotId, commit.manifests(), added, summary);
        return finishAppend(commit, table, parent, nowMillis);
    }

    /** Splits whatever files are still in the way of a replacement. */
    private CompletableFuture<Optional<PreparedRemoval>> siftReplaced(
            TableDefinition table,
            BaseTable parent,
            TableChange.@Nullable Replacement replaces,
            String keyPrefix,
            long nowMillis,
            Sink sink) {
        return replaces == null || parent.manifestListKey() == null
                ? Futures.completed(Optional.empty())
                : commits.cache()
                        .fetch(parent)
                        .thenCompose(contents -> sifter.sift(
                                table,
                                commits.specs().of(table),
                                contents,
                                replaces.removal(),
                                Sifter.Reach.DROP_ALL,
                                keyPrefix,
                                nowMillis,
                                sink))
                        .thenApply(removal -> {
                            if (replaces.read() != null) {
                                removal.requireOnly(replaces.read(), table.name());
                            }
                            return Optional.of(removal);
                        });
    }

    /** Stores the manifests of a transaction's files, and gives what then finishes the commit. */
    private CompletableFuture<Function<Commit, Version>> listStaged(
            TableDefinition table,
            BaseTable parent,
            TableChange.Commit staged,
            Optional<PreparedRemoval> replaced,
            String keyPrefix,
            long nowMillis,
            Sink sink) {
        return commits.metadataOf(parent, table).thenCompose(metadata -> {
            long sequence = metadata.lastSequenceNumber()
                    + replaced.map(PreparedRemoval::snapshots).orElse(0)
                    + 1;
            long snapshotId = SnapshotIds.ofStepFrom(metadata, sequence, nowMillis);
            var specs = commits.specs().of(table);
            var newFiles = keys.newFiles(table);
            return new StagedManifests(
                            (files, prefix) -> {
                                newFiles.add(files);
                                return manifests.writeFresh(specs, files, snapshotId, prefix);
                            },
                            keyPrefix,
                            sink,
                            listing)
                    .list(staged)
                    .thenCompose(listed -> keys.resolve(newFiles, parent, keyPrefix, nowMillis)
                            .thenApply(resolution -> commit -> {
                                if (commit.sequence() == 0 && listed.manifests().isEmpty()) {
                                    // Followers know by its position that the table has never had a row.
                                    return commit.finish(false);
                                }
                                replaced.ifPresent(removal ->
                                        sifter.apply(removal, commit, table, Resolution.NONE, keyPrefix, nowMillis));
                                Summary summary = commit.parentSummary()
                                        .afterCommit(
                                                staged.batches().size(), listed.amount(), staged.replaces() != null);
                                resolution.addSnapshot(
                                        commit, snapshotId, commit.manifests(), listed.manifests(), summary);
                                TableChange.Replacement replaces = staged.replaces();
                                if (replaces != null) {
                                    commit.changeProperties(old -> Replacements.in(old)
                                            .with(sequence, replaces.where(), replaces.schemaId())
                                            .listedIn(old));
                                    if (Replacements.mayNameSomebody(replaces.where())) {
                                        // The filter goes with a purge, even if it found no row.
                                        commit.changeProperties(old -> history.purgingBefore(sequence, old, nowMillis));
                                    }
                                    if (commit.snapshotsInFile() > MOST_SNAPSHOTS_IN_FILE) {
                                        return commit.finish(true);
                                    }
                                }
                                return finishAppend(commit, table, parent, nowMillis);
                            }));
        });
    }

    private Version finishAppend(Commit commit, TableDefinition table, BaseTable parent, long nowMillis) {
        return commit.finish(parent.wantsMaintenance()
                || Policy.isDue(table, commit.manifests(), commit.mergesSinceRewrite())
                || (table.primaryKey() != null && Policy.isWorn(commit.parentSummary()))
                || history.isOverdue(commit.parent(), nowMillis));
    }

    /** Lists again the files whose manifests the new schema makes stale, and gives what then finishes the commit. */
    private CompletableFuture<Function<Commit, Version>> alterTo(
            TableDefinition table, BaseTable parent, boolean resorts, String keyPrefix, long nowMillis, Sink sink) {
        CompletableFuture<Function<Commit, Version>> onlySchema = CompletableFuture.completedFuture(commit -> {
            // A new column may have taken the name of a partition field, which is better refused now than at a merge.
            commits.specs().of(table);
            Snapshot current = commit.parent().currentSnapshot();
            if (current != null && !table.schema().equals(table.schemas().get(current.schemaId()))) {
                // A reader of a snapshot takes its columns from that snapshot's schema.
                commit.addSnapshot(
                        SnapshotIds.ofAppendTo(commit.parent(), nowMillis),
                        commit.manifests(),
                        List.of(),
                        commit.parentSummary()
                                .afterRewrite(Summary.Amount.of(List.of()), Summary.Amount.of(List.of()), List.of()));
            }
            return commit.finish(parent.wantsMaintenance() || (resorts && current != null));
        });
        if (parent.manifestListKey() == null) {
            return onlySchema;
        }
        return commits.cache()
                .fetch(parent)
                .thenComposeAsync(
                        contents -> {
                            List<Manifest> stale = StaleManifests.among(contents.manifests(), table);
                            if (stale.isEmpty()) {
                                return onlySchema;
                            }
                            var specs = commits.specs().of(table);
                            return relister.relist(
                                            table, specs, contents.parseMetadata(), stale, keyPrefix, nowMillis, sink)
                                    .thenApply(relisted -> commit -> relisted.finish(commit, table));
                        },
                        commits.executor());
    }
}
