package io.tidewater.bench;

import static io.tidewater.api.text.Words.counted;

import io.tidewater.bench.history.Sample;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.Workload;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Tells whoever is waiting what a run is doing. */
record Narrator(Plan plan, Consumer<String> listener) {
    private static final int PROGRESS_LINES = 10;

    void say(String line) {
        listener.accept(line);
    }

    /** Something that happens in the timed part. */
    void at(long micros, String event) {
        say(String.format(Locale.ROOT, "%7.1f s  %s", micros / 1e6, event));
    }

    void connecting(BenchOptions options) {
        Workload workload = plan.workload();
        say(
                options.url() == null
                        ? "Starting " + counted(workload.nodes(), "node") + " on a store with the profile "
                                + workload.blobProfile()
                        : "Connecting to " + options.url());
        if (options.url() != null && !workload.faults().isEmpty()) {
            say("The workload's faults are skipped, because the bench does not run this cluster");
        }
    }

    void preparing(String namespace) {
        say(String.format(
                Locale.ROOT,
                "Creating %s in %s, and opening %s for %s",
                counted(plan.tables().size(), "table"),
                namespace,
                counted(plan.streams().size(), "stream"),
                counted(plan.jobs().size(), "job")));
    }

    void offering(int processes) {
        Workload workload = plan.workload();
        say(String.format(
                Locale.ROOT,
                "Offering %,.0f rows/s for %.0f s from %s",
                workload.rowsPerSecond(),
                workload.durationMicros() / 1e6,
                counted(processes, "load process")));
    }

    void sampled(Sample sample) {
        long micros = sample.second() * 1_000_000L;
        long clients = plan.workload().checkpoints().stream()
                .mapToLong(burst -> burst.count()
                        * IntStream.range(0, burst.schedule().firings())
                                .filter(firing -> burst.schedule().timeOf(firing) / 1_000_000 == sample.second())
                                .count())
                .sum();
        if (clients >= plan.workload().workers()) {
            at(micros, String.format(Locale.ROOT, "%,d checkpoint clients arrive", clients));
        }
        long every = Math.clamp(plan.workload().durationMicros() / 1_000_000 / PROGRESS_LINES, 5, 30);
        Sample.Backlog backlog = sample.backlog();
        if (sample.second() > 0 && sample.second() % every == 0 && backlog != null) {
            at(
                    micros,
                    String.format(
                            Locale.ROOT,
                            "%,.1f MB unmerged, %,d passes queued",
                            backlog.unmergedBytes() / 1e6,
                            backlog.queued()));
        }
    }
}
