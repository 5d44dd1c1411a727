package io.tidewater.core.format;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Who filed a trash list, as its key tells.
 *
 * @param position where the shard's log stood, so that the list is true of any history that includes it; 0 if the key does not say
 */
public record TrashKey(String shard, long position) {
    private static final String PERMIT = "-permit";
    private static final String FATE = "-fate";
    private static final Pattern KEY =
            Pattern.compile(Keys.TRASH + "\\d+/\\d+-(?<shard>\\d{3}[ab]*)-\\d+-\\d+(?:-(?<position>\\d{1,18})(?:"
                    + PERMIT + ")?)?(?:" + FATE + ")?");

    public static String key(ShardId shard, long dueMillis, long epoch, long number, long position) {
        return Keys.trash(shard, dueMillis, epoch, number) + "-" + position;
    }

    /**
     * The empty list without which this one deletes nothing. Its filer stored that first, and then proved its claim. So an
     * accepted loss, which deposes the filer, finds the permit, however late the list lands.
     * An earlier release's list needs none.
     */
    public static Optional<String> permitFor(String key) {
        return of(key).filter(filing -> filing.position() > 0 && !key.endsWith(PERMIT) && !key.endsWith(FATE))
                .map(_ -> key + PERMIT);
    }

    /** The list that this key permits, if it is a permit. */
    public static Optional<String> permittedBy(String key) {
        return without(PERMIT, key);
    }

    /** Where the list's {@link TrashFate} is stored. */
    public static String fateOf(String list) {
        return list + FATE;
    }

    /** The list whose fate this key holds, if it holds one. */
    public static Optional<String> decidedBy(String key) {
        return without(FATE, key);
    }

    /** Nothing for a key that is not a trash list's. */
    public static Optional<TrashKey> of(String key) {
        Matcher parts = KEY.matcher(key);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String position = parts.group("position");
        return Optional.of(new TrashKey(parts.group("shard"), position == null ? 0 : Long.parseLong(position)));
    }

    private static Optional<String> without(String suffix, String key) {
        return key.endsWith(suffix) ? Optional.of(key.substring(0, key.length() - suffix.length())) : Optional.empty();
    }
}
