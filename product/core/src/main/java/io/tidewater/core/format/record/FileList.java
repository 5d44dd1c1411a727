package io.tidewater.core.format.record;

import io.tidewater.api.table.DataFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The data files of one {@link StagedBatch}. */
public record FileList(List<SavedMerge.SavedFile> files) {
    public static final String SUFFIX = "files.list";

    public static byte[] encode(List<DataFile> files, int level) {
        return Envelope.FILE_LIST.write(
                new FileList(files.stream().map(SavedMerge.SavedFile::of).toList()), level);
    }

    public static List<DataFile> decode(String key, byte[] bytes) {
        return Envelope.FILE_LIST.read(key, bytes, FileList.class).files().stream()
                .map(SavedMerge.SavedFile::restore)
                .toList();
    }

    public static CompletableFuture<List<DataFile>> fetch(ObjectStore store, String key, Executor decoding) {
        return store.get(key).thenApplyAsync(bytes -> decode(key, bytes), decoding);
    }
}
