package io.tidewater.store.s3;

import static io.tidewater.store.s3.SigningKey.PAYLOAD_HEADER;
import static io.tidewater.store.s3.SigningKey.UNSIGNED_PAYLOAD;

import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.store.http.Percent;
import io.tidewater.store.http.RequestHead;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Makes signed requests for one region. The body is not hashed: TLS guards it on its way, and its checksum is signed.
 * The SDK's signer gives the same bytes for several times the CPU (journal/decisions/store/store-connections.md). Thread-safe.
 */
final class Signer {
    private static final String TOKEN_HEADER = "x-amz-security-token";

    private final String region;
    private final Supplier<AwsCredentials> credentials;
    private final InstantSource clock;
    private volatile Stamp stamp;
    private volatile @Nullable Stamp checked;
    private volatile long storeAheadMillis;

    /** What all requests of one second have in common. */
    private record Stamp(
            long second,
            String time,
            String keyId,
            @Nullable String token,
            SigningKey key) {}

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
    RequestHead sign(HttpMethod method, String path, String query, SortedMap<String, String> headers) {
        Stamp now = currentStamp();
        if (!now.equals(checked)) {
            RequestHead.requireSendable("authorization", now.keyId() + now.key().scope());
            RequestHead.requireSendable(TOKEN_HEADER, Objects.requireNonNullElse(now.token(), ""));
            checked = now;
        }
        headers.put(PAYLOAD_HEADER, UNSIGNED_PAYLOAD);
        headers.put("x-amz-date", now.time());
        if (now.token() != null) {
            headers.put(TOKEN_HEADER, now.token());
        }
        var canonical = new StringBuilder(512);
        var names = new StringBuilder(128);
        canonical
                .append(method.name())
                .append('\n')
                .append(path)
                .append('\n')
                .append(query)
                .append('\n');
        headers.forEach((name, value) -> {
            canonical.append(name).append(':').append(value).append('\n');
            names.append(names.isEmpty() ? "" : ";").append(name);
        });
        canonical.append('\n').append(names).append('\n').append(UNSIGNED_PAYLOAD);
        String signature = now.key().signature(now.time(), canonical.toString());
        headers.put("authorization", now.key().authorization(now.keyId(), names.toString(), signature));
        return new RequestHead(method, query.isEmpty() ? path : path + "?" + query, headers);
    }

    /** The query with which anyone may GET this one encoded path, whole or in ranges, for so long. */
    String queryToRead(String host, String path, Duration life) {
        Stamp now = currentStamp();
        String credential = now.keyId() + "/" + now.key().scope();
        String token = now.token() == null ? "" : "&X-Amz-Security-Token=" + Percent.encode(now.token());
        String query = "X-Amz-Algorithm=" + SigningKey.ALGORITHM + "&X-Amz-Credential=" + Percent.encode(credential)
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
        String keyId = current.accessKeyId().strip();
        String token = current instanceof AwsSessionCredentials session
                ? session.sessionToken().strip()
                : null;
        return new Stamp(now.getEpochSecond(), time, keyId, token, key);
    }
}
