package io.tidewater.bench.history;

import org.jspecify.annotations.Nullable;

/**
 * One firing of a fault on one node.
 *
 * @param skipped why it was not carried out
 */
public record FaultEvent(
        int entry,
        int firing,
        String kind,
        @Nullable Integer node,
        double atS,
        double forS,
        @Nullable String skipped) {}
