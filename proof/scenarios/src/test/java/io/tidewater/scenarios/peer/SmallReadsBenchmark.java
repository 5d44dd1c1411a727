package io.tidewater.scenarios.peer;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.Tidewater;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a job's read of its new rows costs, apart from its checkpoint. Rounds take turns with files and without.
 * Arguments: a node's URL, and the process id of each node.
 */
public final class SmallReadsBenchmark {
    private static final int JOBS = 100;
    private static final int ROWS = 2850;
    private static final int ROUNDS = 16;
    private static final String COLUMNS =
            "id long, visit uuid, country string, amount double, ok boolean, url string, message string";

    private SmallReadsBenchmark() {}

    public static void main(String[] arguments) {
        String url = arguments[0];
        var nodes = Stream.of(arguments)
                .skip(1)
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        var own = List.of(ProcessHandle.current());
        RowBatch rows = rows();
        try (var writer = Tidewater.connect(url)) {
            for (int round = 0; round < ROUNDS; round++) {
                String prefix = "reads_" + System.currentTimeMillis() + ".t";
                FileSource files = round % 2 == 0 ? FileSource.OFF : FileSource.STORE;
                List<Tidewater> jobs =
                        each(_ -> Tidewater.builder(url).files(files).build());
                List<Receipt> receipts = each(job -> {
                    writer.createTable(prefix + job, COLUMNS);
                    try (var stream = writer.stream(prefix + job, "job")) {
                        stream.append(rows);
                    }
                    return jobs.get(job).checkpoint(prefix + job);
                });
                long began = System.nanoTime();
                long ofNodes = cpuMillis(nodes);
                long ofJobs = cpuMillis(own);
                each(job ->
                        jobs.get(job).scan(receipts.get(job), ScanRequest.all()).count());
                System.out.printf(
                        "files=%-5s all in %4d ms; for each, nodes %.1f ms, job %.1f ms%n",
                        files.wireName(),
                        (System.nanoTime() - began) / 1_000_000,
                        (cpuMillis(nodes) - ofNodes) / (double) JOBS,
                        (cpuMillis(own) - ofJobs) / (double) JOBS);
                jobs.forEach(Tidewater::close);
            }
        }
    }

    private static <T> List<T> each(IntFunction<T> job) {
        return IntStream.range(0, JOBS)
                .boxed()
                .gather(Gatherers.mapConcurrent(JOBS, job::apply))
                .toList();
    }

    private static long cpuMillis(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private static RowBatch rows() {
        var random = new Random(1);
        var rows = RowBatch.builder(Schema.parse(COLUMNS));
        for (long id = 0; id < ROWS; id++) {
            String message =
                    random.ints(16, 0, 5000).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
            rows.addRow(
                    id,
                    new UUID(random.nextLong(), random.nextLong()),
                    "country" + random.nextInt(200),
                    random.nextDouble(),
                    random.nextBoolean(),
                    "https://shop.example/products/" + random.nextInt(50_000),
                    message);
        }
        return rows.build();
    }
}
