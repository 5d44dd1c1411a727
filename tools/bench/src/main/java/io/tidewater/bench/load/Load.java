package io.tidewater.bench.load;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Read;
import io.tidewater.client.Tidewater;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Offers one part of a plan to a cluster. Each job, checkpoint client and read runs on a virtual thread. */
final class Load {
    private static final Duration UNWINDING = Duration.ofSeconds(5);

    private final Plan plan;
    private final Part part;
    private final Dataset dataset;
    private final List<IngestJob.Ready> ready;
    private final Recorder recorder;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private interface Work {
        void run() throws InterruptedException, ExecutionException;
    }

    private record Cue(long micros, Runnable action) {}

    /** Returns once the part's tables exist and its streams are open. */
    Load(Plan plan, Part part, Access access, Consumer<Receipt> receipts) {
        this.plan = plan;
        this.part = part;
        this.recorder = new Recorder(receipts);
        this.dataset = new Dataset(plan, access);
        this.ready = new Setup(plan, part, dataset).run();
    }

    /** Returns when all the work has ended, or at the workload's deadline. */
    History run(RunClock clock) throws InterruptedException {
        var stage =
                new Stage(dataset, clock, recorder, new Lull(), plan.workload().warmupMicros());
        List<IngestJob> jobs =
                ready.stream().map(job -> new IngestJob(job, stage)).toList();
        jobs.forEach(job -> start("a job", job::run));
        try (Tidewater reader = dataset.access().connect()) {
            List<Cue> cues = cues(stage, reader);
            clock.sleepUntil(0);
            Duration cpuBefore = cpuTime();
            for (Cue cue : cues) {
                clock.sleepUntil(cue.micros);
                cue.action.run();
            }
            drain(clock);
            return recorder.history(
                    jobs.stream().flatMap(job -> job.acks().stream()).toList(),
                    cpuTime().minus(cpuBefore));
        }
    }

    private List<Cue> cues(Stage stage, Tidewater reader) {
        var cues = new ArrayList<Cue>();
        for (Arrival arrival : part.of(plan.arrivals())) {
            var client = new CheckpointClient(arrival, stage);
            String what = arrival.tables().getFirst().name() + ": a checkpoint client";
            var running = new CompletableFuture<Future<?>>();
            cues.add(new Cue(arrival.dueMicros(), () -> running.complete(start(what, client::run))));
            if (arrival.role() == Arrival.Role.VANISHES) {
                cues.add(new Cue(arrival.vanishMicros(), () -> running.join().cancel(true)));
            }
        }
        for (Read read : part.of(plan.reads())) {
            Work work = () -> {
                stage.starting(read.dueMicros());
                stage.read(reader, read, null, stage.clock().micros()).run();
            };
            cues.add(new Cue(read.dueMicros(), () -> start(read.table().name() + ": a read", work)));
        }
        cues.removeIf(cue -> cue.micros > plan.workload().deadlineMicros());
        cues.sort(Comparator.comparingLong(Cue::micros));
        return cues;
    }

    /** An interrupt is how work is told to vanish or give up, and is no failure. */
    private Future<?> start(String what, Work work) {
        return threads.submit(() -> {
            try {
                work.run();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } catch (ExecutionException | RuntimeException e) {
                if (!Thread.currentThread().isInterrupted()) {
                    recorder.fail(what, e);
                }
            }
        });
    }

    private void drain(RunClock clock) throws InterruptedException {
        threads.shutdown();
        if (!threads.awaitTermination(
                clock.until(plan.workload().deadlineMicros()).toNanos(), TimeUnit.NANOSECONDS)) {
            threads.shutdownNow();
            var _ = threads.awaitTermination(UNWINDING.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private static Duration cpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
