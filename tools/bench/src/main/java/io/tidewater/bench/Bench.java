package io.tidewater.bench;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.report.Report;
import io.tidewater.bench.workload.Fault;
import io.tidewater.bench.workload.WorkloadFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs a workload and checks every row. A failed check is a {@link Report} that has not passed; a run that cannot be
 * made at all is a {@link TidewaterException}. {@code narration} gets lines of progress, from any thread.
 */
public final class Bench {
    private Bench() {}

    public interface Steps<T> {
        T take(Run run) throws IOException, InterruptedException;
    }

    /** Offers the whole load from this machine, then checks. */
    public static Report run(BenchOptions options, Consumer<String> narration) {
        return within(options, narration, run -> {
            run.connect();
            return run.check(List.of(run.offer(Part.WHOLE, null)));
        });
    }

    /** Offers this machine's share of the load, and writes what it saw to the share's file for {@link #merge}. */
    public static void runPart(BenchOptions options, Consumer<String> narration) {
        BenchOptions.Share share = Objects.requireNonNull(options.share());
        requireUrl(options);
        requireWritable(share.file());
        if (share.start().isBefore(Instant.now())) {
            throw refusal("the start time " + share.start() + " has passed");
        }
        within(options, narration, run -> {
            run.connect();
            run.offer(share.part(), share.start()).write(share.file());
            return share;
        });
    }

    /** Checks the cluster against every machine's part file, and reports on them as one run. */
    public static Report merge(BenchOptions options, List<Path> partFiles, Consumer<String> narration) {
        requireUrl(options);
        List<Recording> parts = partFiles.stream()
                .map(Recording::read)
                .sorted(Comparator.comparingInt(Recording::part))
                .toList();
        requireOneWholeRun(parts, options.readWorkload());
        return within(options, narration, run -> {
            run.connect();
            return run.check(parts);
        });
    }

    private static void requireOneWholeRun(List<Recording> parts, WorkloadFile workload) {
        for (int i = 0; i < parts.size(); i++) {
            Recording part = parts.get(i);
            if (!WorkloadFile.parse(part.workload()).workload().equals(workload.workload())) {
                throw refusal("part " + part.part() + " ran another workload, seed or partitioning");
            }
            if (!part.namespace().equals(parts.getFirst().namespace())) {
                throw refusal("the part files are from runs with different start times");
            }
            if (part.part() != i || part.parts() != parts.size()) {
                throw refusal("a merge needs each of the " + part.parts() + " parts once, and got "
                        + parts.stream().map(Recording::part).toList());
            }
        }
    }

    /** For a caller that takes the steps of a run itself. */
    public static <T> T within(BenchOptions options, Consumer<String> narration, Steps<T> steps) {
        WorkloadFile workload = options.readWorkload();
        if (options.deployment().tls()
                && options.url() != null
                && !options.url().matches("\\s*https://[^,]*(,\\s*https://[^,]*)*")) {
            throw refusal("a run with TLS needs https:// URLs, not " + options.url());
        }
        for (Fault fault : workload.workload().faults()) {
            int buckets = options.deployment().buckets();
            if (options.url() == null
                    && fault.details() instanceof Fault.Details.Link link
                    && IntStream.range(0, buckets).noneMatch(link::leadsTo)) {
                throw refusal("a fault names bucket " + link.bucket() + ", and the last is " + (buckets - 1)
                        + ": raise --buckets");
            }
        }
        if (options.report() != null) {
            requireWritable(options.report());
        }
        try (var run = new Run(workload, options, narration)) {
            return steps.take(run);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the bench was interrupted");
        }
    }

    /** Found out now, and not after a ten-minute run. */
    private static void requireWritable(Path file) {
        Path dir = file.toAbsolutePath().getParent();
        if (dir == null || Files.isDirectory(file) || !Files.isWritable(Files.exists(file) ? file : dir)) {
            throw refusal("cannot write " + file);
        }
    }

    private static void requireUrl(BenchOptions options) {
        if (options.url() == null) {
            throw refusal("a load from several machines needs the URL of a cluster that they share");
        }
    }

    static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
