package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.Bench;
import io.tidewater.bench.BenchOptions;
import io.tidewater.bench.Deployment;
import io.tidewater.bench.Run;
import io.tidewater.bench.check.Findings;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.report.Report;
import io.tidewater.bench.rig.OwnRig;
import io.tidewater.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of the bench for a scenario, which is watched more closely than the bench's own report would. */
final class Trial {
    private static final long LOAD_HEAP_BYTES = 5L << 30;

    private final Shape shape;
    private final TroubleOptions options;
    private final Offer offer;
    private final Blame blame;
    private Step meanwhile = (_, _, _) -> {};
    private Step afterwards = (_, _, _) -> {};

    /** Measures something more, and adds it to the figures. */
    interface Step {
        void take(OwnRig rig, RunClock clock, ObjectNode figures) throws IOException, InterruptedException;
    }

    Trial(Shape shape, Offer offer, Blame blame) {
        this.shape = shape;
        this.options = shape.options();
        this.offer = offer;
        this.blame = blame;
    }

    /** The step begins at time 0, on a thread of its own. */
    Trial meanwhile(Step step) {
        meanwhile = step;
        return this;
    }

    /** The step comes between the load and the checks. */
    Trial afterwards(Step step) {
        afterwards = step;
        return this;
    }

    Outcome run() throws IOException {
        shape.confineHarness();
        Path workload = Files.writeString(Files.createTempFile("tidewater-trouble-", ".json"), offer.json());
        try {
            BenchOptions bench = BenchOptions.builder(workload)
                    .deployment(new Deployment(true, null, Shape.BUCKETS, null))
                    .port(options.port())
                    .nodeCores(0)
                    .nodeSettings(shape.settings(offer.founders()))
                    .nodeJvmFlags(shape.jvmFlags())
                    .nodeBuild(options.nodeBuild())
                    .checked(options.checked())
                    .build();
            return Bench.within(bench, options.narration(), this::takeSteps);
        } finally {
            Files.delete(workload);
        }
    }

    private Outcome takeSteps(Run run) throws IOException, InterruptedException {
        var rig = (OwnRig) run.rig();
        shape.arrange(rig.cluster());
        run.fleet().limitHeap(LOAD_HEAP_BYTES);
        ObjectNode figures = Wire.JSON.createObjectNode();
        shape.describeIn(figures);
        RunClock launch = RunClock.startingIn(Duration.ZERO);
        run.connect();
        figures.put("start_s", Tally.rounded(launch.micros() / 1e6));

        ExecutorService threads =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        try {
            var watch = new Watch(rig);
            var began = new CompletableFuture<RunClock>();
            ObjectNode more = Wire.JSON.createObjectNode();
            Function<Step, Future<?>> start = step -> threads.submit(() -> {
                step.take(rig, began.get(), more);
                return more;
            });
            var _ = start.apply((_, clock, _) -> watch.sample(
                    clock, run.fleet().pids(), run.plan().workload().warmupMicros()));
            rig.cluster().nodes().forEach(node -> {
                var _ = start.apply((_, _, _) -> watch.scrape(node));
            });
            Future<?> measured = start.apply(meanwhile);
            Future<Function<Table, String>> classes = threads.submit(() -> blame.look(rig, run.plan(), began.get()));

            Recording recording = run.offer(Part.WHOLE, null, clock -> {
                figures.put(
                        "time_0",
                        LocalTime.now(ZoneOffset.UTC)
                                .plus(clock.until(0))
                                .format(DateTimeFormatter.ofPattern("HH:mm:ss")));
                began.complete(clock);
            });
            measured.get();
            Function<Table, String> classOf = classes.get();
            threads.shutdownNow();
            afterwards.take(rig, began.get(), more);

            var outcome = new Outcome(
                    figures,
                    run.plan().workload(),
                    offer.normalRate(),
                    new Tally(run.plan(), recording.histories(), classOf),
                    watch);
            outcome.addFigures(recording, run.findings().count(Findings.Kind.FAILURE));
            figures.setAll(more);
            keepTimeline(outcome);
            Report report = run.check(List.of(recording));
            outcome.addVerdict(
                    report,
                    run.findings().wrongAnswers(),
                    options.checked().of(run.plan().tables()).size());
            return outcome;
        } catch (ExecutionException e) {
            throw TidewaterException.from(e);
        } finally {
            threads.shutdownNow();
            keepLogs(rig.cluster(), options.keep());
        }
    }

    private void keepTimeline(Outcome outcome) throws IOException {
        Path keep = options.keep();
        if (keep != null) {
            Files.writeString(keep.resolve("workload.json"), offer.json());
            Files.write(keep.resolve("timeline.jsonl"), outcome.timeline());
        }
    }

    static void keepLogs(LocalCluster cluster, @Nullable Path keep) throws IOException {
        if (keep != null) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(cluster.dir(), "*.{log,jfr}")) {
                for (Path file : files) {
                    Files.copy(file, keep.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }
}
