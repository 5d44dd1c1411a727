package io.tidewater.store.s3;

import static io.tidewater.store.s3.SigningKey.PAYLOAD_HEADER;
import static io.tidewater.store.s3.SigningKey.UNSIGNED_PAYLOAD;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Makes signed requests for one region. The body is not hashed: TLS guards it on its way, and its checksum is signed.
 * The SDK's signer gives the same bytes for several times the CPU (journal/decisions/store/store-connections.md). Thread-safe.
 */
final class Signer {
    private final String region;
    private final Supplier<AwsCredentials> credentials;
    private final InstantSource clock;
    private volatile Stamp stamp;
    private volatile long storeAheadMillis;

    /** What all requests of one second have in common. */
    private record Stamp(long second, String time, AwsCredentials credentials, SigningKey key) {}

    Signer(String region, Supplier<AwsCredentials> credentials, InstantSource clock) {
        this.region = region;
        this.credentials = credentials;
        this.clock = clock;
        this.stamp = stampAt(clock.instant());
    }

    /**
     * @param path encoded
     * @param query encoded and in order, with an equals sign after every name
     * @param headers with names in lower case, the host among them. This adds to them
     */
    HttpRequest sign(HttpMethod method, String path, String query, SortedMap<String, String> headers) {
        Stamp now = currentStamp();
        headers.put(PAYLOAD_HEADER, UNSIGNED_PAYLOAD);
        headers.put("x-amz-date", now.time());
        if (now.credentials() instanceof AwsSessionCredentials session) {
            headers.put("x-amz-security-token", session.sessionToken().strip());
        }
        var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, query.isEmpty() ? path : path + "?" + query);
        var lines = new StringBuilder(256);
        var joined = new StringJoiner(";");
        headers.forEach((name, value) -> {
            request.headers().add(name, value);
            lines.append(name).append(':').append(value).append('\n');
            joined.add(name);
        });
        String names = joined.toString();
        String canonical = String.join("\n", method.name(), path, query, lines, names, UNSIGNED_PAYLOAD);
        String signature = now.key().signature(now.time(), canonical);
        String keyId = now.credentials().accessKeyId().strip();
        request.headers().add(HttpHeaderNames.AUTHORIZATION, now.key().authorization(keyId, names, signature));
        return request;
    }

    /** The query with which anyone may GET this one encoded path, whole or in ranges, for so long. */
    String queryToRead(String host, String path, Duration life) {
        Stamp now = currentStamp();
        String credential =
                now.credentials().accessKeyId().strip() + "/" + now.key().scope();
        String token = now.credentials() instanceof AwsSessionCredentials session
                ? "&X-Amz-Security-Token="
                        + SigningKey.encode(session.sessionToken().strip())
                : "";
        String query = "X-Amz-Algorithm=" + SigningKey.ALGORITHM + "&X-Amz-Credential=" + SigningKey.encode(credential)
                + "&X-Amz-Date=" + now.time() + "&X-Amz-Expires=" + life.toSeconds() + token
                + "&X-Amz-SignedHeaders=host";
        String canonical = String.join("\n", "GET", path, query, "host:" + host, "", "host", UNSIGNED_PAYLOAD);
        return query + "&X-Amz-Signature=" + now.key().signature(now.time(), canonical);
    }

    /** S3 refuses a signature that is dated over 15 minutes from its own time, and its refusal gives that time. */
    void signBy(long storeMillis) {
        storeAheadMillis = storeMillis - clock.millis();
    }

    private Stamp currentStamp() {
        Instant now = clock.instant().plusMillis(storeAheadMillis);
        Stamp held = stamp;
        if (held.second() != now.getEpochSecond()) {
            held = stampAt(now);
            stamp = held;
        }
        return held;
    }

    private Stamp stampAt(Instant now) {
        String time = SigningKey.TIME.format(now);
        AwsCredentials current = credentials.get();
        var key = new SigningKey(current.secretAccessKey().strip(), SigningKey.scope(time, region));
        return new Stamp(now.getEpochSecond(), time, current, key);
    }
}
