package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.Iterators;
import io.tidewater.core.port.Erasure;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Outcome;
import io.tidewater.core.port.Lake.Task;
import io.tidewater.core.port.Lake.Unchanged;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.commit.VersionCache.Contents;
import io.tidewater.lake.history.History;
import io.tidewater.lake.iceberg.DisputedPartitions;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifest.Kind;
import io.tidewater.lake.iceberg.ManifestEntry;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.SnapshotIds;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.maintenance.Policy.Plan;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.merge.FilePart;
import io.tidewater.lake.object.LakeStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * The slow part of a round of maintenance: rewrites the files that the {@link Policy} picks, without any rows that are
 * being erased, and folds their manifests. A round either compacts, or takes the next files of an erasure.
 */
public final class Rewriter {
    private final LakeStore store;
    private final Manifests manifests;
    private final Commit.Factory commits;
    private final History history;
    private final Executor executor;

    public Rewriter(LakeStore store, Manifests manifests, Commit.Factory commits, History history, Executor executor) {
        this.store = store;
        this.manifests = manifests;
        this.commits = commits;
        this.history = history;
        this.executor = executor;
    }

    public CompletableFuture<Outcome> rewrite(
            TableDefinition table, PartitionSpec spec, Contents base, Task task, String keyPrefix) {
        return new Round(table, spec, base, task, keyPrefix).run();
    }

    private final class Round {
        private final Schema schema;
        private final PartitionSpec tableSpec;
        private final Metadata metadata;
        private final Task task;
        private final String keyPrefix;
        private final @Nullable Eraser eraser;
        private final boolean compacts;
        private final List<Manifest> folded;
        private final List<Manifest> spent;
        private final PartitionSpec spec;

        Round(TableDefinition table, PartitionSpec tableSpec, Contents base, Task task, String keyPrefix) {
            this.schema = table.schema();
            this.tableSpec = tableSpec;
            this.metadata = base.parseMetadata();
            this.task = task;
            this.keyPrefix = keyPrefix;
            if (table.schemaId() < metadata.currentSchemaId()) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "rewriting " + table.name() + " in an old schema would lose columns");
            }
            List<Manifest> all = base.manifests();
            Erasure erasure = task.erasure();
            eraser = erasure == null
                    ? null
                    : new Eraser(
                            erasure,
                            task.progress(),
                            tableSpec,
                            all,
                            metadata.properties(),
                            store.locationOf(keyPrefix.substring(0, keyPrefix.lastIndexOf('/') + 1)));
            compacts = eraser == null || (task.progress().compactsNext() && Policy.isDue(table, all, 0));
            folded = eraser == null || compacts
                    ? Policy.manifestsToFold(all)
                    : Policy.manifestsToSearch(
                            all.stream().filter(eraser::hasWorkIn).toList());
            spent = all.stream().filter(manifest -> manifest.is(Kind.REMOVED)).toList();
            spec = folded.isEmpty()
                    ? tableSpec
                    : DisputedPartitions.specOf(tableSpec, folded.getFirst().partitionSpecId());
        }

        CompletableFuture<Outcome> run() {
            return manifests.fetchEach(folded, tableSpec).thenComposeAsync(this::read, executor);
        }

        private CompletableFuture<Outcome> read(List<Entries> listed) {
            Entries entries = Entries.concat(listed);
            List<DataFile> files = entries.withoutStatistics();
            if (eraser != null) {
                IntStream.range(0, folded.size()).forEach(i -> eraser.open(folded.get(i), listed.get(i)));
            }
            Plan plan = eraser == null || compacts
                    ? Policy.plan(files, Policy.agesOf(entries, task.expiry()))
                    : Policy.planErasing(files.stream().filter(eraser::suspects).toList(), eraser::dooms);
            return store.fetchAll(keysOf(plan.inputs()))
                    .thenComposeAsync(
                            contents -> {
                                var removed = new ArrayList<DataFile>();
                                Encoded written = encode(plan, contents.iterator(), removed);
                                if (eraser != null && !compacts && removed.isEmpty()) {
                                    IntStream.range(0, folded.size())
                                            .forEach(i -> eraser.close(
                                                    folded.get(i), listed.get(i).withoutStatistics()));
                                    return CompletableFuture.completedFuture(new Unchanged(eraser.progress(true)));
                                }
                                return history.tidy(metadata, keyPrefix, task.nowMillis())
                                        .thenApplyAsync(
                                                tidied -> fold(entries, files, removed, written, plan.more(), tidied),
                                                executor);
                            },
                            executor);
        }

        /** Adds to {@code removed} the files that the result stands in for. */
        private Encoded encode(Plan plan, Iterator<byte[]> contents, List<DataFile> removed) {
            var encoder = new DataFileEncoder(schema, spec, keyPrefix + "c");
            for (List<DataFile> group : plan.groups()) {
                DataFile first = group.getFirst();
                List<byte[]> bytes = group.stream().map(_ -> contents.next()).toList();
                if (eraser == null || compacts || eraser.findsRowsIn(keyOf(first), first, bytes.getFirst())) {
                    removed.addAll(group);
                    encoder.addPartition(
                            Policy.partitionOf(first),
                            Iterators.flatMap(
                                    IntStream.range(0, group.size()).iterator(),
                                    i -> rowsOf(group.get(i), bytes.get(i))));
                }
            }
            if (eraser != null) {
                plan.dropped().forEach(eraser::drop);
                removed.addAll(plan.dropped());
            }
            return encoder.finish();
        }

        private Iterator<? extends FilePart> rowsOf(DataFile file, byte[] bytes) {
            return eraser == null
                    ? FilePart.read(keyOf(file), file, bytes, schema)
                    : eraser.sift(keyOf(file), file, bytes, schema);
        }

        private Outcome fold(
                Entries entries,
                List<DataFile> files,
                List<DataFile> removed,
                Encoded encoded,
                boolean more,
                History.Change tidied) {
            Entries encodedEntries = manifests.describe(spec, encoded.files());
            List<DataFile> added = encodedEntries.withoutStatistics();
            long erased = eraser == null ? 0 : eraser.erasedNow();
            if (Amount.of(added).rows() + erased != Amount.of(removed).rows()) {
                throw new IllegalStateException(
                        "rewriting " + Amount.of(removed) + " without " + erased + " rows gave " + Amount.of(added));
            }
            var working = new ArrayList<>(files);
            working.removeAll(new HashSet<>(removed));
            working.addAll(added);
            // Files that are waiting for the next round must not be settled before it.
            List<DataFile> settled = !folded.isEmpty() && folded.getFirst().is(Kind.SETTLED)
                    ? List.copyOf(working)
                    : more || !compacts ? List.of() : Policy.filesToSettle(working, folded);
            working.removeAll(new HashSet<>(settled));

            Entries all = Entries.concat(List.of(entries, encodedEntries));
            var written = new ArrayList<Manifests.Written>();
            write(all, settled, List.of(), Kind.SETTLED, written);
            write(all, working, erased == 0 ? removed : List.of(), Kind.WORKING, written);
            write(all, List.of(), erased == 0 ? List.of() : removed, Kind.REMOVED, written);
            var uploads = new ArrayList<>(encoded.uploads());
            written.forEach(manifest -> uploads.add(manifest.upload()));
            uploads.addAll(tidied.uploads());
            var oldManifests = new ArrayList<>(folded);
            oldManifests.addAll(spent);
            var replaced = new ArrayList<>(keysOf(removed));
            oldManifests.forEach(manifest -> replaced.add(store.keyOf(manifest.path())));
            return new PreparedRewrite(
                    commits,
                    history,
                    SnapshotIds.ofRewriteOf(metadata),
                    uploads,
                    oldManifests,
                    written.stream().map(Manifests.Written::manifest).toList(),
                    Amount.of(removed),
                    Amount.of(added),
                    replaced,
                    tidied.with(eraser == null ? Map.of() : eraser.properties()),
                    eraser == null ? Erasure.Progress.NOT_BEGUN : eraser.progress(!compacts),
                    more || erased > 0);
        }

        private void write(
                Entries all, List<DataFile> live, List<DataFile> removed, Kind kind, List<Manifests.Written> written) {
            if (live.isEmpty() && removed.isEmpty()) {
                return;
            }
            Set<String> kept = locationsOf(live);
            Set<String> gone = locationsOf(removed);
            Entries chosen = all.filter(file -> kept.contains(file.location()) || gone.contains(file.location()));
            Iterator<ManifestEntry> entries = Iterators.map(
                    chosen.iterator(),
                    file -> gone.contains(file.location())
                            ? ManifestEntry.replaced(file, metadata)
                            : ManifestEntry.folded(file, metadata));
            written.add(manifests.write(spec, entries, kind, keyPrefix));
            if (eraser != null) {
                eraser.close(written.getLast().manifest(), live);
            }
        }
    }

    private static Set<String> locationsOf(List<DataFile> files) {
        return files.stream().map(DataFile::location).collect(Collectors.toSet());
    }

    private String keyOf(DataFile file) {
        return store.keyOf(file.location());
    }

    private List<String> keysOf(List<DataFile> files) {
        return files.stream().map(this::keyOf).toList();
    }
}
