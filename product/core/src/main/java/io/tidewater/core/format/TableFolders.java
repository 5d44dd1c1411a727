package io.tidewater.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.store.Buckets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where one table's files lie: a folder in each bucket that has been its own. That follows from its hash and the number
 * of buckets alone, so nothing is stored and no two nodes need agree. A key says which bucket it is in.
 *
 * @param stem what the folders' keys start with, and no other table's
 */
public record TableFolders(String stem) {
    /** What the keys in all tables' folders start with. */
    public static final String ALL = Keys.UPLOADS + "tables/";

    private static final int MOST_SALTS = 64;
    private static final int HASH_DIGITS = 16;
    private static final int STEM_LENGTH = ALL.length() + HASH_DIGITS + 1;

    /** A client chooses the id. Only with the name is it known never to be used again, by the tombstone at its home. */
    public static TableFolders of(TableDefinition table) {
        String salt = table.folderSalt() == null ? "" : "/" + table.folderSalt();
        UUID digest = UUID.nameUUIDFromBytes((table.name() + "/" + table.id() + salt).getBytes(UTF_8));
        long hash = digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
        return new TableFolders(ALL + HexFormat.of().toHexDigits(hash) + "-");
    }

    /** A new table, salted if that takes its folder to a bucket that works. */
    public static TableDefinition place(TableDefinition table, Buckets buckets, IntPredicate works) {
        return IntStream.rangeClosed(0, MOST_SALTS)
                .mapToObj(salt -> salt == 0 ? table : table.withFolderSalt(salt))
                .filter(salted -> works.test(of(salted).bucketAmong(buckets.inUse())))
                .findFirst()
                .orElse(table);
    }

    /** The one digit that names a key's bucket, or -1 for any other key. A checkpoint asks a dozen times, so this uses no pattern. */
    static int bucketInUsualKey(String key) {
        return key.startsWith(ALL) && key.startsWith("-", STEM_LENGTH - 1) && key.startsWith("/", STEM_LENGTH + 1)
                ? Character.digit(key.charAt(STEM_LENGTH), 10)
                : -1;
    }

    /** That of the folders which a key or a prefix lies in, if they are a table's. */
    public static @Nullable String stemOf(String key) {
        return key.length() >= STEM_LENGTH && key.startsWith(ALL) ? key.substring(0, STEM_LENGTH) : null;
    }

    /** The folders that this garbage stands for, if it is a stem and not a key. */
    public static Optional<TableFolders> named(String garbage) {
        return garbage.length() == STEM_LENGTH && garbage.startsWith(ALL)
                ? Optional.of(new TableFolders(garbage))
                : Optional.empty();
    }

    /** The folders that hold this key, if any table's do. */
    public static Optional<TableFolders> holding(String key) {
        return named(key.substring(0, Math.min(key.length(), STEM_LENGTH)));
    }

    /** What an epoch's uploads into a folder start with. ClickHouse wants a metadata file's name to start with a number. */
    public static String uploadsIn(String folder, String uploadsOfEpoch) {
        int slash = uploadsOfEpoch.indexOf('/', Keys.UPLOADS.length());
        return folder + uploadsOfEpoch.substring(slash + 1, uploadsOfEpoch.length() - 1) + "-"
                + uploadsOfEpoch.substring(Keys.UPLOADS.length(), slash) + "-";
    }

    /** The folder for new files, with its slash. */
    public String current(Buckets buckets) {
        return among(buckets.inUse());
    }

    /** The folder that the table had before its bucket was added, and so on back, until one works or is in a first bucket. */
    public String lastThatWorks(Buckets buckets, IntPredicate works) {
        int count = buckets.inUse();
        while (bucketAmong(count) >= buckets.first() && !works.test(bucketAmong(count))) {
            count = bucketAmong(count);
        }
        return among(count);
    }

    /** What the keys of an {@linkplain Keys#OFFLINE offline} version start with. Its number is for ClickHouse, as above. */
    public String offlineAt(long millis) {
        return Keys.OFFLINE + stem.substring(ALL.length(), STEM_LENGTH - 1) + "/" + millis + "/0-";
    }

    /** Every folder that a node may have written to. */
    public List<String> all(Buckets buckets) {
        return IntStream.rangeClosed(buckets.first(), buckets.known())
                .mapToObj(this::among)
                .distinct()
                .toList();
    }

    private String among(int count) {
        return stem + bucketAmong(count) + "/";
    }

    /** Each further bucket takes its share from all the earlier ones, and no table moves between those. */
    private int bucketAmong(int count) {
        long hash = HexFormat.fromHexDigitsToLong(stem, ALL.length(), STEM_LENGTH - 1);
        int bucket = count - 1;
        while (bucket > 0 && Long.remainderUnsigned(mix(hash + bucket), bucket + 1) != 0) {
            bucket--;
        }
        return bucket;
    }

    /** The finalizer of SplitMix64. */
    private static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
