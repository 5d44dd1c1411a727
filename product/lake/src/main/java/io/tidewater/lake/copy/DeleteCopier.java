package io.tidewater.lake.copy;

import io.tidewater.api.time.Futures;
import io.tidewater.core.port.BaseCopier.File;
import io.tidewater.core.port.BaseCopier.Origin;
import io.tidewater.core.port.BaseCopier.Target;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.deletes.DeleteFiles;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.object.LakeStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.avro.generic.GenericRecord;

/** Writes a version's delete files again at a target, since each holds the location of its data file. Thread-safe. */
final class DeleteCopier {

    /** The version's delete manifests, and the delete file of each data file that has one, by that file's key. */
    record Listing(Map<Manifest, byte[]> manifests, Map<String, File> byDataKey) {

        static CompletableFuture<Listing> fetch(List<Manifest> listed, Origin origin, Executor executor) {
            List<Manifest> own = listed.stream()
                    .filter(manifest -> manifest.is(Manifest.Kind.DELETES))
                    .toList();
            return LakeStore.inTurns(own, manifest -> origin.fetch(LakeStore.keyIn(manifest.path())))
                    .thenApplyAsync(
                            contents -> {
                                var listing = new Listing(new LinkedHashMap<>(), new HashMap<>());
                                for (int i = 0; i < own.size(); i++) {
                                    listing.manifests.put(own.get(i), contents.get(i));
                                    for (DeleteEntry entry : DeleteEntry.allIn(contents.get(i))) {
                                        listing.byDataKey.put(
                                                LakeStore.keyIn(entry.dataLocation()),
                                                new File(
                                                        LakeStore.keyIn(entry.location()),
                                                        entry.counts().rows(),
                                                        entry.sizeBytes()));
                                    }
                                }
                                return listing;
                            },
                            executor);
        }
    }

    private final Origin origin;
    private final Target target;
    private final Executor executor;

    /** By the original's key. */
    private final Map<String, Copied> copies = new ConcurrentHashMap<>();

    private record Copied(String location, long sizeBytes, String dataLocation) {}

    DeleteCopier(Origin origin, Target target, Executor executor) {
        this.origin = origin;
        this.target = target;
        this.executor = executor;
    }

    /**
     * As {@link Target#copy}, for a data file with its delete file. If that is lost, nobody can tell which of the data file's rows
     * stand, so the data file is left out too.
     */
    CompletableFuture<Boolean> copy(File data) {
        File deletes = data.deletes();
        if (deletes == null) {
            return target.copy(data);
        }
        return origin.fetch(deletes.key())
                .handleAsync(
                        (bytes, failure) -> {
                            if (failure != null) {
                                target.doWithout(data.visibleRows(), failure);
                                return Futures.completed(false);
                            }
                            return target.copy(data)
                                    .thenComposeAsync(
                                            kept -> kept
                                                    ? write(data, deletes, bytes)
                                                            .thenApply(_ -> true)
                                                    : Futures.completed(false),
                                            executor);
                        },
                        executor)
                .thenCompose(kept -> kept);
    }

    private CompletableFuture<Void> write(File data, File deletes, byte[] bytes) {
        String dataLocation = target.locationOf(target.keyFor(data.key()));
        Upload upload = DeleteFiles.write(
                DeleteEntry.Counts.stemOf(target.keyFor(deletes.key())),
                dataLocation,
                DeleteFiles.read(deletes.key(), data.rows(), bytes));
        copies.put(
                deletes.key(),
                new Copied(target.locationOf(upload.key()), upload.body().size(), dataLocation));
        return target.store(upload.key(), upload.bytes());
    }

    /** Makes an entry of a delete manifest name the copy. Returns false if there is none, since its data file was left out. */
    boolean adopt(GenericRecord file) {
        Copied copy = copies.get(LakeStore.keyIn(file.get("file_path").toString()));
        if (copy == null) {
            return false;
        }
        file.put("file_path", copy.location);
        file.put("file_size_in_bytes", copy.sizeBytes);
        for (String bounds : List.of("lower_bounds", "upper_bounds")) {
            ((GenericRecord) ((List<?>) file.get(bounds)).getFirst())
                    .put("value", ByteBuffer.wrap(copy.dataLocation.getBytes(StandardCharsets.UTF_8)));
        }
        return true;
    }
}
