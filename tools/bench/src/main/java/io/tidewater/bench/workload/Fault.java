package io.tidewater.bench.workload;

import io.tidewater.blob.Profile;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Something that goes wrong with nodes, the store or the links between them, on a schedule. */
public record Fault(Schedule schedule, Kind kind, Target target, long forMicros, Details details) {
    public enum Kind {
        KILL,
        WIPE,
        RESTART,
        ROLL,
        JOIN,
        PAUSE,
        CRAWL,
        CUT_PEERS,
        CUT_BLOB,
        LINK,
        BLOB_CRAWL,
        BLOB_PROFILE;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Which nodes a firing hits. */
    public sealed interface Target {
        /** None, for a fault of the store. */
        record Indexes(List<Integer> nodes) implements Target {}

        record AtRandom() implements Target {}

        record InTurn() implements Target {}

        record All() implements Target {}

        /** Whichever node then owns the home shard of the group's first table. */
        record OwnerOf(String group) implements Target {}
    }

    /** What some kinds need to be told besides. */
    public sealed interface Details {
        record None() implements Details {}

        /** A process is stopped and let run by turns. */
        record Turns(long stopMicros, long runMicros) implements Details {}

        record OtherProfile(Profile profile) implements Details {}

        /**
         * The state of a link to the store.
         *
         * @param bucket absent for every bucket
         * @param bytesPerSecond each way, for all connections together; infinite for no limit
         */
        record Link(@Nullable Integer bucket, long delayMicros, double bytesPerSecond, double loss, boolean down)
                implements Details {
            public boolean leadsTo(int number) {
                return bucket == null || bucket == number;
            }
        }
    }
}
