package io.tidewater.blob.s3;

import io.tidewater.blob.disk.Content;
import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.disk.StoredObject;
import io.tidewater.blob.s3.Operation.Verb;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.Checksum;

/** PutObject, DeleteObject and DeleteObjects. */
final class Writes {
    private static final long MOST_BYTES = 5L << 30;
    private static final int MOST_KEYS = 1000;
    private static final String CRC_HEADER = "x-amz-checksum-crc32c";

    private final ObjectDisk disk;

    Writes(ObjectDisk disk) {
        this.disk = disk;
    }

    Operation put(S3Request request) throws IOException {
        return put(request, request.diskKey(request.key()));
    }

    Operation put(S3Request request, String diskKey) throws IOException {
        var condition = condition(request);
        if (request.header("content-length").map(Long::parseLong).orElse(0L) > MOST_BYTES) {
            throw new S3Error(400, "EntityTooLarge", "One PUT may have 5 GiB at most.");
        }
        var body = new CheckedInputStream(request.body(), new CRC32C());
        // As on an encrypted S3 bucket, the ETag need not be an MD5 for a client that checks the body in another way.
        boolean onlyCrc = request.header(CRC_HEADER).isPresent()
                && request.header("content-md5").isEmpty();
        Content content = onlyCrc ? disk.receiveUnhashed(body) : disk.receive(body);
        return new Operation(Verb.PUT, 1, isConditional(request), content, () -> {
            checkDigest(request, content);
            checkCrc(request, body.getChecksum());
            store(diskKey, content, condition);
            return S3Reply.empty(200, Map.of("ETag", Reads.etag(content.tag())));
        });
    }

    private static void checkDigest(S3Request request, Content body) {
        check(request, "Content-MD5", HexFormat.of().parseHex(body.tag()));
    }

    private static void checkCrc(S3Request request, Checksum crc) {
        check(
                request,
                CRC_HEADER,
                ByteBuffer.allocate(4).putInt((int) crc.getValue()).array());
    }

    private static void check(S3Request request, String header, byte[] digest) {
        String actual = Base64.getEncoder().encodeToString(digest);
        if (!request.header(header.toLowerCase(Locale.ROOT)).orElse(actual).equals(actual)) {
            throw new S3Error(400, "BadDigest", "The body does not have the declared " + header + ".");
        }
    }

    /** Only {@code If-Match} can fail where there is no object, and S3 answers that with a 404. */
    void store(String diskKey, Content content, Predicate<Optional<StoredObject>> condition) throws IOException {
        var found = new AtomicBoolean();
        boolean stored = disk.put(diskKey, content, current -> {
            found.set(current.isPresent());
            return condition.test(current);
        });
        if (!stored) {
            throw found.get() ? S3Error.preconditionFailed() : S3Error.noSuchKey();
        }
        Trail.stored(diskKey);
    }

    static boolean isConditional(S3Request request) {
        return request.header("if-none-match").isPresent()
                || request.header("if-match").isPresent();
    }

    static Predicate<Optional<StoredObject>> condition(S3Request request) {
        Optional<String> ifNoneMatch = request.header("if-none-match");
        Optional<String> ifMatch = request.header("if-match");
        if (!ifNoneMatch.orElse("*").equals("*")) {
            throw S3Error.unsupported("If-None-Match on a write with any value but *");
        }
        return current -> current.map(object -> ifNoneMatch.isEmpty() && Reads.matches(ifMatch.orElse("*"), object))
                .orElse(ifMatch.isEmpty());
    }

    Operation delete(S3Request request) {
        if (isConditional(request)) {
            throw S3Error.unsupported("conditional deletes");
        }
        List<String> key = List.of(request.diskKey(request.key()));
        return new Operation(Verb.DELETE, () -> {
            delete(key);
            return S3Reply.empty(204, Map.of());
        });
    }

    private void delete(List<String> diskKeys) throws IOException {
        Trail.deleting(diskKeys);
        disk.delete(diskKeys);
    }

    /** One request on the bill, but each key counts against the write rate, as on S3. */
    Operation deleteMany(S3Request request) throws IOException {
        byte[] document = Xml.receive(request.body());
        try (Content body = disk.receive(new ByteArrayInputStream(document))) {
            checkDigest(request, body);
        }
        for (String qualifier : List.of("VersionId", "ETag", "LastModifiedTime", "Size")) {
            if (!Xml.texts(document, qualifier).isEmpty()) {
                throw S3Error.unsupported("deletes by " + qualifier);
            }
        }
        List<String> keys = Xml.texts(document, "Key");
        if (keys.isEmpty() || keys.size() > MOST_KEYS) {
            throw new S3Error(400, "MalformedXML", "A bulk delete takes from 1 to 1,000 keys.");
        }
        boolean quiet = Xml.texts(document, "Quiet").contains("true");
        return new Operation(Verb.DELETE, keys.size(), false, null, () -> {
            delete(keys.stream().map(request::diskKey).toList());
            var result = new Xml("DeleteResult");
            if (!quiet) {
                keys.forEach(key -> result.open("Deleted").add("Key", key).end());
            }
            return result.reply(200);
        });
    }
}
