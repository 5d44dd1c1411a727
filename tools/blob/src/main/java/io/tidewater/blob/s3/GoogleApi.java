package io.tidewater.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.blob.disk.Content;
import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.disk.StoredObject;
import io.tidewater.blob.s3.Operation.Verb;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Where Google Cloud Storage differs from S3, as its documentation has it: the XML API's writes, and the two reads of the JSON API that
 * Iceberg's readers use. The XML API's other requests are S3's.
 */
public final class GoogleApi {
    private static final String BEARER = "Bearer ";
    private static final String GENERATION = "x-goog-if-generation-match";
    private static final Pattern JSON_OBJECT = Pattern.compile("(?:/download)?/storage/v1/b/([^/]+)/o/(.+)");
    private static final long MILLIS_BETWEEN_WRITES = 1000;

    private final ObjectDisk disk;
    private final S3Api s3;
    private final Reads reads;

    public GoogleApi(ObjectDisk disk, S3Api s3) {
        this.disk = disk;
        this.s3 = s3;
        this.reads = new Reads(disk);
    }

    public static boolean isAskedBy(S3Request request) {
        return token(request).isPresent()
                || request.query().containsKey("X-Goog-Signature")
                || (request.header("authorization").isEmpty()
                        && JSON_OBJECT.matcher(request.path()).matches());
    }

    /** A token is {@code NAME:SECRET}, where the name stands for an access key id. */
    public static String clientOf(S3Request request) {
        return token(request).map(token -> token.split(":", 2)[0]).orElse("anonymous");
    }

    public static void requireSecret(S3Request request, String secret) {
        String given = token(request)
                .map(token -> token.substring(token.indexOf(':') + 1))
                .orElse("");
        if (!MessageDigest.isEqual(given.getBytes(UTF_8), secret.getBytes(UTF_8))) {
            throw new S3Error(401, "AuthenticationRequired", "Send the bearer token NAME:SECRET.");
        }
    }

    private static Optional<String> token(S3Request request) {
        return request.header("authorization")
                .filter(header -> header.startsWith(BEARER))
                .map(header -> header.substring(BEARER.length()));
    }

    /** The same request with the object in its path, as the XML API has it. */
    public static S3Request plain(S3Request request) {
        Matcher json = JSON_OBJECT.matcher(request.path());
        var query = new HashMap<>(request.query());
        query.keySet().removeIf(name -> name.startsWith("X-Goog-") || json.matches());
        String path = json.matches() ? "/" + json.group(1) + "/" + json.group(2) : request.path();
        return new S3Request(request.method(), path, query, request.headers(), request.rawBody());
    }

    /** Reads the request's body to its end. */
    public Operation receive(S3Request request) throws IOException {
        if (request.headers().keySet().stream().anyMatch(name -> name.startsWith("x-amz-"))) {
            throw new S3Error(400, "ExcessHeaderValues", "Requests cannot mix Google's headers with Amazon's.");
        }
        S3Request plain = plain(request);
        if (!plain.path().equals(request.path())) {
            if (!request.method().equals("GET")) {
                throw S3Error.unsupported("writes by Google's JSON API");
            }
            return new Operation(
                    Verb.GET, () -> request.parameter("alt").equals("media") ? reads.get(plain) : describe(plain));
        }
        if (request.method().equals("PUT") && !plain.key().isEmpty()) {
            return put(plain);
        }
        if (request.method().equals("POST")) {
            throw S3Error.unsupported("this request of Google's XML API");
        }
        return s3.receive(plain);
    }

    private Operation put(S3Request request) throws IOException {
        if (Writes.isConditional(request)) {
            throw new S3Error(400, "NotImplemented", "A write takes " + GENERATION + ", and no condition on an ETag.");
        }
        if (!request.header(GENERATION).orElse("0").equals("0")
                || !request.query().isEmpty()) {
            throw S3Error.unsupported("writes with a query, or to a given generation");
        }
        boolean ifAbsent = request.header(GENERATION).isPresent();
        String diskKey = request.diskKey(request.key());
        var body = new CheckedInputStream(request.body(), new CRC32C());
        Content content = disk.receiveUnhashed(body);
        String hash = "crc32c="
                + Base64.getEncoder()
                        .encodeToString(ByteBuffer.allocate(4)
                                .putInt((int) body.getChecksum().getValue())
                                .array());
        return new Operation(Verb.PUT, 1, ifAbsent, content, () -> {
            if (!request.header("x-goog-hash").orElse(hash).contains(hash)) {
                throw new S3Error(400, "BadDigest", "The body does not have the declared CRC-32C.");
            }
            var tooSoon = new AtomicBoolean();
            boolean stored = disk.put(diskKey, content, current -> {
                tooSoon.set(current.filter(GoogleApi::isJustWritten).isPresent());
                return !tooSoon.get() && (current.isEmpty() || !ifAbsent);
            });
            if (!stored) {
                // Google does not say which comes first, so the loser of a race gets the answer that tells it less.
                throw tooSoon.get()
                        ? new S3Error(
                                429, "SlowDown", "The object exceeded the rate limit for object mutation operations.")
                        : S3Error.preconditionFailed();
            }
            Trail.stored(diskKey);
            return S3Reply.empty(200, Map.of("ETag", Reads.etag(content.tag()), "x-goog-hash", hash));
        });
    }

    private static boolean isJustWritten(StoredObject object) {
        return System.currentTimeMillis() - object.modifiedMillis() < MILLIS_BETWEEN_WRITES;
    }

    private S3Reply describe(S3Request request) {
        StoredObject object = disk.objects().get(request.diskKey(request.key()));
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        if (object == null) {
            json.putObject("error").put("code", 404).put("message", "No such object.");
        } else {
            String time = Instant.ofEpochMilli(object.modifiedMillis()).toString();
            json.put("kind", "storage#object")
                    .put("bucket", request.bucket())
                    .put("name", request.key())
                    .put("size", Long.toString(object.length()))
                    .put("generation", Long.toString(object.modifiedMillis() * 1000))
                    .put("timeCreated", time)
                    .put("updated", time);
        }
        return S3Reply.of(
                object == null ? 404 : 200, "application/json", json.toString().getBytes(UTF_8));
    }
}
