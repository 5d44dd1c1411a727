package io.tidewater.lake.keys;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.deletes.DeleteReader;
import io.tidewater.lake.deletes.HiddenRows;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.iceberg.Summary.Hidden;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.stamp.FileStamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/** The {@link Resolution} of a change to a table with a primary key. It lists the new delete files, and lets go of those that they replace. */
final class DeleteEdits implements Resolution {

    /** A data file's new delete file. */
    record Made(DataFile data, HiddenRows rows, Upload upload) {}

    /** What it needs of the lake. */
    record Tools(
            LakeStore store,
            Manifests manifests,
            PartitionSpecs specs,
            KeyedVersions versions,
            DeleteReader deletes,
            KeyCache keys) {}

    /**
     * What was worked out for the change.
     *
     * @param added the data files that it adds
     * @param leaving those that it rewrites
     * @param forgottenThrough the newest stamp of a marker that it drops, or 0
     */
    record Plan(List<KeyedFile> added, List<DataFile> leaving, List<Made> made, long forgottenThrough) {}

    private final Tools lake;
    private final TableDefinition table;
    private final Plan plan;
    private final String keyPrefix;
    private final long nowMillis;
    private final Map<String, DataFile> dataFiles = new HashMap<>();
    private final Map<String, DeleteEntry> entries;
    private final List<Manifest> manifests;
    private int manifestsWritten;
    private @Nullable KeyHistory history;

    DeleteEdits(Tools lake, TableDefinition table, KeyedVersion parent, Plan plan, String keyPrefix, long nowMillis) {
        this.lake = lake;
        this.table = table;
        this.plan = plan;
        this.keyPrefix = keyPrefix;
        this.nowMillis = nowMillis;
        this.entries = new LinkedHashMap<>(parent.deletes().byDataFile());
        this.manifests = new ArrayList<>(parent.deleteManifests());
        Stream.concat(parent.files().stream(), plan.added.stream())
                .forEach(file -> dataFiles.put(file.location(), file.file()));
    }

    @Override
    public void addSnapshot(Commit commit, long id, List<Manifest> kept, List<Manifest> added, Summary summary) {
        add(commit, id, kept, added, summary, plan.leaving, plan.made);
        plan.added.forEach(file -> lake.keys.noteListed(file.file()));
        long stamp = commit.sequence();
        changeHistory(commit, past -> past.forgetting(plan.forgottenThrough));
        if (!summary.isAppend()) {
            return;
        }
        Set<String> fresh = plan.added.stream().map(KeyedFile::location).collect(Collectors.toSet());
        if (plan.made.stream()
                .anyMatch(each -> fresh.contains(each.data.location())
                        && !each.rows.markers().isEmpty())) {
            changeHistory(
                    commit,
                    past -> past.withMarkers(stamp, nowMillis, table.rules().keepDeletes()));
        }
        if (added.size() == 1) {
            lake.versions.remember(
                    table,
                    added.getFirst(),
                    plan.added.stream()
                            .map(file -> new KeyedFile(file.file(), file.range(), stamp))
                            .toList());
        }
    }

    @Override
    public void addRemoval(
            Commit commit,
            long id,
            List<Manifest> kept,
            List<Manifest> added,
            Summary summary,
            List<DataFile> dropped) {
        // Where the first row stands, a follower never holds a row that the removed one had superseded.
        long forgotten = Objects.requireNonNull(table.primaryKey()).keepFirst()
                ? 0
                : dropped.stream()
                        .filter(this::hasStandingRows)
                        .mapToLong(file -> FileStamps.of(file).newest())
                        .max()
                        .orElse(0);
        add(commit, id, kept, added, summary, dropped, List.of());
        changeHistory(commit, past -> past.forgetting(forgotten));
    }

    private boolean hasStandingRows(DataFile file) {
        DeleteEntry entry = entries.get(file.location());
        return entry == null || entry.counts().superseded() < file.recordCount();
    }

    @Override
    public void keepHistory(Commit commit) {
        changeHistory(commit, past -> past);
    }

    private void changeHistory(Commit commit, UnaryOperator<KeyHistory> change) {
        history = change.apply(history == null ? KeyHistory.in(commit.parent().properties()) : history);
        commit.changeProperties(history::listedIn);
        commit.changeProperties(others -> KeyHistory.naming(Objects.requireNonNull(table.primaryKey()), others));
    }

    private void add(
            Commit commit,
            long id,
            List<Manifest> kept,
            List<Manifest> added,
            Summary summary,
            List<DataFile> leaving,
            List<Made> made) {
        long sequence = commit.sequence() + 1;
        var replaced = new ArrayList<String>();
        var changedSpecs = new TreeSet<Integer>();
        Hidden removed = Hidden.NONE;
        for (DataFile data :
                Stream.concat(leaving.stream(), made.stream().map(Made::data)).toList()) {
            DeleteEntry former = entries.remove(data.location());
            if (former != null) {
                removed = removed.plus(former.counts());
                replaced.add(former.location());
                changedSpecs.add(data.specId());
            }
        }
        Hidden gained = Hidden.NONE;
        for (Made each : made) {
            var entry = new DeleteEntry(
                    lake.store.locationOf(each.upload.key()),
                    each.upload.body().size(),
                    each.data.location(),
                    id,
                    sequence);
            entries.put(entry.dataLocation(), entry);
            gained = gained.plus(entry.counts());
            changedSpecs.add(each.data.specId());
            commit.include(each.upload);
            lake.deletes.remember(entry, each.rows);
        }
        for (int specId : changedSpecs) {
            manifests.stream()
                    .filter(manifest -> manifest.partitionSpecId() == specId)
                    .forEach(manifest -> replaced.add(manifest.path()));
            manifests.removeIf(manifest -> manifest.partitionSpecId() == specId);
            relist(commit, specId, id, sequence);
        }
        replaced.forEach(lake.deletes::forget);
        leaving.forEach(lake.keys::forget);
        commit.manifests().stream()
                .filter(manifest -> !summary.isAppend() && !kept.contains(manifest))
                .forEach(manifest -> lake.versions.forget(table, manifest));

        Hidden total = commit.parentSummary().hidden().plus(gained).minus(removed);
        commit.replaceDeletes(manifests);
        commit.addSnapshot(
                id,
                kept,
                added,
                summary.hiding(
                        total,
                        gained,
                        removed,
                        replaced.stream().map(lake.store::keyOf).toList()));
    }

    private void relist(Commit commit, int specId, long id, long sequence) {
        List<DeleteEntry> own = entries.values().stream()
                .filter(entry -> dataOf(entry).specId() == specId)
                .toList();
        if (own.isEmpty()) {
            return;
        }
        Manifests.Written written = lake.manifests.write(
                lake.specs.of(table).byId(specId),
                Iterators.map(own.iterator(), entry -> entry.listedBy(id, dataOf(entry))),
                Manifest.Kind.DELETES,
                FileSchemas.UNNAMED,
                keyPrefix + "e" + manifestsWritten++);
        commit.include(written.upload());
        manifests.add(written.manifest().addedBy(id, sequence));
        lake.deletes.remember(written.manifest(), own);
    }

    private DataFile dataOf(DeleteEntry entry) {
        DataFile data = dataFiles.get(entry.dataLocation());
        if (data == null) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, entry.location() + " hides rows of a data file that its table lacks");
        }
        return data;
    }
}
