package io.tidewater.api.cluster;

import org.jspecify.annotations.Nullable;

/**
 * Where to send calls for the positions from {@code start} up to, but not including, {@code end}.
 *
 * @param address the base URL of the node that owns the shard or is taking it over; absent while nobody is
 */
public record Route(
        String shard, long start, long end, @Nullable String address) {
    public boolean contains(long position) {
        return start <= position && position < end;
    }
}
