package io.tidewater.store.s3;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.tidewater.store.http.Answer.NO_BODY;
import static io.tidewater.store.http.Answer.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.api.bytes.Body;
import io.tidewater.store.Bucket;
import io.tidewater.store.StoreTime;
import io.tidewater.store.ThrottledException;
import io.tidewater.store.Transfer;
import io.tidewater.store.http.Answer;
import io.tidewater.store.http.FreshCredentials;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.RequestHead;
import io.tidewater.store.http.StoreClock;
import io.tidewater.store.http.StoreUrl;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * S3's requests and the meaning of their answers. They use the SDK's endpoint rules and credentials directly,
 * because {@code S3Client}'s general pipeline and HTTP clients cost several times the CPU. Objects go up in one PUT, which
 * S3 allows up to 5 GB.
 */
public final class S3Bucket implements Bucket {
    /** A read of so little checks that an object is there, as a log does beside each write. */
    private static final int GLANCE_BYTES = 16;

    private final StoreUrl url;
    private final Signer signer;
    private final ObjectTransport.Host host;
    private final String scheme;
    private final String authority;

    /** The bucket's path, encoded and ending with a slash. */
    private final String root;

    private final StoreClock clock = new StoreClock();
    private final SpentVersions versions = new SpentVersions(this::deleteVersion);

    private interface Reading<T> {
        T read(Answer answer) throws IOException;
    }

    public S3Bucket(S3Endpoint endpoint, StoreUrl url, FreshCredentials credentials, ObjectTransport transport) {
        URI bucket = endpoint.urlOf(url.bucket());
        this.url = url;
        this.signer = new Signer(endpoint.region(), credentials::current, this::storesInstant);
        this.host = transport.hostOf(bucket);
        boolean usualPort = SdkHttpUtils.isUsingStandardPort(bucket.getScheme(), bucket.getPort());
        this.authority = usualPort ? bucket.getHost() : bucket.getRawAuthority();
        this.scheme = bucket.getScheme();
        this.root = bucket.getRawPath();
    }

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
    @SuppressWarnings("NullAway") // Void has no other value.
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        var put = new Put(key, Body.of(bytes));
        List<String> earlier = versions.soFar(key);
        return read(host.sendPromptly(put::always, bytes), answer -> {
            put.stored(answer);
            versions.replace(key, earlier, answer);
            return null;
        });
    }

    private CompletableFuture<Answer> deleteVersion(String key, String version) {
        String query = "versionId=" + SigningKey.encode(version);
        Supplier<RequestHead> request = () -> signer.sign(HttpMethod.DELETE, pathOf(key), query, headers());
        return read(host.sendPromptly(request, NO_BODY), answer -> answer).orTimeout(5, TimeUnit.SECONDS);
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

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return read(host.sendPromptly(() -> object(GET, key, headers()), NO_BODY), Answer::object);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        Supplier<RequestHead> request = () -> object(GET, key, with("range", range, headers()));
        return read(
                length <= GLANCE_BYTES ? host.glance(request) : host.sendInBulk(range, request, NO_BODY),
                answer -> answer.range(offset, length));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        return list(prefix, "start-after", startAfter.isEmpty() ? "" : url.prefix() + startAfter);
    }

    private CompletableFuture<Page> list(String prefix, String parameter, String position) {
        long askedNanos = System.nanoTime();
        Supplier<RequestHead> request = () -> {
            var query = new TreeMap<>(Map.of("list-type", "2", "prefix", url.prefix() + prefix));
            return bucket(GET, position.isEmpty() ? query : with(parameter, position, query), headers());
        };
        return read(host.sendInBulk(prefix, request, NO_BODY), answer -> {
            XmlElement page = answer.expectXml("ListBucketResult");
            Optional.ofNullable(answer.headers().getTimeMillis("date"))
                    .ifPresent(date -> clock.heard(date, askedNanos, System.nanoTime()));
            String truncated = text(page, "IsTruncated");
            String token = text(page, "NextContinuationToken");
            // A taker that took such a page for the last would miss a newer snapshot (rule R4).
            if (!truncated.equals("false") && (!truncated.equals("true") || token.isEmpty())) {
                throw new IOException("the store's listing does not say where it ends");
            }
            List<String> listed = page.getElementsByName("Contents").stream()
                    .map(object -> text(object, "Key"))
                    .toList();
            String asked = url.prefix() + prefix;
            if (!page.getElementsByName("Error").isEmpty()
                    || listed.stream().anyMatch(key -> key.isEmpty() || !key.startsWith(asked))) {
                throw new IOException("the store's listing holds something other than the keys that were asked for");
            }
            List<String> keys = listed.stream()
                    .map(key -> key.substring(url.prefix().length()))
                    .toList();
            return new Page(keys, truncated.equals("true") ? () -> list(prefix, "continuation-token", token) : null);
        });
    }

    @Override
    @SuppressWarnings("NullAway") // Void has no other value.
    public CompletableFuture<Void> delete(List<String> keys) {
        byte[] body = keys.stream()
                .map(key -> (url.prefix() + key)
                        .replace("&", "&amp;")
                        .replace("<", "&lt;")
                        .replace(">", "&gt;"))
                .map(key -> "<Object><Key>" + key + "</Key></Object>")
                .collect(joining(
                        "",
                        "<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">",
                        "<Quiet>true</Quiet></Delete>"))
                .getBytes(UTF_8);
        // DeleteObjects needs a checksum, and Content-MD5 is the one that every store accepts.
        Supplier<RequestHead> request = () -> bucket(
                POST,
                new TreeMap<>(Map.of("delete", "")),
                with("content-md5", Md5Utils.md5AsBase64(body), carrying("application/xml", body.length)));
        return read(host.sendInBulk("", request, body), answer -> {
            // The status is 200 even when single keys fail.
            for (XmlElement error : answer.expectXml("DeleteResult").getElementsByName("Error")) {
                String code = text(error, "Code");
                if (code.equals("SlowDown")) {
                    throw new ThrottledException();
                }
                if (!code.equals("NoSuchKey")) {
                    throw new IOException("%s for %s: %s".formatted(code, text(error, "Key"), text(error, "Message")));
                }
            }
            return null;
        });
    }

    @Override
    public Optional<StoreTime> storeTime(String prefix) {
        return clock.at(System.nanoTime());
    }

    /** A signed URL's life runs from its date by the store's clock, which complains only of an error over 15 minutes. */
    private Instant storesInstant() {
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

    /** Nothing for a location outside this bucket's prefix. */
    public Optional<String> urlToRead(String location, Duration life) {
        String top = url.locationOf("");
        if (!location.startsWith(top)) {
            return Optional.empty();
        }
        String path = pathOf(location.substring(top.length()));
        return Optional.of(scheme + "://" + authority + path + "?" + signer.queryToRead(authority, path, life));
    }

    /** What another program must add to its request for the object at {@code location}, if {@code requested} is its URL. */
    public Optional<Map<String, String>> headersToRead(
            String method, String requested, String location, Map<String, String> covered) {
        String top = url.locationOf("");
        if (!location.startsWith(top)) {
            return Optional.empty();
        }
        String path = pathOf(location.substring(top.length()));
        // In us-east-1, SDKs differ over whether a host names the region.
        return Stream.of(authority, authority.replace(".s3.us-east-1.amazonaws.com", ".s3.amazonaws.com"))
                .filter(named -> requested.equals(scheme + "://" + named + path))
                .findFirst()
                .map(named -> {
                    covered.forEach(RequestHead::requireSendable);
                    var added = new TreeMap<>(signer.sign(
                                    HttpMethod.valueOf(method), path, "", with("host", named, new TreeMap<>(covered)))
                            .headers());
                    added.keySet().removeIf(name -> name.equals("host") || covered.containsKey(name));
                    return added;
                });
    }

    private String pathOf(String key) {
        return root + SigningKey.encodePath(url.prefix() + key);
    }

    private RequestHead bucket(HttpMethod method, SortedMap<String, String> query, SortedMap<String, String> headers) {
        String encoded = query.entrySet().stream()
                .map(parameter -> parameter.getKey() + "=" + SigningKey.encode(parameter.getValue()))
                .collect(joining("&"));
        return signer.sign(method, root.length() > 1 ? root.substring(0, root.length() - 1) : root, encoded, headers);
    }

    private RequestHead object(HttpMethod method, String key, SortedMap<String, String> headers) {
        return signer.sign(method, pathOf(key), "", headers);
    }

    private SortedMap<String, String> carrying(String type, int length) {
        return with("content-type", type, with("content-length", Integer.toString(length), headers()));
    }

    private SortedMap<String, String> headers() {
        return with("host", authority, new TreeMap<>());
    }

    private static SortedMap<String, String> with(String name, String value, SortedMap<String, String> others) {
        others.put(name, value);
        return others;
    }

    /** One PUT. With its checksum, the store refuses a damaged body instead of acknowledging it. Object Lock demands one. */
    private final class Put {
        private final String key;
        private final Body body;
        private String checksum = "";

        Put(String key, Body body) {
            this.key = key;
            this.body = body;
        }

        RequestHead always() {
            return object(PUT, key, describingBody());
        }

        RequestHead ifAbsent() {
            return object(PUT, key, with("if-none-match", "*", describingBody()));
        }

        @SuppressWarnings("NullAway") // Void has no other value.
        Void stored(Answer answer) throws IOException {
            answer.expectStored(checksum);
            return null;
        }

        boolean created(Answer answer) throws IOException {
            if (answer.status() == 412) {
                return false;
            }
            stored(answer);
            return true;
        }

        private SortedMap<String, String> describingBody() {
            checksum = Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                            .putInt(body.checksum())
                            .array());
            return with(Answer.CHECKSUM, checksum, carrying("application/octet-stream", body.size()));
        }
    }

    private <T> CompletableFuture<T> read(Transfer<Answer> sent, Reading<T> reading) {
        var outcome = new Transfer<T>(sent.progress());
        sent.whenComplete((answer, failure) -> {
            try {
                if (failure == null) {
                    answer.millisToSignBy().ifPresent(signer::signBy);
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
