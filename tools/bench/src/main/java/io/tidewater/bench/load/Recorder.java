package io.tidewater.bench.load;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Latencies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Collects a load process's {@link History}. Thread-safe. */
final class Recorder {
    private final List<History.Checkpoint> checkpoints = new ArrayList<>();
    private final List<History.Scan> scans = new ArrayList<>();
    private final List<History.Commit> commits = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private final Latencies lateness = new Latencies();
    private final Consumer<Receipt> receipts;

    /** @param receipts told of each once its client has ended, since it may expire before the history is complete */
    Recorder(Consumer<Receipt> receipts) {
        this.receipts = receipts;
    }

    synchronized void add(History.Checkpoint checkpoint) {
        checkpoints.add(checkpoint);
    }

    /** This writes to a file, so it holds no lock that timed work needs. */
    void passOn(List<Receipt> received) {
        received.forEach(receipts);
    }

    synchronized void add(History.Scan scan) {
        scans.add(scan);
    }

    synchronized void add(History.Commit commit) {
        commits.add(commit);
    }

    synchronized void late(long micros) {
        lateness.add(micros);
    }

    synchronized void fail(String what, Throwable thrown) {
        TidewaterException cause = TidewaterException.from(thrown);
        failures.add(what + " failed with " + cause.code().wireName() + ": " + cause.getMessage());
    }

    synchronized History history(List<AckLog> acks, Duration cpu) {
        return new History(
                acks,
                List.copyOf(checkpoints),
                List.copyOf(scans),
                List.copyOf(commits),
                List.copyOf(failures),
                lateness.encode(),
                TimeUnit.MICROSECONDS.convert(cpu));
    }
}
