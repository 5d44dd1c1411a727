package io.tidewater.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** AWS's header signatures, under one secret. The access key id only says whose requests these are. */
public final class SignatureV4 {
    static final String PAYLOAD_HEADER = "x-amz-content-sha256";
    static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";

    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final Pattern AUTHORIZATION = Pattern.compile(
            ALGORITHM
                    + " Credential=(?<keyId>[^/,]{1,128})/(?<scope>[^,]+), ?SignedHeaders=(?<headers>[^,]+), ?Signature=(?<signature>\\w+)");
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
    private static final Duration MOST_SKEW = Duration.ofMinutes(15);

    private final String secretKey;

    public SignatureV4(String secretKey) {
        this.secretKey = secretKey;
    }

    public static String accessKeyId(S3Request request) {
        return authorization(request).map(parts -> parts.group("keyId")).orElse("anonymous");
    }

    public void verify(S3Request request, Instant now) {
        Matcher parts = authorization(request)
                .orElseThrow(() -> new S3Error(403, "AccessDenied", "Sign the request with AWS Signature Version 4."));
        List<String> signedHeaders = List.of(parts.group("headers").split(";", -1));
        String expected = signature(request, parts.group("scope"), signedHeaders);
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
        String time = TIME.format(now);
        String scope = time.substring(0, 8) + "/us-east-1/s3/aws4_request";
        var headers = Map.of("host", host, "x-amz-date", time);
        var request = new S3Request(method, path, Map.of(), headers, InputStream.nullInputStream());
        String authorization = "%s Credential=admin/%s, SignedHeaders=host;x-amz-date, Signature=%s"
                .formatted(ALGORITHM, scope, signature(request, scope, List.of("host", "x-amz-date")));
        return Map.of("x-amz-date", time, "authorization", authorization);
    }

    private String signature(S3Request request, String scope, List<String> signedHeaders) {
        String canonical = String.join(
                "\n",
                request.method(),
                S3Request.encodePath(request.path()),
                request.query().keySet().stream()
                        .sorted(Comparator.comparing(S3Request::encode))
                        .map(name -> S3Request.encode(name) + "=" + S3Request.encode(request.parameter(name)))
                        .collect(joining("&")),
                signedHeaders.stream()
                        .map(name -> name + ":"
                                + request.header(name).orElse("").strip().replaceAll(" +", " ") + "\n")
                        .collect(joining()),
                String.join(";", signedHeaders),
                request.header(PAYLOAD_HEADER).orElseGet(() -> sha256("")));
        byte[] key = ("AWS4" + secretKey).getBytes(UTF_8);
        for (String part : scope.split("/", -1)) {
            key = hmac(key, part);
        }
        String toSign =
                String.join("\n", ALGORITHM, request.header("x-amz-date").orElse(""), scope, sha256(canonical));
        return HexFormat.of().formatHex(hmac(key, toSign));
    }

    private static Optional<Matcher> authorization(S3Request request) {
        return request.header("authorization").map(AUTHORIZATION::matcher).filter(Matcher::matches);
    }

    private static Instant signedAt(S3Request request) {
        try {
            return TIME.parse(request.header("x-amz-date").orElse(""), Instant::from);
        } catch (DateTimeParseException e) {
            throw new S3Error(403, "AccessDenied", "The request needs a valid x-amz-date header.");
        }
    }

    private static String sha256(String text) {
        return HexFormat.of().formatHex(newSha256().digest(text.getBytes(UTF_8)));
    }

    static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private static byte[] hmac(byte[] key, String text) {
        try {
            var mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
            return mac.doFinal(text.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA-256", e);
        }
    }
}
