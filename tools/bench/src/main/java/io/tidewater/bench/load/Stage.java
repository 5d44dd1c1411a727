package io.tidewater.bench.load;

import io.tidewater.bench.data.Inspection;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.plan.Read;
import io.tidewater.client.Tidewater;
import org.jspecify.annotations.Nullable;

/** What every job, checkpoint client and read of a load process shares once time 0 is known. */
record Stage(Dataset dataset, RunClock clock, Recorder recorder, Lull lull, long warmupMicros) {
    /** Notes that work which fell due at this time starts now. */
    void starting(long dueMicros) {
        if (dueMicros >= warmupMicros) {
            recorder.late(clock.micros() - dueMicros);
        }
    }

    /**
     * Reads a table, and returns what checks its values and records what it found.
     *
     * @param arrival the checkpoint client whose base table this is; absent for a background read
     * @param boundMicros the read owes the rows that were acknowledged before this
     */
    Runnable read(Tidewater client, Read read, @Nullable Integer arrival, long boundMicros)
            throws InterruptedException {
        long dueMicros = arrival == null ? read.dueMicros() : clock.micros();
        Inspection found = dataset.read(client, read, arrival != null, Dataset.Reader.TIMED);
        long endedMicros = clock.micros();
        return lull.after(() -> recorder.add(new History.Scan(
                read.table().number(),
                arrival,
                boundMicros,
                read.sinceMicros(),
                dueMicros,
                endedMicros,
                found.result())));
    }
}
