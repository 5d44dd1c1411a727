package io.tidewater.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The arithmetic of AWS Signature Version 4, for one secret and one scope: a day, a region and a service. Thread-safe. */
public final class SigningKey {
    public static final String ALGORITHM = "AWS4-HMAC-SHA256";
    public static final String PAYLOAD_HEADER = "x-amz-content-sha256";
    public static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
    public static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

    private final String scope;
    private final Mac mac;
    private final MessageDigest sha256 = newSha256();

    public SigningKey(String secret, String scope) {
        this.scope = scope;
        try {
            mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(("AWS4" + secret).getBytes(UTF_8), mac.getAlgorithm()));
            for (String part : scope.split("/", -1)) {
                mac.init(new SecretKeySpec(mac.doFinal(part.getBytes(UTF_8)), mac.getAlgorithm()));
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA-256", e);
        }
    }

    /** The scope of a request to S3 that is signed at {@code time}, which is in the form of {@link #TIME}. */
    public static String scope(String time, String region) {
        return time.substring(0, "yyyyMMdd".length()) + "/" + region + "/s3/aws4_request";
    }

    public String scope() {
        return scope;
    }

    public synchronized String signature(String time, String canonicalRequest) {
        String digest = HexFormat.of().formatHex(sha256.digest(canonicalRequest.getBytes(UTF_8)));
        String signed = ALGORITHM + "\n" + time + "\n" + scope + "\n" + digest;
        return HexFormat.of().formatHex(mac.doFinal(signed.getBytes(UTF_8)));
    }

    public String authorization(String accessKeyId, String signedHeaders, String signature) {
        return ALGORITHM + " Credential=" + accessKeyId + "/" + scope + ", SignedHeaders=" + signedHeaders
                + ", Signature=" + signature;
    }

    public static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
