package io.tidewater.core.format;

import io.tidewater.store.Buckets;
import io.tidewater.store.Striping;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A table's folder, a probe, a mirror and a folder that a log has moved to name their bucket. The rest of a shard is in one
 * of the cluster's first buckets, by the shard's name. All else is in the first.
 *
 * @param childrenApart whether a split's upper child takes the next bucket, or stays with its parent as in format 1
 */
public record ShardStriping(boolean childrenApart) implements Striping {
    /** That of a new cluster. Opening the {@link ClusterFile} gives the store the cluster's own. */
    public static final Striping INSTANCE = new ShardStriping(true);

    private static final Pattern NUMBERED = Pattern.compile(
            "(?:" + TableFolders.ALL + "\\w+-|" + PROBES + "|" + Keys.MIRRORS + ")(\\d{1,9})(?:/|$|-\\p{XDigit}{8}$)");
    private static final Pattern OF_A_SHARD =
            Pattern.compile("(?:" + String.join("|", Keys.SHARDS, Keys.UPLOADS, Keys.TRASH, Keys.DROPPED)
                    + ")(\\d{1,9})([ab]*)" + Keys.ANY_FOLDER);

    /** A cluster keeps the striping that it began with. */
    public static boolean beganInFormat1(Buckets buckets) {
        return !INSTANCE.equals(buckets.striping());
    }

    @Override
    public int stripeOf(String key, int first) {
        int ofTable = TableFolders.bucketInUsualKey(key);
        if (ofTable >= 0) {
            return ofTable;
        }
        Matcher numbered = NUMBERED.matcher(key);
        if (numbered.lookingAt()) {
            return Integer.parseInt(numbered.group(1));
        }
        Matcher shard = OF_A_SHARD.matcher(key);
        if (!shard.lookingAt()) {
            return 0;
        }
        if (shard.group("bucket") != null) {
            return Integer.parseInt(shard.group("bucket"));
        }
        int steps = childrenApart ? shard.group(2).replace("a", "").length() : 0;
        return (Integer.parseInt(shard.group(1)) + steps) % first;
    }

    @Override
    public boolean spansGroups(String prefix) {
        return !prefix.startsWith(Keys.NODES)
                && !NUMBERED.matcher(prefix).lookingAt()
                && !OF_A_SHARD.matcher(prefix).lookingAt();
    }
}
