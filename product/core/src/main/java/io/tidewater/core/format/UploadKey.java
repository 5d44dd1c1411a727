package io.tidewater.core.format;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The upload that an object belongs to, as its key tells. */
public record UploadKey(String shard, long epoch, long number) {
    private static final Pattern OF_A_SHARD = Pattern.compile(
            Keys.UPLOADS + "(?<shard>\\d{3}[ab]*)" + Keys.ANY_FOLDER + "(?<epoch>\\d{1,18})/(?<number>\\d{1,18})-");
    private static final Pattern OF_A_TABLE =
            Pattern.compile(TableFolders.ALL + "[^/]+/(?<epoch>\\d{1,18})-(?<shard>\\d{3}[ab]*)-(?<number>\\d{1,18})-");

    /** Nothing for a key that is not an upload's. */
    public static Optional<UploadKey> of(String key) {
        Matcher parts = (key.startsWith(TableFolders.ALL) ? OF_A_TABLE : OF_A_SHARD).matcher(key);
        return parts.lookingAt()
                ? Optional.of(new UploadKey(
                        parts.group("shard"),
                        Long.parseLong(parts.group("epoch")),
                        Long.parseLong(parts.group("number"))))
                : Optional.empty();
    }

    /** As the ledger names the epoch. */
    public String uploadsOfEpoch() {
        return Keys.UPLOADS + shard + "/" + epoch + "/";
    }
}
