package io.tidewater.core.format.snapshot;

import io.tidewater.core.format.Chain;
import io.tidewater.core.format.ShardId;
import java.util.List;
import java.util.Objects;

/**
 * The packs that a shard was using when it split. All its descendants may read them, and the one that starts where it
 * did discards them once none does.
 *
 * @param position that of the split in the ancestor's log
 * @param chain absent before format 3
 */
public record InheritedPacks(ShardId ancestor, long position, List<Long> fences, Chain chain, List<String> packs) {
    public InheritedPacks {
        chain = Objects.requireNonNullElse(chain, Chain.UNLINKED);
    }
}
