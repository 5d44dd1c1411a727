package io.tidewater.core.control.buckets;

import io.tidewater.api.wire.Wire;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TableFolders;
import io.tidewater.store.BlockingBucket;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the objects in a bucket say about it, where no {@code Identity} does. */
final class BucketContents {
    private static final int MOST_VERSIONS_READ = 32;

    private BucketContents() {}

    /** An object that only a cluster that has run leaves. A folder's own marker, as some tools make, is none. */
    static Optional<String> anyData(BlockingBucket bucket) {
        return Stream.of(Keys.SHARDS, Keys.UPLOADS, Keys.TRASH)
                .flatMap(prefix -> bucket.firstKeys(prefix).stream())
                .filter(key -> !key.endsWith("/"))
                .findFirst();
    }

    /** A backup may have lost the object that reserves its prefix. Another program may have a folder of this name. */
    static void requireNoBackup(BlockingBucket bucket) {
        bucket.firstKeys("runs/").stream()
                .filter(key -> key.matches("runs/\\d{12}"))
                .findFirst()
                .flatMap(bucket::get)
                .filter(entry -> !Envelope.isDamaged(entry))
                .ifPresent(_ -> {
                    throw bucket.unfit(
                            "holds a backup, which no node can use. `tidewater restore` makes a new cluster from it");
                });
    }

    /** Throws if the bucket holds versions of tables, and those that are read were all written under other URLs. */
    static void requireWrittenUnder(List<String> urls, BlockingBucket bucket) {
        String elsewhere = null;
        List<String> versions = Stream.of(TableFolders.ALL, Keys.UPLOADS)
                .flatMap(prefix -> bucket.firstKeys(prefix).stream())
                .filter(key -> key.endsWith(".metadata.json"))
                .distinct()
                .limit(MOST_VERSIONS_READ)
                .toList();
        for (String key : versions) {
            String location = bucket.get(key).map(BucketContents::locationIn).orElse("");
            // Format 1 gave tables a location under "tables/".
            if (urls.stream()
                    .anyMatch(url ->
                            location.startsWith(url + TableFolders.ALL) || location.startsWith(url + "tables/"))) {
                return;
            }
            elsewhere = location.isEmpty() ? elsewhere : location;
        }
        if (elsewhere != null) {
            throw bucket.unfit(
                    "holds tables that name their files by another URL, such as " + elsewhere
                            + ". A cluster or a copy of it opens only under the URLs that it was created with, at any endpoint");
        }
    }

    /** Empty for a damaged file, which says nothing of the bucket. */
    private static String locationIn(byte[] metadata) {
        try {
            return Wire.JSON.readTree(metadata).path("location").asText();
        } catch (IOException _) {
            return "";
        }
    }
}
