package io.tidewater.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidewater.store.http.Percent;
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

/** AWS's signatures, in headers or in a URL, under one secret. The access key id only says whose requests these are. */
public final class SignatureV4 {
    private static final Pattern AUTHORIZATION = Pattern.compile(
            SigningKey.ALGORITHM
                    + " Credential=(?<keyId>[^/,]{1,128})/(?<scope>[^,]+), ?SignedHeaders=(?<headers>[^,]+), ?Signature=(?<signature>\\w+)");
    private static final String IN_URL = "X-Amz-Signature";
    private static final int LONGEST_URL_SECONDS = 7 * 24 * 3600;
    private static final Duration MOST_SKEW = Duration.ofMinutes(15);

    private final String secretKey;
    private volatile SigningKey lastKey;

    public SignatureV4(String secretKey) {
        this.secretKey = secretKey;
        this.lastKey = new SigningKey(secretKey, "");
    }

    public static String accessKeyId(S3Request request) {
        return authorization(request)
                .map(parts -> parts.group("keyId"))
                .orElse(isSignedUrl(request) ? "signed-url" : "anonymous");
    }

    public void verify(S3Request request, Instant now) {
        if (isSignedUrl(request)) {
            verifyUrl(request, now);
            return;
        }
        Matcher parts = authorization(request)
                .orElseThrow(() -> new S3Error(403, "AccessDenied", "Sign the request with AWS Signature Version 4."));
        checkSignature(request, parts.group("scope"), parts.group("headers"), parts.group("signature"));
        if (Duration.between(parseTime(timeOf(request)), now).abs().compareTo(MOST_SKEW) > 0) {
            throw new S3Error(403, "RequestTimeTooSkewed", "The request's time is over 15 minutes from the service's.");
        }
    }

    private void verifyUrl(S3Request request, Instant now) {
        String credential = request.parameter("X-Amz-Credential");
        checkSignature(
                request,
                credential.substring(credential.indexOf('/') + 1),
                request.parameter("X-Amz-SignedHeaders"),
                request.parameter(IN_URL));
        int seconds = S3Request.number("X-Amz-Expires", request.parameter("X-Amz-Expires"), 1, LONGEST_URL_SECONDS);
        Instant signed = parseTime(timeOf(request));
        if (now.isAfter(signed.plusSeconds(seconds)) || now.isBefore(signed.minus(MOST_SKEW))) {
            throw new S3Error(403, "AccessDenied", "The URL has expired, or is not valid yet.");
        }
    }

    private void checkSignature(S3Request request, String scope, String headers, String given) {
        List<String> signedHeaders = List.of(headers.split(";", -1));
        String expected = signature(request, keyFor(scope), signedHeaders);
        if (!signedHeaders.contains("host")
                || !MessageDigest.isEqual(expected.getBytes(UTF_8), given.getBytes(UTF_8))) {
            throw new S3Error(
                    403, "SignatureDoesNotMatch", "The signature was not made with this service's secret key.");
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
                Percent.encodePath(request.path()),
                request.query().keySet().stream()
                        .filter(name -> !name.equals(IN_URL))
                        .sorted(Comparator.comparing(Percent::encode))
                        .map(name -> Percent.encode(name) + "=" + Percent.encode(request.parameter(name)))
                        .collect(joining("&")),
                signedHeaders.stream()
                        .map(name -> name + ":"
                                + singleSpaced(request.header(name).orElse("").strip()) + "\n")
                        .collect(joining()),
                String.join(";", signedHeaders),
                isSignedUrl(request)
                        ? SigningKey.UNSIGNED_PAYLOAD
                        : request.header(SigningKey.PAYLOAD_HEADER)
                                .orElseGet(() -> HexFormat.of()
                                        .formatHex(SigningKey.newSha256().digest())));
        return key.signature(timeOf(request), canonical);
    }

    private static String singleSpaced(String value) {
        return value.contains("  ") ? value.replaceAll(" +", " ") : value;
    }

    private static Optional<Matcher> authorization(S3Request request) {
        return request.header("authorization").map(AUTHORIZATION::matcher).filter(Matcher::matches);
    }

    private static boolean isSignedUrl(S3Request request) {
        return request.query().containsKey(IN_URL);
    }

    private static String timeOf(S3Request request) {
        return isSignedUrl(request)
                ? request.parameter("X-Amz-Date")
                : request.header("x-amz-date").orElse("");
    }

    private static Instant parseTime(String time) {
        try {
            return SigningKey.TIME.parse(time, Instant::from);
        } catch (DateTimeParseException e) {
            throw new S3Error(403, "AccessDenied", "The request needs a valid x-amz-date header.");
        }
    }
}
