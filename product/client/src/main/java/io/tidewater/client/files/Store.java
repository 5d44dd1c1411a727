package io.tidewater.client.files;

import io.tidewater.api.scan.FilePart;
import io.tidewater.api.scan.FileSource;
import io.tidewater.parquet.Excerpt;
import io.tidewater.parquet.Footer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** One client's way to the store, by signed URLs alone: it sends no token, and has no keys. Thread-safe. */
public final class Store {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

    /** How long a store that could not be reached is left alone. */
    private static final Duration LEFT_ALONE = Duration.ofMinutes(30);

    private static final int REQUESTS_AT_ONCE = 16;

    private final FileSource chosen;
    private final @Nullable Path caFile;
    private final Executor threads = Threads.upTo(REQUESTS_AT_ONCE, "tidewater-fetch");
    private final CompletableFuture<Boolean> connected = new CompletableFuture<>();
    private volatile long tryAgainNanos = System.nanoTime();
    private @Nullable SSLSocketFactory tls;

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

    /** The part's file. Requests that have not begun when it fails or is cancelled are not sent. */
    CompletableFuture<byte[]> fetch(FilePart part) {
        String url = part.url();
        if (url == null) {
            return CompletableFuture.completedFuture(part.bytes());
        }
        byte[] file = Excerpt.frame(
                part.ranges().stream().mapToInt(FilePart.Range::length).sum(), part.bytes());
        var whole = new CompletableFuture<byte[]>();
        var left = new AtomicInteger(part.ranges().size());
        int at = Footer.MAGIC_BYTES;
        for (FilePart.Range range : part.ranges()) {
            int start = at;
            at += range.length();
            threads.execute(() -> {
                try {
                    if (!whole.isDone()) {
                        read(url, range, file, start);
                    }
                    if (left.decrementAndGet() == 0) {
                        whole.complete(file);
                    }
                } catch (IOException | GeneralSecurityException | RuntimeException | Error e) {
                    whole.completeExceptionally(e);
                }
            });
        }
        if (!connected.isDone()) {
            // The connect timeout does not cover the look-up of a name, which hangs where there is no way out.
            connected
                    .copy()
                    .orTimeout(CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(whole::completeExceptionally);
        }
        return whole;
    }

    private void read(String url, FilePart.Range range, byte[] into, int at)
            throws IOException, GeneralSecurityException {
        if (!(URI.create(url).toURL().openConnection() instanceof HttpURLConnection request)) {
            throw new IOException("a file's URL must be http or https");
        }
        if (request instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(tls());
        }
        request.setInstanceFollowRedirects(false);
        request.setUseCaches(false);
        request.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
        request.setReadTimeout((int) LONGEST_SILENCE.toMillis());
        String bytes = range.offset() + "-" + (range.offset() + range.length() - 1);
        request.setRequestProperty("Range", "bytes=" + bytes);
        try {
            request.connect();
            connected.complete(true);
            if (request.getResponseCode() != HttpURLConnection.HTTP_PARTIAL
                    || !String.valueOf(request.getHeaderField("Content-Range")).startsWith("bytes " + bytes + "/")) {
                throw new IOException("the store answered " + request.getResponseCode() + ", and not with the range");
            }
            try (InputStream body = request.getInputStream()) {
                if (body.readNBytes(into, at, range.length()) < range.length()) {
                    throw new IOException("the store's answer was cut short");
                }
            }
        } catch (IOException e) {
            request.disconnect();
            throw e;
        }
    }

    private synchronized SSLSocketFactory tls() throws IOException, GeneralSecurityException {
        if (tls == null) {
            String bundle = System.getenv("AWS_CA_BUNDLE");
            tls = Trust.alsoIn(Stream.of(caFile, bundle == null || bundle.isBlank() ? null : Path.of(bundle))
                    .filter(Objects::nonNull)
                    .toList());
        }
        return tls;
    }
}
