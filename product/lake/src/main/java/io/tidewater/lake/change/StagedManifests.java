package io.tidewater.lake.change;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Lists a transaction's staged files in manifests, and stores each once it is full, so that few files' details are held. Used once. */
final class StagedManifests {
    private static final int BATCHES_AT_ONCE = 16;
    private static final long DETAIL_BYTES_IN_A_MANIFEST = 2 << 20;

    /** Writes the manifests of some files, under keys that start with the given text. */
    interface Writer {
        List<Manifests.Written> write(List<DataFile> files, String keyPrefix);
    }

    /** The stored manifests, and what they list. */
    record Listed(List<Manifest> manifests, Summary.Amount amount) {}

    private final Writer writer;
    private final String keyPrefix;
    private final Sink sink;
    private final Executor executor;
    private final List<Manifest> stored = new ArrayList<>();
    private final List<DataFile> unlisted = new ArrayList<>();
    private long unlistedBytes;
    private Summary.Amount amount = Summary.Amount.ofEncoded(List.of());

    StagedManifests(Writer writer, String keyPrefix, Sink sink, Executor executor) {
        this.writer = writer;
        this.keyPrefix = keyPrefix;
        this.sink = sink;
        this.executor = executor;
    }

    CompletableFuture<Listed> list(TableChange.Commit commit) {
        CompletableFuture<Void> done = Futures.done();
        for (var some : commit.batches().stream()
                .gather(Gatherers.windowFixed(BATCHES_AT_ONCE))
                .toList()) {
            done = done.thenCompose(
                    _ -> takeInOrder(some.stream().map(Supplier::get).toList()));
        }
        return done.thenComposeAsync(_ -> flush(), executor).thenApply(_ -> new Listed(List.copyOf(stored), amount));
    }

    private CompletableFuture<Void> takeInOrder(List<CompletableFuture<List<DataFile>>> reads) {
        CompletableFuture<Void> done = Futures.done();
        for (CompletableFuture<List<DataFile>> read : reads) {
            done = done.thenCompose(_ -> read).thenComposeAsync(this::take, executor);
        }
        return done;
    }

    private CompletableFuture<Void> take(List<DataFile> files) {
        unlisted.addAll(files);
        unlistedBytes += files.stream()
                .mapToLong(file -> file.key().length() + file.details().length)
                .sum();
        return unlistedBytes < DETAIL_BYTES_IN_A_MANIFEST ? Futures.done() : flush();
    }

    private CompletableFuture<Void> flush() {
        List<Manifests.Written> written = writer.write(unlisted, keyPrefix + stored.size());
        written.forEach(each -> stored.add(each.manifest()));
        amount = amount.plus(Summary.Amount.ofEncoded(unlisted));
        unlisted.clear();
        unlistedBytes = 0;
        return sink.store(written.stream().map(Manifests.Written::upload).toList());
    }
}
