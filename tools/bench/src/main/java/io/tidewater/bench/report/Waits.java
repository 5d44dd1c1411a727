package io.tidewater.bench.report;

import io.tidewater.bench.history.History.Checkpoint;
import io.tidewater.bench.history.History.Success;
import io.tidewater.bench.history.Latencies;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Arrival.Role;

/** The waits and requests of some checkpoint clients. */
final class Waits {
    final Latencies whole = new Latencies();
    final Latencies seal = Latencies.rough();
    final Latencies watch = Latencies.rough();
    final Latencies replacements = Latencies.rough();
    final Latencies untilRead = Latencies.rough();
    final Latencies untilCommitted = Latencies.rough();
    final Latencies replacementsUntilCommitted = Latencies.rough();
    final Latencies lateness = Latencies.rough();
    long clients;
    long requests;
    long rejections;
    long lastEndMicros;

    void add(Arrival arrival, Checkpoint checkpoint) {
        clients++;
        lateness.add(checkpoint.beganMicros() - arrival.dueMicros());
        requests += checkpoint.requests();
        rejections += checkpoint.rejections();
        Success success = checkpoint.success();
        if (success == null || arrival.role() == Role.VANISHES) {
            return;
        }
        long wait = success.endedMicros() - arrival.dueMicros();
        if (arrival.role() == Role.REPLACES) {
            replacements.add(wait);
            return;
        }
        whole.add(wait);
        seal.add(success.sealedMicros() - arrival.dueMicros());
        watch.add(success.endedMicros() - success.sealedMicros());
        lastEndMicros = Math.max(lastEndMicros, success.endedMicros());
    }

    /** A batch job has committed for the last of its tables. */
    void addCommit(Arrival arrival, long endedMicros) {
        if (arrival.role() != Role.VANISHES) {
            (arrival.role() == Role.WAITS ? untilCommitted : replacementsUntilCommitted)
                    .add(endedMicros - arrival.dueMicros());
            lastEndMicros = Math.max(lastEndMicros, endedMicros);
        }
    }

    /** A client has read the last of its tables. */
    void addRead(Arrival arrival, long endedMicros) {
        if (arrival.role() != Role.VANISHES && arrival.role() != Role.REPLACES) {
            untilRead.add(endedMicros - arrival.dueMicros());
        }
    }
}
