package io.tidewater.bench.check;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.StreamState;
import io.tidewater.bench.check.Findings.Kind;
import io.tidewater.bench.check.Judge.Claim;
import io.tidewater.bench.check.Ledger.Moment;
import io.tidewater.bench.check.Receipts.Reading;
import io.tidewater.bench.check.Receipts.Snapshot;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Output;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.plan.Arrival;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** The checks that follow the timed part. Each adds what it finds to the findings. */
public final class Audit {
    private final Plan plan;
    private final List<Recording> recordings;
    private final Findings findings;
    private final Judge judge;
    private final Part tables;

    /** Distinct snapshots: those that were checked, and those whose receipts expired before they could be. */
    public record Coverage(int checked, int expired) {}

    private record Promise(Receipt receipt, Claim claim) {}

    /** @param tables those whose receipts and rows are read here. Judging histories reads nothing, and covers all */
    public Audit(Plan plan, List<Recording> recordings, Ledger ledger, Findings findings, Part tables) {
        this.tables = tables;
        this.plan = plan;
        this.recordings = recordings;
        this.findings = findings;
        this.judge = new Judge(plan, ledger, findings);
    }

    /** Judges the reads that the load processes made, and takes over their failures. */
    public void checkHistories() {
        for (Recording recording : recordings) {
            for (History history : recording.histories()) {
                history.failures().forEach(failure -> findings.add(Kind.FAILURE, 1, failure));
                history.scans().forEach(scan -> judgeScan(recording.part(), scan));
            }
        }
    }

    private void judgeScan(int machine, History.Scan scan) {
        String what =
                (scan.arrival() == null ? "the read" : "the base read after the checkpoint") + at(scan.boundMicros());
        var claim = new Claim(
                what, plan.tables().get(scan.table()), new Moment(machine, scan.boundMicros()), scan.sinceMicros());
        if (scan.arrival() == null) {
            judge.judgeRead(claim, scan.found());
        } else {
            judge.judgeBase(claim, scan.found());
        }
    }

    /** Reads each receipt's snapshot from the store, those that expire soonest first. */
    public Coverage checkReceipts(Receipts receipts) {
        Collection<List<Promise>> snapshots = promises().stream()
                .sorted(comparingLong(promise -> promise.receipt.readableUntilMillis()))
                .collect(groupingBy(promise -> Snapshot.of(promise.receipt), LinkedHashMap::new, toList()))
                .values();
        var expired = new AtomicInteger();
        inParallel(2 * Runtime.getRuntime().availableProcessors(), snapshots, promises -> {
            Receipt longestLived = promises.getLast().receipt();
            switch (receipts.read(longestLived)) {
                case Reading.Rows(RowIds ids) ->
                    promises.forEach(promise -> judge.judgeBase(promise.claim(), new Sighting(ids, 0, null)));
                case Reading.Unreadable(String cause) ->
                    findings.add(
                            Kind.FALSE_CHECKPOINT,
                            promises.size(),
                            "%s: Iceberg cannot read the receipt %s: %s"
                                    .formatted(longestLived.table(), longestLived.metadataLocation(), cause));
                case Reading.Expired _ -> expired.incrementAndGet();
            }
        });
        return new Coverage(snapshots.size() - expired.get(), expired.get());
    }

    private List<Promise> promises() {
        return recordings.stream()
                .flatMap(recording -> recording.histories().stream()
                        .flatMap(history -> history.checkpoints().stream())
                        .flatMap(checkpoint -> promisesOf(recording.part(), checkpoint).stream()))
                .filter(promise -> tables.has(promise.claim.table().number()))
                .toList();
    }

    /** Compares each batch job's read, and each output, with its input's receipts. */
    public void checkOutputs(Receipts receipts, Function<Table, Output> outputs, int parallelism) {
        Workload.Commit commit = plan.arrivals().stream()
                .map(Arrival::commit)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        Map<Integer, List<Promise>> promised = promises().stream()
                .collect(groupingBy(promise -> promise.claim.table().number()));
        Map<Integer, List<History.Commit>> acknowledged = recordings.stream()
                .flatMap(recording -> recording.histories().stream())
                .flatMap(history -> history.commits().stream())
                .collect(groupingBy(History.Commit::table));

        readEach(plan.inputs(), "the check of its output", parallelism, input -> {
            var known = new HashMap<String, Optional<RowIds>>();
            Function<String, Optional<RowIds>> fetch =
                    position -> promised.getOrDefault(input.number(), List.of()).stream()
                            .map(Promise::receipt)
                            .filter(receipt -> position.equals(receipt.position()))
                            .findFirst()
                            .map(receipts::rowsOf);
            new OutputJudge(input, commit, position -> known.computeIfAbsent(position, fetch), findings)
                    .judge(acknowledged.getOrDefault(input.number(), List.of()), outputs.apply(input));
        });
    }

    private List<Promise> promisesOf(int machine, History.Checkpoint checkpoint) {
        Arrival arrival = plan.arrivals().get(checkpoint.arrival());
        List<Receipt> receipts =
                checkpoint.success() == null ? List.of() : checkpoint.success().receipts();
        var began = new Moment(machine, checkpoint.beganMicros());
        var promises = new ArrayList<Promise>();
        for (int i = 0; i < receipts.size(); i++) {
            String what = "the receipt of the checkpoint" + at(began.micros());
            promises.add(new Promise(
                    receipts.get(i), new Claim(what, arrival.tables().get(i), began, 0)));
        }
        return promises;
    }

    /** Reads every table in full, {@code parallelism} at a time, and gives how many could be read. */
    public int checkTables(Function<Table, Sighting> readInFull, int parallelism) {
        return readEach(
                plan.tables(),
                "the final read",
                parallelism,
                table -> judge.judgeRead(new Claim("the final read", table, Moment.END, 0), readInFull.apply(table)));
    }

    /** The same for a restored cluster, whose backup began at that time of the run. */
    public void checkRestored(
            Function<Table, Sighting> readInFull,
            Function<Table, List<StreamState>> streams,
            long beganMicros,
            int parallelism) {
        String what = "the restore of the backup" + at(beganMicros);
        readEach(
                plan.tables(),
                what,
                parallelism,
                table -> judge.judgeRestored(
                        new Claim(what, table, new Moment(0, beganMicros), 0),
                        readInFull.apply(table),
                        streams.apply(table)));
    }

    private int readEach(List<Table> among, String what, int parallelism, Consumer<Table> check) {
        // The largest go first, so that the check does not end with one long read running alone.
        List<Table> largestFirst = among.stream()
                .filter(table -> tables.has(table.number()))
                .sorted((a, b) -> Double.compare(b.rowsPerSecond(), a.rowsPerSecond()))
                .toList();
        var read = new AtomicInteger();
        inParallel(parallelism, largestFirst, table -> {
            try {
                check.accept(table);
                read.incrementAndGet();
            } catch (RuntimeException e) {
                findings.add(Kind.UNFINISHED, 1, table.name() + ": " + what + " failed: " + cause(e));
            }
        });
        return read.get();
    }

    private static <T> void inParallel(int threads, Collection<T> items, Consumer<T> check) {
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            items.stream()
                    .map(item -> CompletableFuture.runAsync(() -> check.accept(item), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static String cause(RuntimeException thrown) {
        return String.valueOf(TidewaterException.from(thrown).getMessage());
    }

    private static String at(long micros) {
        return " at " + Math.round(micros / 1e3) / 1e3 + " s";
    }
}
