package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.Iterators;
import io.tidewater.core.Projections;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Rewrite;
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
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.parquet.ParquetReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** The slow part of a round of maintenance: compacts what the {@link Policy} picks, and folds the manifests. */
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

    public CompletableFuture<Rewrite> rewrite(
            TableDefinition table, PartitionSpec spec, Contents base, String keyPrefix) {
        Metadata metadata = base.parseMetadata();
        if (table.schemaId() < metadata.currentSchemaId()) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT, "rewriting " + table.name() + " in an old schema would lose columns");
        }
        List<Manifest> folded = Policy.manifestsToFold(table, base.manifests());
        int specId = folded.isEmpty() ? spec.specId() : folded.getFirst().partitionSpecId();
        var round = new Round(table, DisputedPartitions.specOf(spec, specId), metadata, folded, keyPrefix);
        return manifests.fetchFiles(round.folded, spec).thenComposeAsync(round::run, executor);
    }

    private final class Round {
        private final TableDefinition table;
        private final PartitionSpec spec;
        private final Metadata metadata;
        private final List<Manifest> folded;
        private final String keyPrefix;

        Round(TableDefinition table, PartitionSpec spec, Metadata metadata, List<Manifest> folded, String keyPrefix) {
            this.table = table;
            this.spec = spec;
            this.metadata = metadata;
            this.folded = folded;
            this.keyPrefix = keyPrefix;
        }

        CompletableFuture<Rewrite> run(Entries entries) {
            List<DataFile> files = entries.withoutStatistics();
            Plan plan = Policy.plan(files);
            return store.fetchAll(keysOf(plan.inputs()))
                    .thenCombineAsync(
                            history.tidy(metadata, keyPrefix),
                            (contents, tidied) -> {
                                var encoder = new DataFileEncoder(spec, keyPrefix + "c");
                                Plan done = compact(plan, contents, encoder);
                                return fold(entries, files, done, encoder.finish(), tidied);
                            },
                            executor);
        }

        /** Gives the part of the plan that was carried out. */
        private Plan compact(Plan plan, List<byte[]> fetched, DataFileEncoder encoder) {
            var contents = new HashMap<String, byte[]>();
            plan.inputs().forEach(file -> contents.put(file.location(), fetched.get(contents.size())));
            Function<DataFile, byte[]> bytesOf = file -> Objects.requireNonNull(contents.get(file.location()));
            var widths =
                    new Widths(table, file -> open(file, bytesOf.apply(file)).highestId());
            var joined = new ArrayList<List<DataFile>>();
            for (List<DataFile> planned : plan.groups()) {
                for (Widths.Group group : widths.divide(planned)) {
                    Iterator<RowBatch> rows = Iterators.flatMap(
                            group.files().iterator(), file -> rowsOf(file, bytesOf.apply(file), group.schema()));
                    if (encoder.addPartition(Policy.partitionOf(planned.getFirst()), group.schema(), rows)) {
                        joined.add(group.files());
                    }
                }
            }
            return new Plan(joined, plan.more() && !joined.isEmpty());
        }

        private ParquetReader open(DataFile file, byte[] bytes) {
            return ParquetReader.ofDataFile(store.keyOf(file.location()), file.recordCount(), bytes);
        }

        private Iterator<RowBatch> rowsOf(DataFile file, byte[] bytes, Schema schema) {
            return Iterators.flatMap(
                    open(file, bytes).batches(schema, bytes), batch -> Projections.inSlices(batch, schema));
        }

        private Rewrite fold(
                Entries entries, List<DataFile> files, Plan plan, Encoded compacted, History.Change tidied) {
            List<DataFile> removed = plan.inputs();
            Entries compactedEntries = manifests.describe(spec, compacted.files());
            List<DataFile> added = compactedEntries.withoutStatistics();
            if (Amount.of(added).rows() != Amount.of(removed).rows()) {
                throw new IllegalStateException("compacting " + Amount.of(removed) + " gave " + Amount.of(added));
            }
            var working = new ArrayList<>(files);
            working.removeAll(new HashSet<>(removed));
            working.addAll(added);
            // Files that are waiting for the next round must not be settled before it.
            List<DataFile> settled = plan.more() ? List.of() : Policy.filesToSettle(working, folded);
            working.removeAll(new HashSet<>(settled));

            Entries all = entries.followedBy(compactedEntries);
            var written = new ArrayList<Manifests.Written>();
            if (!settled.isEmpty()) {
                written.add(write(all, settled, List.of(), Kind.SETTLED));
            }
            if (!working.isEmpty() || !removed.isEmpty()) {
                written.add(write(all, working, removed, Kind.WORKING));
            }
            var uploads = new ArrayList<>(compacted.uploads());
            written.forEach(manifest -> uploads.add(manifest.upload()));
            uploads.addAll(tidied.uploads());
            var replaced = new ArrayList<>(keysOf(removed));
            folded.forEach(manifest -> replaced.add(store.keyOf(manifest.path())));
            return new PreparedRewrite(
                    commits,
                    SnapshotIds.ofRewriteOf(metadata),
                    uploads,
                    folded,
                    written.stream().map(Manifests.Written::manifest).toList(),
                    Amount.of(removed),
                    Amount.of(added),
                    replaced,
                    tidied,
                    plan.more());
        }

        private Manifests.Written write(Entries all, List<DataFile> live, List<DataFile> removed, Kind kind) {
            Set<String> kept = locationsOf(live);
            Set<String> gone = locationsOf(removed);
            Entries chosen = all.filter(file -> kept.contains(file.location()) || gone.contains(file.location()));
            Iterator<ManifestEntry> entries = Iterators.map(
                    chosen.iterator(),
                    file -> gone.contains(file.location())
                            ? ManifestEntry.replaced(file, metadata)
                            : ManifestEntry.folded(file, metadata));
            return manifests.write(spec, entries, kind, keyPrefix);
        }
    }

    private static Set<String> locationsOf(List<DataFile> files) {
        return files.stream().map(DataFile::location).collect(Collectors.toSet());
    }

    private List<String> keysOf(List<DataFile> files) {
        return files.stream().map(file -> store.keyOf(file.location())).toList();
    }
}
