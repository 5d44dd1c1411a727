package io.tidewater.client.files;

import io.tidewater.api.scan.FilePart;
import io.tidewater.api.scan.FileSource;
import io.tidewater.client.http.RangeReader;
import io.tidewater.parquet.Excerpt;
import io.tidewater.parquet.Footer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's way to the store, by signed URLs alone: it sends no token, and has no keys. Thread-safe. */
public final class Store {

    /** How long a store that could not be reached is left alone. */
    private static final Duration LEFT_ALONE = Duration.ofMinutes(30);

    private final FileSource chosen;
    private final @Nullable Path caFile;
    private volatile long tryAgainNanos = System.nanoTime();
    private @Nullable RangeReader reader;

    /** @param caFile trusted besides the JDK's authorities and those in {@code AWS_CA_BUNDLE} */
    public Store(FileSource chosen, @Nullable Path caFile) {
        this.chosen = chosen;
        this.caFile = caFile;
    }

    /** Where a scan that begins now gets its files. */
    public FileSource source() {
        return chosen == FileSource.STORE && System.nanoTime() - tryAgainNanos < 0 ? FileSource.NODE : chosen;
    }

    void leaveAlone() {
        tryAgainNanos = System.nanoTime() + LEFT_ALONE.toNanos();
    }

    /** The part's file. If one of its requests fails, or it is cancelled, the others are given up. */
    CompletableFuture<byte[]> fetch(FilePart part) {
        String url = part.url();
        if (url == null) {
            return CompletableFuture.completedFuture(part.bytes());
        }
        byte[] file = Excerpt.frame(
                part.ranges().stream().mapToInt(FilePart.Range::length).sum(), part.bytes());
        var whole = new CompletableFuture<byte[]>();
        var reads = new ArrayList<CompletableFuture<?>>();
        int at = Footer.MAGIC_BYTES;
        try {
            for (FilePart.Range range : part.ranges()) {
                reads.add(reader().read(url, range.offset(), ByteBuffer.wrap(file, at, range.length())));
                at += range.length();
            }
        } catch (RuntimeException unusable) {
            whole.completeExceptionally(unusable);
        }
        reads.forEach(read -> read.handle((filled, thrown) -> thrown != null && whole.completeExceptionally(thrown)));
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)).thenRun(() -> whole.complete(file));
        whole.whenComplete((bytes, thrown) -> reads.forEach(read -> read.cancel(false)));
        return whole;
    }

    /** A cluster's own authority may have certified its store too, and a public one usually has. */
    private synchronized RangeReader reader() {
        if (reader == null) {
            String bundle = System.getenv("AWS_CA_BUNDLE");
            reader = new RangeReader(Stream.of(caFile, bundle == null || bundle.isBlank() ? null : Path.of(bundle))
                    .filter(Objects::nonNull)
                    .toList());
        }
        return reader;
    }
}
