package io.tidewater.store.s3;

import io.netty.handler.codec.http.HttpHeaders;
import io.tidewater.store.RefusedException;
import io.tidewater.store.ThrottledException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** The store's whole reply to one request. */
record Answer(int status, HttpHeaders headers, byte[] body) {
    static final byte[] NO_BODY = {};

    /** Gives the body if the status is the one hoped for. */
    byte[] expect(int success) throws IOException {
        if (status == 503 || status == 429) {
            throw new ThrottledException();
        }
        if (status != success) {
            throw refusal();
        }
        return body;
    }

    /** A missing bucket is a 404 too, and must not read as the end of a log. */
    Optional<byte[]> unlessMissing(int success) throws IOException {
        return status == 404 && text(xml(), "Code").equals("NoSuchKey")
                ? Optional.empty()
                : Optional.of(expect(success));
    }

    /** The body of a success, which S3 may fill with an error after it has sent the status. */
    XmlElement expectXml(String root) throws IOException {
        expect(200);
        XmlElement document = xml();
        if (text(document, "Code").equals("SlowDown")) {
            throw new ThrottledException();
        }
        if (!document.elementName().equals(root)) {
            throw refusal();
        }
        return document;
    }

    /** The store's time, if it refused the request for being dated too far from that. */
    Optional<Long> millisToSignBy() {
        return status == 403 && text(xml(), "Code").equals("RequestTimeTooSkewed")
                ? Optional.ofNullable(headers.getTimeMillis("date"))
                : Optional.empty();
    }

    /** Empty if there is no such child. */
    static String text(XmlElement parent, String child) {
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

    private IOException refusal() {
        XmlElement error = xml();
        var words = new StringBuilder("HTTP %d %s: %s".formatted(status, text(error, "Code"), text(error, "Message")));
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
        boolean passing = status < 300
                || status >= 500
                || status == 408
                || status == 409
                || text(error, "Code").equals("RequestTimeout")
                || millisToSignBy().isPresent();
        return passing ? new IOException(words.toString()) : new RefusedException(words.toString());
    }
}
