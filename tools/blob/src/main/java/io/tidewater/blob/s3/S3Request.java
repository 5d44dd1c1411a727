package io.tidewater.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.store.s3.SigningKey;
import java.io.InputStream;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A path-style request. The path and the query are decoded, and header names are in lower case. */
public record S3Request(
        String method, String path, Map<String, String> query, Map<String, String> headers, InputStream rawBody) {
    private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
    private static final int MOST_KEY_BYTES = 1024;

    public static S3Request parse(
            String method, String rawPath, @Nullable String rawQuery, Map<String, String> headers, InputStream body) {
        Map<String, String> query = new HashMap<>();
        if (rawQuery != null && !rawQuery.isEmpty()) {
            for (String pair : rawQuery.split("&", -1)) {
                String[] parts = pair.split("=", 2);
                query.put(decode(parts[0]), parts.length == 2 ? decode(parts[1]) : "");
            }
        }
        // A plus sign means a space only in a query.
        return new S3Request(method, decode(rawPath.replace("+", "%2B")), query, headers, body);
    }

    public String bucket() {
        int slash = path.indexOf('/', 1);
        String bucket = path.substring(1, slash < 0 ? path.length() : slash);
        if (!BUCKET.matcher(bucket).matches()) {
            throw new S3Error(
                    400,
                    "InvalidBucketName",
                    "Use /BUCKET/KEY, with 3 to 63 lower-case letters, digits, dots or hyphens in BUCKET.");
        }
        return bucket;
    }

    /** Empty for a request about the bucket itself. */
    String key() {
        int slash = path.indexOf('/', 1);
        String key = slash < 0 ? "" : path.substring(slash + 1);
        if (key.getBytes(UTF_8).length > MOST_KEY_BYTES) {
            throw new S3Error(400, "KeyTooLongError", "A key may have 1,024 bytes at most.");
        }
        return key;
    }

    /** Where the disk keeps a key of this request's bucket. */
    String diskKey(String key) {
        return bucket() + "/" + key;
    }

    public Optional<String> header(String name) {
        return Optional.ofNullable(headers.get(name));
    }

    public S3Request without(String header) {
        var others = new HashMap<>(headers);
        others.remove(header);
        return new S3Request(method, path, query, others, rawBody);
    }

    String parameter(String name) {
        return query.getOrDefault(name, "");
    }

    static int number(String name, String text, int least, int most) {
        if (!text.matches("\\d{1,10}") || Long.parseLong(text) < least || Long.parseLong(text) > most) {
            throw S3Error.invalid("%s must be a number from %d to %d.".formatted(name, least, most));
        }
        return Integer.parseInt(text);
    }

    /** The bytes that the client means, without any aws-chunked framing. Their end fails if their SHA-256 is wrong. */
    InputStream body() {
        String declared = header(SigningKey.PAYLOAD_HEADER).orElse(SigningKey.UNSIGNED_PAYLOAD);
        if (declared.startsWith("STREAMING-")) {
            return new AwsChunkedInputStream(rawBody);
        }
        return declared.equals(SigningKey.UNSIGNED_PAYLOAD) ? rawBody : new VerifiedInputStream(rawBody, declared);
    }

    private static String decode(String text) {
        try {
            return URLDecoder.decode(text, UTF_8);
        } catch (IllegalArgumentException e) {
            throw new S3Error(400, "InvalidURI", "The URL has a broken percent-escape.");
        }
    }
}
