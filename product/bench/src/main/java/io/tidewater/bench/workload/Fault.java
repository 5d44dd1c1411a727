package io.tidewater.bench.workload;

import java.util.Locale;

/** Something that goes wrong with a node, on a schedule. */
public record Fault(Schedule schedule, Kind kind, Target target, long forMicros) {
    public enum Kind {
        KILL,
        WIPE,
        RESTART,
        PAUSE,
        CUT_PEERS,
        CUT_BLOB;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Which nodes a firing hits. */
    public sealed interface Target {
        record Index(int node) implements Target {}

        record AtRandom() implements Target {}

        record InTurn() implements Target {}

        record All() implements Target {}

        /** Whichever node then owns the home shard of the group's first table. */
        record OwnerOf(String group) implements Target {}
    }
}
