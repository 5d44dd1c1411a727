package io.tidewater.store.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.tidewater.store.http.Answer.NO_BODY;

import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.api.bytes.Body;
import io.tidewater.store.Bucket;
import io.tidewater.store.StoreTime;
import io.tidewater.store.Transfer;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * The requests that every store takes in nearly the same form. A subclass says how its cloud signs them, makes a write conditional
 * and lists keys. The clouds' own clients cost several times the CPU. Objects go up in one PUT, which each allows up to about 5 GB.
 */
public abstract class HttpBucket implements Bucket {
    protected static final SortedMap<String, String> NO_QUERY = Collections.emptySortedMap();

    /** A read of so little checks that an object is there, as a log does beside each write. */
    private static final int GLANCE_BYTES = 16;

    protected final StoreUrl url;
    protected final ObjectTransport.Host host;
    protected final String scheme;
    protected final String authority;

    /** The bucket's path, encoded and ending with a slash. */
    private final String root;

    private final StoreClock clock = new StoreClock();

    /** What an answer means. */
    protected interface Reading<T> {
        T read(Answer answer) throws IOException;
    }

    /** @param bucket the bucket's own HTTP URL, which ends with a slash */
    protected HttpBucket(StoreUrl url, URI bucket, ObjectTransport transport) {
        this.url = url;
        this.host = transport.hostOf(bucket);
        boolean usualPort = SdkHttpUtils.isUsingStandardPort(bucket.getScheme(), bucket.getPort());
        this.authority = usualPort ? bucket.getHost() : bucket.getRawAuthority();
        this.scheme = bucket.getScheme();
        this.root = bucket.getRawPath();
    }

    /** Where the store is, unless it is AWS's own. */
    public abstract Optional<URI> endpoint();

    /** The properties with which Iceberg's readers find this bucket. They hold no secret. */
    public abstract Map<String, String> readerSettings();

    /** Whether this process holds a key that signs URLs. Once true, it stays so. */
    public abstract boolean signsUrls();

    /** The same, once any request for such a key has ended. */
    public CompletableFuture<Boolean> urlKeySettled() {
        return CompletableFuture.completedFuture(signsUrls());
    }

    /** The query with which anyone may GET the object, whole or in ranges, for so long. */
    protected abstract String queryToRead(String key, Duration life);

    /**
     * Signs a request. It runs on a socket's loop, and must not wait.
     *
     * @param path encoded
     * @param headers with names in lower case, which this may add to
     */
    protected abstract RequestHead sign(
            HttpMethod method, String path, SortedMap<String, String> query, SortedMap<String, String> headers);

    /** Adds a write's own headers, and gives its checksum. With that, the store refuses a damaged body instead of acknowledging it. */
    protected abstract String describeWrite(Body body, boolean ifAbsent, SortedMap<String, String> headers);

    /** Throws unless the store has kept a body with this checksum. */
    protected abstract void expectStored(Answer answer, String checksum) throws IOException;

    /** Whether this answer to a put-if-absent says that the key exists. */
    protected boolean isTaken(Answer answer) {
        return answer.status() == 412;
    }

    protected abstract Listing listing();

    /** Sees every answer first. */
    protected void heard(Answer answer) {}

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return put(key, Body.of(bytes));
    }

    @Override
    public CompletableFuture<Void> put(String key, Body body) {
        var put = new Put(key, body);
        return read(host.sendInBulk(key, put::always, body), put::stored);
    }

    @Override
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        var put = new Put(key, Body.of(bytes));
        return read(host.sendPromptly(put::always, bytes), put::stored);
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        var put = new Put(key, Body.of(bytes));
        return read(host.sendPromptly(put::ifAbsent, bytes), put::created);
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsentSlowly(
            String key, byte[] bytes, Supplier<CompletableFuture<?>> pause) {
        var put = new Put(key, Body.of(bytes));
        return read(host.sendSlowly(put::ifAbsent, bytes, pause), put::created);
    }

    /** For testing a store: a put whose body was changed on its way, to other bytes of the same length. */
    public CompletableFuture<Void> putDamaged(String key, byte[] meant, byte[] sent) {
        Put put = putOf(key, meant);
        return read(host.sendPromptly(put::always, sent), put::stored);
    }

    /** For testing a store that {@link #signsUrls}: reads as a job does, with no credentials but the URL. */
    public CompletableFuture<Optional<byte[]>> getRangeByUrl(String key, long offset, int length) {
        Supplier<RequestHead> request = () -> new RequestHead(
                GET,
                pathOf(key) + "?" + queryToRead(key, Duration.ofMinutes(5)),
                with("range", rangeOf(offset, length), headers()));
        return read(host.sendPromptly(request, NO_BODY), answer -> answer.range(offset, length));
    }

    private static String rangeOf(long offset, int length) {
        return "bytes=" + offset + "-" + (offset + length - 1);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return read(host.sendPromptly(() -> sign(GET, pathOf(key), NO_QUERY, headers()), NO_BODY), Answer::object);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        String range = rangeOf(offset, length);
        Supplier<RequestHead> request = () -> sign(GET, pathOf(key), NO_QUERY, with("range", range, headers()));
        return read(
                length <= GLANCE_BYTES ? host.glance(request) : host.sendInBulk(range, request, NO_BODY),
                answer -> answer.range(offset, length));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        return list(prefix, startAfter.isEmpty() ? "" : url.prefix() + startAfter, "");
    }

    private CompletableFuture<Page> list(String prefix, String after, String token) {
        long askedNanos = System.nanoTime();
        String asked = url.prefix() + prefix;
        Supplier<RequestHead> request = () -> sign(GET, bucketPath(), listing().query(asked, after, token), headers());
        return read(host.sendInBulk(prefix, request, NO_BODY), answer -> {
            Listing.Found found = listing().read(answer, after);
            Optional.ofNullable(answer.headers().getTimeMillis("date"))
                    .ifPresent(date -> clock.heard(date, askedNanos, System.nanoTime()));
            if (found.keys().stream().anyMatch(key -> key.isEmpty() || !key.startsWith(asked))) {
                throw Listing.holdsOtherThings();
            }
            List<String> keys = found.keys().stream()
                    .map(key -> key.substring(url.prefix().length()))
                    .toList();
            return new Page(keys, found.token().isEmpty() ? null : () -> list(prefix, after, found.token()));
        });
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return SingleDeletes.of(
                keys,
                key -> read(
                        host.sendInBulk(
                                key,
                                () -> sign(DELETE, pathOf(key), NO_QUERY, with("content-length", "0", headers())),
                                NO_BODY),
                        Answer::deleted));
    }

    @Override
    public Optional<StoreTime> storeTime(String prefix) {
        return clock.at(System.nanoTime());
    }

    /** A signed URL's life runs from its date by the store's clock, which complains only of an error over 15 minutes. */
    protected final Instant storesInstant() {
        long own = System.currentTimeMillis();
        return Instant.ofEpochMilli(
                storeTime("").map(time -> time.nearestTo(own)).orElse(own));
    }

    @Override
    public boolean isLinkFull() {
        return host.isLinkFull();
    }

    @Override
    public String locationOf(String key) {
        return url.locationOf(key);
    }

    /** Nothing for a location outside this bucket's prefix, or unless it {@link #signsUrls}. */
    public Optional<String> urlToRead(String location, Duration life) {
        return keyAt(location)
                .filter(_ -> signsUrls())
                .map(key -> scheme + "://" + authority + pathOf(key) + "?" + queryToRead(key, life));
    }

    protected final Optional<String> keyAt(String location) {
        String top = url.locationOf("");
        return location.startsWith(top) ? Optional.of(location.substring(top.length())) : Optional.empty();
    }

    protected final String pathOf(String key) {
        return root + Percent.encodePath(url.prefix() + key);
    }

    protected final String bucketPath() {
        return root.length() > 1 ? root.substring(0, root.length() - 1) : root;
    }

    protected final SortedMap<String, String> carrying(String type, int length) {
        return with("content-type", type, with("content-length", Integer.toString(length), headers()));
    }

    protected final SortedMap<String, String> headers() {
        return with("host", authority, new TreeMap<>());
    }

    protected static SortedMap<String, String> with(String name, String value, SortedMap<String, String> others) {
        others.put(name, value);
        return others;
    }

    protected static String crc32cOf(Body body) {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(body.checksum())
                        .array());
    }

    /** One PUT. */
    protected final class Put {
        private final String key;
        private final Body body;
        private String checksum = "";

        private Put(String key, Body body) {
            this.key = key;
            this.body = body;
        }

        public RequestHead always() {
            return head(false);
        }

        private RequestHead ifAbsent() {
            return head(true);
        }

        @SuppressWarnings("NullAway") // Void has no other value.
        public Void stored(Answer answer) throws IOException {
            expectStored(answer, checksum);
            return null;
        }

        private boolean created(Answer answer) throws IOException {
            if (isTaken(answer)) {
                return false;
            }
            stored(answer);
            return true;
        }

        private RequestHead head(boolean ifAbsent) {
            SortedMap<String, String> headers = carrying("application/octet-stream", body.size());
            checksum = describeWrite(body, ifAbsent, headers);
            return sign(PUT, pathOf(key), NO_QUERY, headers);
        }
    }

    protected final Put putOf(String key, byte[] bytes) {
        return new Put(key, Body.of(bytes));
    }

    protected final <T> CompletableFuture<T> read(Transfer<Answer> sent, Reading<T> reading) {
        var outcome = new Transfer<T>(sent.progress());
        sent.whenComplete((answer, failure) -> {
            try {
                if (failure == null) {
                    heard(answer);
                    outcome.complete(reading.read(answer));
                } else {
                    outcome.completeExceptionally(failure);
                }
            } catch (IOException | RuntimeException e) {
                outcome.completeExceptionally(e);
            }
        });
        outcome.whenComplete((_, _) -> sent.cancel(false));
        return outcome;
    }
}
