package io.tidewater.core.format.backup;

import org.jspecify.annotations.Nullable;

/**
 * The last state of an unsplit shard that a backup has read.
 *
 * @param origin names that state. Absent if the log does not show the claim that it was written under
 */
public record LogEnd(String shard, long position, @Nullable String origin) {}
