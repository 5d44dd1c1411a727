package io.tidewater.bench.plan;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.bench.workload.Workload.Preempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One ingest job: a client that flushes its streams on a schedule, and is sometimes preempted. */
public record Job(Flushes flushes, int maxBatchRows, List<Stream> streams, List<Outage> outages) {
    /** It stays the same through restarts, and its remainders are spread evenly. */
    public int number() {
        return streams.isEmpty() ? 0 : HashSpace.mix(streams.getFirst().number()) >>> 1;
    }

    /** The job vanishes at {@code fromMicros}, returns at {@code untilMicros}, and replays from {@code replayFromMicros}. */
    public record Outage(long fromMicros, long untilMicros, long replayFromMicros) {}

    /** When it last came back from an outage, or 0. */
    public long lastReturnBy(long micros) {
        long last = 0;
        for (int i = 0; i < outages.size() && outages.get(i).untilMicros() <= micros; i++) {
            last = outages.get(i).untilMicros();
        }
        return last;
    }

    /** One job's outages in order, without the hits that find it already down. */
    static List<Outage> outages(List<Preempt> entries, Dice job) {
        var hits = new ArrayList<Outage>();
        for (int entry = 0; entry < entries.size(); entry++) {
            Preempt preempt = entries.get(entry);
            for (int firing = 0; firing < preempt.schedule().firings(); firing++) {
                Dice dice = job.of("preempt").of(entry).of(firing);
                if (dice.chance(preempt.share())) {
                    long from = preempt.schedule().timeOf(firing)
                            + dice.of("moment").below(preempt.spreadMicros());
                    long until = from + dice.of("down").within(preempt.downMicros());
                    hits.add(new Outage(from, until, Math.max(0, from - preempt.replayMicros())));
                }
            }
        }
        hits.sort(Comparator.comparingLong(Outage::fromMicros));
        var outages = new ArrayList<Outage>();
        for (Outage hit : hits) {
            if (outages.isEmpty() || outages.getLast().untilMicros() <= hit.fromMicros()) {
                outages.add(hit);
            }
        }
        return List.copyOf(outages);
    }
}
