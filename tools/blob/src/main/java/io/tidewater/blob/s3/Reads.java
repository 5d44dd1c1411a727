package io.tidewater.blob.s3;

import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.disk.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** GetObject and HeadObject. */
final class Reads {
    private static final Pattern RANGE = Pattern.compile("bytes=(\\d{0,18})-(\\d{0,19})");
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    private final ObjectDisk disk;

    interface Reader<T> {
        T read(StoredObject object) throws IOException;
    }

    private record Range(long from, long length) {}

    Reads(ObjectDisk disk) {
        this.disk = disk;
    }

    S3Reply get(S3Request request) throws IOException {
        return read(request.diskKey(request.key()), object -> reply(request, object))
                .orElseThrow(S3Error::noSuchKey);
    }

    /** Looks the key up again if its object was replaced, or moved by the cleaner, before its file was open. */
    <T> Optional<T> read(String diskKey, Reader<T> reader) throws IOException {
        for (StoredObject object = disk.objects().get(diskKey); object != null; ) {
            try {
                return Optional.of(reader.read(object));
            } catch (NoSuchFileException e) {
                StoredObject current = disk.objects().get(diskKey);
                if (object.equals(current)) {
                    throw e;
                }
                object = current;
            }
        }
        return Optional.empty();
    }

    static String etag(String tag) {
        return '"' + tag + '"';
    }

    static boolean matches(String etag, StoredObject object) {
        return etag.equals("*") || etag.replace("\"", "").equals(object.tag());
    }

    private S3Reply reply(S3Request request, StoredObject object) throws IOException {
        if (!isUnchanged(request, "if-match", "if-unmodified-since", object).orElse(true)) {
            throw S3Error.preconditionFailed();
        }
        if (!request.query().getOrDefault("partNumber", "1").equals("1")) {
            throw new S3Error(416, "InvalidPartNumber", "Every object here has one part.");
        }
        Map<String, String> headers = new HashMap<>();
        headers.put("ETag", etag(object.tag()));
        headers.put("Last-Modified", HTTP_DATE.format(Instant.ofEpochMilli(object.modifiedMillis())));
        if (isUnchanged(request, "if-none-match", "if-modified-since", object).orElse(false)) {
            return S3Reply.empty(304, headers);
        }
        headers.put("Content-Type", "application/octet-stream");
        headers.put("Accept-Ranges", "bytes");
        Optional<Range> asked = request.header("range").flatMap(range -> range(range, object.length()));
        Range range = asked.orElse(new Range(0, object.length()));
        if (asked.isPresent()) {
            headers.put(
                    "Content-Range",
                    "bytes " + range.from() + "-" + (range.from() + range.length() - 1) + "/" + object.length());
        }
        InputStream body = request.method().equals("HEAD")
                ? InputStream.nullInputStream()
                : disk.read(object, range.from(), range.length());
        return new S3Reply(asked.isPresent() ? 206 : 200, headers, range.length(), body);
    }

    /** Whether the object is the one that the request names by its ETag, or failing that by a date. */
    private static Optional<Boolean> isUnchanged(S3Request request, String byEtag, String byDate, StoredObject object) {
        try {
            return request.header(byEtag)
                    .map(etag -> matches(etag, object))
                    .or(() -> request.header(byDate)
                            .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
                            .map(date -> object.modifiedMillis() / 1000 <= date.getEpochSecond()));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    /** As HTTP demands, a range that cannot be parsed is ignored. */
    private static Optional<Range> range(String header, long size) {
        Matcher parts = RANGE.matcher(header);
        if (!parts.matches() || (parts.group(1).isEmpty() && parts.group(2).isEmpty())) {
            return Optional.empty();
        }
        long from = parts.group(1).isEmpty() ? size - atMost(size, parts.group(2)) : Long.parseLong(parts.group(1));
        if (from >= size) {
            throw new S3Error(416, "InvalidRange", "The range starts beyond the object's " + size + " bytes.");
        }
        long last = parts.group(1).isEmpty() || parts.group(2).isEmpty() ? size - 1 : atMost(size - 1, parts.group(2));
        return last < from ? Optional.empty() : Optional.of(new Range(from, last - from + 1));
    }

    private static long atMost(long most, String digits) {
        long value = Long.parseUnsignedLong(digits);
        return Long.compareUnsigned(value, most) < 0 ? value : most;
    }
}
