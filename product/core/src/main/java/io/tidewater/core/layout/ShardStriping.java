package io.tidewater.core.layout;

import io.tidewater.store.Striping;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A key's bucket follows from its root shard number, so a shard and all that splits from it share a bucket. Keys of no
 * shard live in the first.
 */
public final class ShardStriping implements Striping {
    public static final Striping INSTANCE = new ShardStriping();

    private static final String BY_SHARD =
            "(?:" + String.join("|", Keys.SHARDS, Keys.UPLOADS, Keys.TRASH, PROBES) + ")";
    private static final Pattern SHARD_KEY = Pattern.compile(BY_SHARD + "(\\d{1,9})");
    /** Prefixes that stop before a shard number is complete. */
    private static final Pattern ACROSS_SHARDS = Pattern.compile("[^/]*|" + BY_SHARD + "\\d*");

    private ShardStriping() {}

    @Override
    public int groupOf(String key) {
        Matcher shard = SHARD_KEY.matcher(key);
        return shard.lookingAt() ? Integer.parseInt(shard.group(1)) : 0;
    }

    @Override
    public boolean spansGroups(String prefix) {
        return ACROSS_SHARDS.matcher(prefix).matches();
    }
}
