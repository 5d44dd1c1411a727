package io.tidewater.core.port;

import java.util.List;

/** Some of a table's stamps: all through one, and a few later ones. */
public record StampSet(long through, List<Long> stragglers) {
    public static final StampSet ALL = new StampSet(Long.MAX_VALUE, List.of());

    public boolean contains(long stamp) {
        return stamp <= through || stragglers.contains(stamp);
    }

    /** Both ends count. */
    public boolean containsAnyBetween(long oldest, long newest) {
        return oldest <= through || stragglers.stream().anyMatch(stamp -> oldest <= stamp && stamp <= newest);
    }
}
