package io.tidewater.lake.keys;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.deletes.DeleteReader;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.stamp.FileStamps;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Lists the files of a version. Every commit needs them all, so it keeps what it has read of each manifest. Thread-safe. */
final class KeyedVersions {

    private static final Duration KEEP = Duration.ofHours(2);

    /** A file's partition is read as the schema types it, and a later schema may have widened its column. */
    private record Read(String manifest, int schemaId) {}

    private final LakeStore store;
    private final PartitionSpecs specs;
    private final DeleteReader deletes;
    private final Executor executor;
    private final Cache<Read, List<KeyedFile>> listed;

    KeyedVersions(LakeStore store, PartitionSpecs specs, DeleteReader deletes, Executor executor, long cacheBytes) {
        this.store = store;
        this.specs = specs;
        this.deletes = deletes;
        this.executor = executor;
        this.listed = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes)
                .weigher((Read _, List<KeyedFile> files) -> 300 + 700 * files.size())
                .expireAfterAccess(KEEP)
                .build();
    }

    CompletableFuture<KeyedVersion> open(TableDefinition table, List<Manifest> data, List<Manifest> deleteManifests) {
        List<Manifest> withFiles =
                data.stream().filter(manifest -> manifest.files() > 0).toList();
        return LakeStore.inTurns(withFiles, manifest -> filesOf(table, manifest))
                .thenCombine(deletes.indexOf(deleteManifests), (files, index) -> {
                    var byManifest = new LinkedHashMap<Manifest, List<KeyedFile>>();
                    for (int i = 0; i < files.size(); i++) {
                        byManifest.put(withFiles.get(i), files.get(i));
                    }
                    return new KeyedVersion(byManifest, deleteManifests, index);
                });
    }

    private CompletableFuture<List<KeyedFile>> filesOf(TableDefinition table, Manifest manifest) {
        List<KeyedFile> held = listed.getIfPresent(new Read(manifest.path(), table.schemaId()));
        return held != null
                ? Futures.completed(held)
                : store.fetch(store.keyOf(manifest.path()))
                        .thenApplyAsync(bytes -> read(table, manifest, bytes), executor);
    }

    /** Each of the manifest's entries must have a sequence number, or the manifest must. */
    List<KeyedFile> read(TableDefinition table, Manifest manifest, byte[] bytes) {
        List<KeyedFile> files = KeyedFile.allOf(
                KeyColumns.of(table),
                Manifests.parse(manifest, bytes, specs.of(table)),
                file -> FileStamps.of(file).newest());
        remember(table, manifest, files);
        return files;
    }

    void remember(TableDefinition table, Manifest manifest, List<KeyedFile> files) {
        listed.put(new Read(manifest.path(), table.schemaId()), files);
    }

    /** Makes room, since a new version no longer has the manifest. */
    void forget(TableDefinition table, Manifest manifest) {
        listed.invalidate(new Read(manifest.path(), table.schemaId()));
    }
}
