package io.tidewater.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidewater.store.s3.SigningKey;
import java.io.InputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** AWS's header signatures, under one secret. The access key id only says whose requests these are. */
public final class SignatureV4 {
    private static final Pattern AUTHORIZATION = Pattern.compile(
            SigningKey.ALGORITHM
                    + " Credential=(?<keyId>[^/,]{1,128})/(?<scope>[^,]+), ?SignedHeaders=(?<headers>[^,]+), ?Signature=(?<signature>\\w+)");
    private static final Duration MOST_SKEW = Duration.ofMinutes(15);

    private final String secretKey;
    private volatile SigningKey lastKey;

    public SignatureV4(String secretKey) {
        this.secretKey = secretKey;
        this.lastKey = new SigningKey(secretKey, "");
    }

    public static String accessKeyId(S3Request request) {
        return authorization(request).map(parts -> parts.group("keyId")).orElse("anonymous");
    }

    public void verify(S3Request request, Instant now) {
        Matcher parts = authorization(request)
                .orElseThrow(() -> new S3Error(403, "AccessDenied", "Sign the request with AWS Signature Version 4."));
        List<String> signedHeaders = List.of(parts.group("headers").split(";", -1));
        String expected = signature(request, keyFor(parts.group("scope")), signedHeaders);
        if (!signedHeaders.contains("host")
                || !MessageDigest.isEqual(
                        expected.getBytes(UTF_8), parts.group("signature").getBytes(UTF_8))) {
            throw new S3Error(
                    403, "SignatureDoesNotMatch", "The signature was not made with this service's secret key.");
        }
        if (Duration.between(signedAt(request), now).abs().compareTo(MOST_SKEW) > 0) {
            throw new S3Error(403, "RequestTimeTooSkewed", "The request's time is over 15 minutes from the service's.");
        }
    }

    /** The headers that sign a request without query or body. */
    public Map<String, String> sign(String method, String host, String path, Instant now) {
        String time = SigningKey.TIME.format(now);
        SigningKey key = keyFor(SigningKey.scope(time, "us-east-1"));
        var headers = Map.of("host", host, "x-amz-date", time);
        var request = new S3Request(method, path, Map.of(), headers, InputStream.nullInputStream());
        String authorization =
                key.authorization("admin", "host;x-amz-date", signature(request, key, List.of("host", "x-amz-date")));
        return Map.of("x-amz-date", time, "authorization", authorization);
    }

    private SigningKey keyFor(String scope) {
        SigningKey key = lastKey;
        if (!key.scope().equals(scope)) {
            key = new SigningKey(secretKey, scope);
            lastKey = key;
        }
        return key;
    }

    private static String signature(S3Request request, SigningKey key, List<String> signedHeaders) {
        String canonical = String.join(
                "\n",
                request.method(),
                SigningKey.encodePath(request.path()),
                request.query().keySet().stream()
                        .sorted(Comparator.comparing(SigningKey::encode))
                        .map(name -> SigningKey.encode(name) + "=" + SigningKey.encode(request.parameter(name)))
                        .collect(joining("&")),
                signedHeaders.stream()
                        .map(name -> name + ":"
                                + singleSpaced(request.header(name).orElse("").strip()) + "\n")
                        .collect(joining()),
                String.join(";", signedHeaders),
                request.header(SigningKey.PAYLOAD_HEADER)
                        .orElseGet(() ->
                                HexFormat.of().formatHex(SigningKey.newSha256().digest())));
        return key.signature(request.header("x-amz-date").orElse(""), canonical);
    }

    private static String singleSpaced(String value) {
        return value.contains("  ") ? value.replaceAll(" +", " ") : value;
    }

    private static Optional<Matcher> authorization(S3Request request) {
        return request.header("authorization").map(AUTHORIZATION::matcher).filter(Matcher::matches);
    }

    private static Instant signedAt(S3Request request) {
        try {
            return SigningKey.TIME.parse(request.header("x-amz-date").orElse(""), Instant::from);
        } catch (DateTimeParseException e) {
            throw new S3Error(403, "AccessDenied", "The request needs a valid x-amz-date header.");
        }
    }
}
