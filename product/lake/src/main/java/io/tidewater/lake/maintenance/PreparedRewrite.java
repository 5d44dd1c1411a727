package io.tidewater.lake.maintenance;

import static java.util.stream.Collectors.toSet;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.core.port.Lake.Version;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.compat.FieldChange;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.history.History;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.keys.Moves;
import io.tidewater.lake.keys.Resolution;
import java.util.List;
import java.util.Set;

/**
 * A round whose files and manifests are written. Committing only swaps manifests in the list, so it holds up the
 * table's appends no longer than another append would.
 *
 * @param schemaId the table's when the round began
 * @param stored the keys of the objects that it stored as it went, which are not among its uploads
 * @param wasted the keys of others that it stored, and that turned out to be of no use
 * @param more whether the round left work that it had no room for
 */
public record PreparedRewrite(
        int schemaId,
        long snapshotId,
        List<String> stored,
        List<String> wasted,
        List<Upload> uploads,
        List<Manifest> oldManifests,
        List<Manifest> newManifests,
        Amount removed,
        Amount added,
        List<String> replacedKeys,
        History.Change history,
        Moves moves,
        boolean more)
        implements Rewrite {
    /** Finishes a commit on any later version, by the rules of a {@link TableChange.Replace}. */
    public Version finish(Commit commit, TableDefinition table) {
        return finish(commit, table, Resolution.NONE, () -> {});
    }

    /**
     * The same, and runs {@code afterDroppedValues} once its snapshot is added if that has replaced files from before a column was
     * dropped, or has {@linkplain #leavesRowsBehind left rows behind}.
     */
    public Version finish(Commit commit, TableDefinition table, Resolution keys, Runnable afterDroppedValues) {
        List<Manifest> kept = keptOf(commit);
        boolean applied = applyTo(commit, table, keys);
        int dropped = FieldChange.lastIn(table, change -> change.to() == null);
        if (applied
                && (leavesRowsBehind()
                        || (dropped > 0 && replacedKeys.stream().anyMatch(key -> FileSchemas.idIn(key) < dropped)))) {
            afterDroppedValues.run();
        }
        return commit.finish(
                !applied || more || Policy.isDue(table, kept, 0) || Policy.hasWorkLeft(table, commit.manifests()));
    }

    /**
     * Whether it has dropped superseded rows or expired markers. Older snapshots still reach those, where no later delete would find them, so
     * those snapshots must go in time.
     */
    boolean leavesRowsBehind() {
        return added.rows() < removed.rows();
    }

    private List<Manifest> keptOf(Commit commit) {
        Set<String> oldPaths = oldManifests.stream().map(Manifest::path).collect(toSet());
        return commit.manifests().stream()
                .filter(manifest -> !oldPaths.contains(manifest.path()))
                .toList();
    }

    /** Adds its snapshot to the commit, or says that it has been given up. */
    boolean applyTo(Commit commit, TableDefinition table, Resolution keys) {
        commit.discard(wasted);
        List<Manifest> kept = keptOf(commit);
        if (kept.size() != commit.manifests().size() - oldManifests.size()) {
            if (table.schemaId() != schemaId) {
                // The change of schema has listed these files again, so the round starts afresh.
                commit.discard(stored);
                commit.discard(uploads.stream().map(Upload::key).toList());
                return false;
            }
            throw new TidewaterException(
                    ErrorCode.INTERNAL, "another rewrite of " + table.name() + " was committed during this one");
        }
        // A purge may leave one snapshot, which cannot both stand for those that have gone and be the current one.
        if (!oldManifests.isEmpty() || (commit.sequence() > 1 && history.firstSequence() == commit.sequence())) {
            keys.addSnapshot(
                    commit,
                    snapshotId,
                    kept,
                    newManifests,
                    commit.parentSummary().afterRewrite(added, removed, replacedKeys));
        }
        commit.apply(history);
        keys.keepHistory(commit);
        return true;
    }
}
