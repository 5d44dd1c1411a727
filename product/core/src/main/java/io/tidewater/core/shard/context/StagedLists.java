package io.tidewater.core.shard.context;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lists of staged batches' files. A job usually commits as soon as it has staged, so the lists that the shard has just stored
 * are kept for a moment, which saves that commit a trip to the store. A key only ever has one content. Thread-safe.
 */
public final class StagedLists {
    /** The lists of a few hundred ordinary batches. */
    private static final int MOST_BYTES = 256 << 10;

    private static final long KEEP_NANOS = Duration.ofSeconds(5).toNanos();

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Kept(byte[] list, long sinceNanos) {}

    private final Environment env;
    private final SequencedMap<String, Kept> kept = new LinkedHashMap<>();
    private long bytes;

    StagedLists(Environment env) {
        this.env = env;
    }

    /** Takes a list that the store has confirmed. */
    public synchronized void stored(String key, byte[] list) {
        kept.put(key, new Kept(list, env.loop().nanoTime()));
        bytes += list.length;
        trim();
    }

    public CompletableFuture<List<DataFile>> fetch(String key) {
        byte[] list = find(key);
        return list == null
                ? FileList.fetch(env.store(), key, env.background())
                : Futures.supplyAsync(() -> FileList.decode(key, list), env.background());
    }

    private synchronized byte @Nullable [] find(String key) {
        trim();
        Kept found = kept.get(key);
        return found == null ? null : found.list;
    }

    private void trim() {
        long now = env.loop().nanoTime();
        while (!kept.isEmpty() && (bytes > MOST_BYTES || now - kept.firstEntry().getValue().sinceNanos > KEEP_NANOS)) {
            bytes -= kept.pollFirstEntry().getValue().list.length;
        }
    }
}
