package io.tidewater.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the longest silence in a series of acknowledgements that the system is to blame for. */
final class WriteGaps {
    private final List<Ack> acks = new ArrayList<>();

    private record Ack(long sendableMicros, long micros) {}

    /** @param sendableMicros when the append fell due, or when its preempted job came back if that is later */
    void add(long sendableMicros, long ackMicros) {
        acks.add(new Ack(sendableMicros, ackMicros));
    }

    void addAll(WriteGaps other) {
        acks.addAll(other.acks);
    }

    /** A gap starts one flush interval after an acknowledgement, or later if no append was waiting by then. */
    long longestMicros(long flushMicros) {
        acks.sort(Comparator.comparingLong(Ack::micros));
        long longest = 0;
        long waitingSince = Long.MAX_VALUE;
        for (int i = acks.size() - 1; i >= 0; i--) {
            waitingSince = Math.min(waitingSince, acks.get(i).sendableMicros);
            long start = i == 0 ? waitingSince : Math.max(waitingSince, acks.get(i - 1).micros + flushMicros);
            longest = Math.max(longest, acks.get(i).micros - start);
        }
        return longest;
    }
}
