package io.tidewater.store.s3;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.tidewater.store.http.Answer.NO_BODY;
import static io.tidewater.store.http.Answer.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.api.bytes.Body;
import io.tidewater.store.ThrottledException;
import io.tidewater.store.http.Answer;
import io.tidewater.store.http.FreshCredentials;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.ListObjectsV2;
import io.tidewater.store.http.Listing;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.Percent;
import io.tidewater.store.http.RequestHead;
import io.tidewater.store.http.StoreUrl;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.utils.Md5Utils;

/** A bucket on S3, or on a store that speaks its API. It uses only the SDK's endpoint rules and credentials. */
public final class S3Bucket extends HttpBucket {
    /** Object Lock demands a checksum. */
    private static final String CHECKSUM = "x-amz-checksum-crc32c";

    private final S3Endpoint endpoint;
    private final FreshCredentials<AwsCredentials> credentials;
    private final Signer signer;
    private final SpentVersions versions = new SpentVersions(this::deleteVersion);

    public S3Bucket(
            S3Endpoint endpoint,
            StoreUrl url,
            FreshCredentials<AwsCredentials> credentials,
            ObjectTransport transport) {
        super(url, endpoint.urlOf(url.bucket()), transport);
        this.endpoint = endpoint;
        this.credentials = credentials;
        this.signer = new Signer(endpoint.region(), credentials::current, this::storesInstant);
    }

    @Override
    public Optional<URI> endpoint() {
        return endpoint.url();
    }

    /** Some of AWS's own endpoints, such as those for FIPS, take a bucket's name only in the host. */
    @Override
    public Map<String, String> readerSettings() {
        var settings = new TreeMap<>(Map.of("client.region", endpoint.region()));
        endpoint.url().ifPresent(given -> {
            settings.put("s3.endpoint", given.toString());
            settings.put("s3.path-style-access", Boolean.toString(!S3Endpoint.isAws(given)));
        });
        return settings;
    }

    @Override
    public boolean signsUrls() {
        return true;
    }

    @Override
    protected String queryToRead(String key, Duration life) {
        return signer.queryToRead(authority, pathOf(key), life);
    }

    @Override
    protected RequestHead sign(
            HttpMethod method, String path, SortedMap<String, String> query, SortedMap<String, String> headers) {
        return signer.sign(method, path, Percent.query(query), headers);
    }

    @Override
    protected String describeWrite(Body body, boolean ifAbsent, SortedMap<String, String> headers) {
        if (ifAbsent) {
            headers.put("if-none-match", "*");
        }
        String checksum = crc32cOf(body);
        headers.put(CHECKSUM, checksum);
        return checksum;
    }

    @Override
    protected void expectStored(Answer answer, String checksum) throws IOException {
        answer.expectStored(200, answer.headers().get(CHECKSUM, checksum).equals(checksum));
    }

    @Override
    protected Listing listing() {
        return ListObjectsV2.INSTANCE;
    }

    @Override
    protected void heard(Answer answer) {
        answer.millisToSignBy().ifPresent(signer::signBy);
    }

    @Override
    @SuppressWarnings("NullAway") // Void has no other value.
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        Put put = putOf(key, bytes);
        List<String> earlier = versions.soFar(key);
        return read(host.sendPromptly(put::always, bytes), answer -> {
            put.stored(answer);
            versions.replace(key, earlier, answer);
            return null;
        });
    }

    private CompletableFuture<Answer> deleteVersion(String key, String version) {
        String query = "versionId=" + Percent.encode(version);
        Supplier<RequestHead> request = () -> signer.sign(HttpMethod.DELETE, pathOf(key), query, headers());
        return read(host.sendPromptly(request, NO_BODY), answer -> answer).orTimeout(5, TimeUnit.SECONDS);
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
        Supplier<RequestHead> request = () -> sign(
                POST,
                bucketPath(),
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

    /** Keys of this role from this bucket's store. It blocks, and throws if the store refuses them or does not limit them. */
    public ReaderKeys readerKeys(String role, ObjectTransport transport) {
        var keys = new ReaderKeys(role, endpoint, credentials);
        try {
            keys.test(url, transport);
        } catch (RuntimeException e) {
            keys.close();
            throw e;
        }
        return keys;
    }

    /** What another program must add to its request for the object at {@code location}, if {@code requested} is its URL. */
    public Optional<Map<String, String>> headersToRead(
            String method, String requested, String location, Map<String, String> covered) {
        Optional<String> key = keyAt(location);
        if (key.isEmpty()) {
            return Optional.empty();
        }
        String path = pathOf(key.get());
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
}
