package io.tidewater.core.layout;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Who filed a trash list, as its key tells.
 *
 * @param position where the shard's log stood, so that the list is true of any history that includes it; 0 if the key does not say
 */
public record Filing(String shard, long position) {
    private static final Pattern KEY =
            Pattern.compile(Keys.TRASH + "\\d+/\\d+-(?<shard>\\d{3}[ab]*)-\\d+-\\d+(?:-(?<position>\\d{1,18}))?");

    public static String key(ShardId shard, long dueMillis, long epoch, long number, long position) {
        return Keys.trash(shard, dueMillis, epoch, number) + "-" + position;
    }

    /** Nothing for a key that is not a trash list's. */
    public static Optional<Filing> of(String key) {
        Matcher parts = KEY.matcher(key);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String position = parts.group("position");
        return Optional.of(new Filing(parts.group("shard"), position == null ? 0 : Long.parseLong(position)));
    }
}
