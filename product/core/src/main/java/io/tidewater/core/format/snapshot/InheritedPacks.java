package io.tidewater.core.format.snapshot;

import io.tidewater.core.format.ShardId;
import java.util.List;

/**
 * The packs that a shard was using when it split. All its descendants may read them, and the one that starts where it
 * did discards them once none does.
 *
 * @param position that of the split in the ancestor's log
 */
public record InheritedPacks(ShardId ancestor, long position, List<Long> fences, List<String> packs) {}
