package io.tidewater.store.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import io.tidewater.store.RefusedException;
import io.tidewater.store.ThrottledException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/**
 * The store's whole reply to one request. A status alone proves nothing: S3 may send a 200 and then fill the body with an
 * error, and a proxy may answer in the store's place. Whatever does not prove its outcome is a failure that may pass.
 */
public record Answer(int status, HttpHeaders headers, byte[] body) {
    public static final byte[] NO_BODY = {};

    /** S3's and Google's code, and Azure's. */
    private static final Set<String> MISSING = Set.of("NoSuchKey", "BlobNotFound");

    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-(\\d{1,18})/(\\d{1,18}|\\*)");

    /**
     * Throws unless the store has kept a body. A success has nothing to say beyond its headers.
     *
     * @param sameBytes whether the checksum that it gives, if any, is the one that was sent
     */
    public void expectStored(int success, boolean sameBytes) throws IOException {
        expectObject(success);
        if (body.length > 0 && !new String(body, UTF_8).isBlank()) {
            throw failure("its answer to a write has a body");
        }
        if (!sameBytes) {
            throw failure("it has other bytes than those sent");
        }
    }

    /** For the deletion of one object, which may have been missing. */
    boolean deleted() throws IOException {
        if (status != 202 && status != 204 && !isMissing()) {
            throw failure("it is not the answer to a deletion");
        }
        return true;
    }

    private boolean isMissing() {
        return status == 404 && MISSING.contains(code());
    }

    /** A missing bucket is a 404 too, and must not read as the end of a log. */
    public Optional<byte[]> object() throws IOException {
        return isMissing() ? Optional.empty() : Optional.of(expectObject(200));
    }

    /** Fewer bytes than were asked for only if the object ends there. */
    public Optional<byte[]> range(long offset, int length) throws IOException {
        if (isError(416, "InvalidRange")) {
            return Optional.of(NO_BODY);
        }
        // A 200 is the whole object, which some stores send for a range that covers it.
        if (status == 404 || (status == 200 && offset == 0 && body.length <= length)) {
            return object();
        }
        expectObject(206);
        // Azurite's answer for an empty object.
        if (body.length == 0 && headers.get("content-range", "").endsWith("/0")) {
            return Optional.of(NO_BODY);
        }
        Matcher range = CONTENT_RANGE.matcher(headers.get("content-range", ""));
        long end = offset + body.length;
        if (!range.matches()
                || Long.parseLong(range.group(1)) != offset
                || Long.parseLong(range.group(2)) != end - 1
                || (body.length != length
                        && (body.length > length || !range.group(3).equals(Long.toString(end))))) {
            throw failure("it is not the range that was asked for");
        }
        return Optional.of(body);
    }

    /** A whole document with this root. */
    public XmlElement expectXml(String root) throws IOException {
        XmlElement document = xml();
        if (status != 200 || !document.elementName().equals(root)) {
            throw failure("it is no whole " + root);
        }
        return document;
    }

    /** Only the object's own answer has its ETag, and only one with a length or in chunks shows that it is whole. */
    private byte[] expectObject(int success) throws IOException {
        if (status != success || headers.get("etag", "").isEmpty()) {
            throw failure(status == success ? "it has no ETag" : "it is not a " + success);
        }
        if (!headers.contains("content-length") && !headers.containsValue("transfer-encoding", "chunked", true)) {
            throw failure("it does not say where it ends");
        }
        return body;
    }

    public boolean isError(int errorStatus, String code) {
        return status == errorStatus && code().equals(code);
    }

    private String code() {
        return Optional.ofNullable(headers.get("x-ms-error-code"))
                .or(() -> PlainError.codeOf(body))
                .orElseGet(() -> text(xml(), "Code"));
    }

    /** The store's time, if it refused the request for being dated too far from that. */
    public Optional<Long> millisToSignBy() {
        return isError(403, "RequestTimeTooSkewed")
                ? Optional.ofNullable(headers.getTimeMillis("date"))
                : Optional.empty();
    }

    /** Empty if there is no such child. */
    public static String text(XmlElement parent, String child) {
        return parent.getOptionalElementByName(child)
                .map(XmlElement::textContent)
                .orElse("");
    }

    private XmlElement xml() {
        try {
            return XmlDomParser.parse(new ByteArrayInputStream(body));
        } catch (SdkClientException | IllegalArgumentException notXml) {
            return XmlElement.empty();
        }
    }

    /** Throws instead if the store asks for a lower rate. {@code doubt} is why a status of success is not believed. */
    private IOException failure(String doubt) {
        if (status == 503 || status == 429 || code().equals("SlowDown")) {
            throw new ThrottledException();
        }
        XmlElement error = xml();
        String code = code();
        var words = new StringBuilder(
                "HTTP %d %s: %s".formatted(status, code, text(error, "Message").replace('\n', ' ')));
        // Google's message is the same for every refusal.
        if (!text(error, "Details").isEmpty()) {
            words.append(' ').append(text(error, "Details"));
        }
        if (status < 300) {
            words.append(" The answer proves nothing, since %s.".formatted(doubt));
        }
        String region = headers.get("x-amz-bucket-region", text(error, "Region"));
        if (!region.isEmpty() && (status / 100 == 3 || status == 400)) {
            words.append(" The bucket is in %s: set AWS_REGION=%s.".formatted(region, region));
        }
        if (headers.contains("location")) {
            words.append(" Redirects are not followed, and this one is to %s.".formatted(headers.get("location")));
        }
        if (headers.contains("x-amz-request-id")) {
            words.append(" (request id %s, %s)"
                    .formatted(headers.get("x-amz-request-id"), headers.get("x-amz-id-2", "no extended id")));
        }
        // S3 gives a body that came too slowly a 400, and a race between conditional writes a 409.
        // A bucket that is full or shut is so for every node, like one that is down.
        boolean passing = status < 300
                || status >= 500
                || status == 408
                || status == 409
                || code.equals("RequestTimeout")
                || code.endsWith("QuotaExceeded")
                || code.equals("AllAccessDisabled")
                || millisToSignBy().isPresent();
        return passing ? new IOException(words.toString()) : new RefusedException(words.toString());
    }
}
