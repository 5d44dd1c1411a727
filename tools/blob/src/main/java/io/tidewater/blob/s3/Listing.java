package io.tidewater.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.blob.disk.KeyOrder;
import io.tidewater.blob.disk.ObjectDisk;
import io.tidewater.blob.disk.StoredObject;
import io.tidewater.store.http.Percent;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** ListObjectsV2. A page costs one seek for each entry, however many keys lie beneath a common prefix. */
final class Listing {
    private static final int MOST_KEYS = 1000;

    private final ObjectDisk disk;

    Listing(ObjectDisk disk) {
        this.disk = disk;
    }

    S3Reply page(S3Request request) {
        String root = request.diskKey("");
        String prefix = request.parameter("prefix");
        String delimiter = request.parameter("delimiter");
        int limit = Math.min(
                MOST_KEYS,
                S3Request.number("max-keys", request.query().getOrDefault("max-keys", "1000"), 0, Integer.MAX_VALUE));
        boolean encoded = request.parameter("encoding-type").equals("url");
        UnaryOperator<String> shown = encoded ? Percent::encodePath : key -> key;

        Trail.listing(root + prefix);
        var xml = new Xml("ListBucketResult").add("Name", request.bucket()).add("Prefix", shown.apply(prefix));
        echo(request, "delimiter", value -> xml.add("Delimiter", shown.apply(value)));
        echo(request, "start-after", value -> xml.add("StartAfter", shown.apply(value)));
        echo(request, "continuation-token", value -> xml.add("ContinuationToken", value));
        String after = startAfter(request);
        // A common prefix is listed only if it sorts after the starting point itself.
        after = commonPrefix(after, prefix, delimiter).map(KeyOrder::endOf).orElse(after);
        var entry = KeyOrder.compare(after, prefix) < 0
                ? disk.objects().ceilingEntry(root + prefix)
                : disk.objects().higherEntry(root + after);
        int count = 0;
        for (; entry != null && entry.getKey().startsWith(root + prefix) && count < limit; count++) {
            String key = entry.getKey().substring(root.length());
            Optional<String> common = commonPrefix(key, prefix, delimiter);
            if (common.isEmpty()) {
                describe(xml, shown.apply(key), entry.getValue());
                after = key;
            } else {
                xml.open("CommonPrefixes")
                        .add("Prefix", shown.apply(common.get()))
                        .end();
                after = KeyOrder.endOf(common.get());
            }
            entry = disk.objects().higherEntry(root + after);
        }
        boolean truncated = count > 0 && entry != null && entry.getKey().startsWith(root + prefix);
        xml.add("KeyCount", count).add("MaxKeys", limit).add("IsTruncated", truncated);
        if (truncated) {
            xml.add("NextContinuationToken", Base64.getUrlEncoder().encodeToString(after.getBytes(UTF_8)));
        }
        if (encoded) {
            xml.add("EncodingType", "url");
        }
        return xml.reply(200);
    }

    private static Optional<String> commonPrefix(String key, String prefix, String delimiter) {
        int cut = delimiter.isEmpty() || !key.startsWith(prefix) ? -1 : key.indexOf(delimiter, prefix.length());
        return cut < 0 ? Optional.empty() : Optional.of(key.substring(0, cut + delimiter.length()));
    }

    private static void echo(S3Request request, String parameter, Consumer<String> add) {
        if (!request.parameter(parameter).isEmpty()) {
            add.accept(request.parameter(parameter));
        }
    }

    private static String startAfter(S3Request request) {
        String token = request.parameter("continuation-token");
        try {
            return token.isEmpty()
                    ? request.parameter("start-after")
                    : new String(Base64.getUrlDecoder().decode(token), UTF_8);
        } catch (IllegalArgumentException e) {
            throw S3Error.invalid("The continuation token is not one that this service gave.");
        }
    }

    private static void describe(Xml xml, String key, StoredObject object) {
        xml.open("Contents")
                .add("Key", key)
                .add("LastModified", Instant.ofEpochMilli(object.modifiedMillis()))
                .add("ETag", Reads.etag(object.tag()))
                .add("Size", object.length())
                .add("StorageClass", "STANDARD")
                .end();
    }
}
