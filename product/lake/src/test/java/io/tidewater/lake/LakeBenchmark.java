package io.tidewater.lake;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.port.TableChange;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.parquet.LocalParquetFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the lake alone, on one thread and without a network. docs/performance.md has the command. */
final class LakeBenchmark {
    static final Schema EVENTS = Schema.parse("""
            row_id long not null, due_at timestamptz not null, user long not null, visit uuid not null,
            country string not null, device string not null, amount double, ok boolean not null,
            url string not null, message string not null""");

    private final Random random = new Random(1);
    private final List<String> words = randomStrings(50_000, 2, 10);
    private final List<String> urls = randomStrings(50_000, 20, 60);
    private long nextId;

    public static void main(String[] args) throws IOException {
        var benchmark = new LakeBenchmark();
        switch (args[0]) {
            case "merge" -> benchmark.merge();
            case "passes" -> benchmark.passes(args);
            case "shrinking" -> benchmark.shrinking();
            case "burst" -> benchmark.burst();
            case "history" -> benchmark.history();
            case "commits" -> benchmark.commits();
            case "versions" -> benchmark.versions();
            case "reads" -> benchmark.reads();
            case "busy" -> benchmark.busy();
            case "compaction" -> benchmark.compaction();
            default -> readFile(Path.of(args[0]));
        }
    }

    /** The warm cost of one merge, by size. */
    private void merge() {
        var table = new TestTable(EVENTS);
        for (int rows : new int[] {1500, 1, 100, 1500, 40_000}) {
            RowBatch batch = events(rows);
            List<Block> logged = List.of(table.logged(batch));
            int times = 3_000_000 / (rows + 300);
            double micros = bestCpuMicros(() -> {
                for (int i = 0; i < times; i++) {
                    table.lake
                            .join(table.definition, logged, "k", 1, table.effort)
                            .next();
                }
            });
            long bytes = table.encode(batch).getFirst().sizeBytes();
            System.out.printf("encode %,d rows: %,.0f us, %,d bytes%n", rows, micros / times, bytes);
        }
        var aged = new TestTable(EVENTS);
        for (int i = 0; i < 200; i++) {
            commitAndMaintain(aged, events(10));
        }
        var merges = List.of(aged.merge(0, 1, events(10)));
        Runnable commit = () -> aged.begin(new TableChange.Append(merges));
        System.out.printf("commit: %.0f us%n", bestCpuMicros(() -> repeat(10_000, commit)) / 10_000);
    }

    /** The warm cost of packing a table of 2,850 rows, and of its pass. Further arguments choose the efforts. */
    private void passes(String[] args) {
        var efforts = Arrays.stream(Effort.values())
                .filter(effort -> args.length == 1 || List.of(args).contains(effort.name()))
                .toList();
        passes("two packs, a quarter unpacked", 46, 23, 2, 16, efforts);
        passes("twenty packs, a fortieth unpacked", 5, 28, 20, 14, efforts);
        passes("a small table", 4, 23, 2, 16, efforts);
    }

    private void passes(String name, int batchRows, int batchesInPack, int packs, int unpacked, List<Effort> efforts) {
        var table = new TestTable(EVENTS, "day(due_at)");
        IntFunction<List<Block>> log = count -> Stream.generate(() -> table.logged(events(batchRows)))
                .limit(count)
                .toList();
        var runs = new ArrayList<List<Block>>();
        var tables = new ArrayList<List<Block>>();
        repeat(200, () -> {
            var blocks = new ArrayList<Block>();
            repeat(packs, () -> {
                runs.add(log.apply(batchesInPack));
                blocks.addAll(table.lake.blocks().encode(table.definition, runs.getLast()));
            });
            blocks.addAll(log.apply(unpacked));
            tables.add(blocks);
        });
        Runnable pack = () -> runs.forEach(run -> table.lake.blocks().encode(table.definition, run));
        System.out.printf("%s: packs %,.0f us", name, warmCpuMicros(pack) / tables.size());
        for (Effort effort : efforts) {
            long[] bytes = new long[1];
            Runnable pass = () -> bytes[0] = tables.stream()
                    .flatMap(
                            blocks -> table.lake.join(table.definition, blocks, "k", 1, effort).next().files().stream())
                    .mapToLong(DataFile::sizeBytes)
                    .sum();
            System.out.printf(
                    "; %s %,.0f us, %,d bytes", effort, warmCpuMicros(pass) / tables.size(), bytes[0] / tables.size());
        }
        System.out.println();
    }

    private static double warmCpuMicros(Runnable work) {
        return IntStream.range(0, 6).mapToDouble(_ -> bestCpuMicros(work)).min().orElseThrow();
    }

    /** The warm cost of reading a table of one checkpoint's rows and encoding them for a client. */
    private void reads() {
        for (int rows : new int[] {10, 2850, 100_000}) {
            var table = new TestTable(EVENTS, "day(due_at)");
            table.append(events(rows));
            int times = 3_000_000 / (rows + 300);
            Runnable read = () -> table.scan(EVENTS, null).forEach(BatchCodec::encodeToBuffer);
            System.out.printf("read %,d rows: %,.0f us%n", rows, bestCpuMicros(() -> repeat(times, read)) / times);
        }
    }

    /** The warm cost of a commit's metadata, with and without partitions, at the first commit and at a later one. */
    private void commits() {
        for (int earlier : new int[] {0, 0, 1, 200, 205, 210}) {
            for (String[] partitionBy : new String[][] {{}, {"day(due_at)"}}) {
                var table = new TestTable(EVENTS, partitionBy);
                repeat(earlier, () -> commitAndMaintain(table, events(10)));
                var merges = List.of(table.merge(0, 1, events(10)));
                Runnable commit = () -> table.begin(new TableChange.Append(merges));
                double micros = bestCpuMicros(() -> repeat(10_000, commit)) / 10_000;
                table.changeOwner();
                table.lake.prefetch(table.base);
                System.out.printf(
                        "partitioned by %s, after %d commits: %.0f us, %,d B of metadata, %,d B in the cache%n",
                        List.of(partitionBy),
                        earlier,
                        micros,
                        table.store.objects.get(table.base.metadataKey()).length,
                        table.lake.cachedBytes());
            }
        }
    }

    /** The warm cost of creating a table, and of reading one manifest with each reader. */
    private void versions() {
        var table = new TestTable(EVENTS, "day(due_at)");
        Runnable create = () -> table.lake.create(table.definition, "objects/3/7/0-", table.nowMillis);
        System.out.printf("creating a table: %.0f us%n", bestCpuMicros(() -> repeat(20_000, create)) / 20_000);
        table.append(events(10));
        Manifest manifest = ManifestLists.read(table.store.objects.get(table.base.manifestListKey()))
                .getFirst();
        byte[] bytes = table.store.objects.get(LakeStore.keyIn(manifest.path()));
        TableSpecs specs = new PartitionSpecs().of(table.definition);
        for (Entries files :
                List.of(Manifests.parseAsIceberg(manifest, bytes, specs), Manifests.parse(manifest, bytes, specs))) {
            System.out.printf(
                    "a manifest of one file: %.0f us%n",
                    bestCpuMicros(() -> repeat(10_000, files::withoutStatistics)) / 10_000);
        }
    }

    /** The warm cost of a round that joins ten merges, and of reading what it made, by the size of a merge. */
    private void compaction() {
        for (int rows : new int[] {2850, 40_000, 70_000}) {
            var table = new TestTable(EVENTS);
            repeat(10, () -> table.append(events(rows)));
            Runnable round = () -> table.lake.rewrite(
                    table.definition, table.base, Lake.Joining.SPARINGLY, "k", 0, 0, _ -> Futures.done());
            double micros = bestCpuMicros(round);
            table.finish(table.startRewrite());
            System.out.printf(
                    "merges of %,d rows: %,d rewritten in %,.0f ms; the table has %s bytes, and is read in %,.0f ms%n",
                    rows,
                    table.rewrittenRows,
                    micros / 1000,
                    table.summary().get("total-files-size"),
                    bestCpuMicros(() -> table.scan(EVENTS, null)) / 1000);
        }
    }

    /** What raw pages add to a table's size, and to the warm cost of its next round. */
    private void shrinking() {
        var labels = Schema.parse("id long not null, region string not null, state string not null");
        IntFunction<RowBatch> labelled =
                rows -> Rows.of(labels, rows, _ -> List.of(nextId++, words.get(zipf(20)), words.get(zipf(4))));
        for (IntFunction<RowBatch> rows : List.of(this::events, labelled)) {
            for (int merges : new int[] {1, 13}) {
                for (Effort effort : Effort.values()) {
                    var table = new TestTable(rows.apply(1).schema());
                    table.effort = effort;
                    repeat(
                            merges,
                            () -> table.appendBlocks(table.packed(Stream.generate(() -> rows.apply(140))
                                    .limit(20)
                                    .toArray(RowBatch[]::new))));
                    String before = table.summary().get("total-files-size");
                    double micros = warmCpuMicros(table::startRewrite);
                    table.finish(table.startRewrite());
                    System.out.printf(
                            "%d merges of %d columns, %s: %s bytes, then a round of %,.0f us, then %s%n",
                            merges,
                            table.schema().size(),
                            effort,
                            before,
                            micros,
                            table.summary().get("total-files-size"));
                }
            }
        }
    }

    /** A commit each second for nine hours. Each line averages the hour before it. */
    private void busy() {
        var table = new TestTable(EVENTS);
        for (int hour = 1; hour <= 9; hour++) {
            long[] sums = new long[2];
            repeat(3600, () -> {
                table.advance(Duration.ofSeconds(1));
                Merge merge = table.merge(0, 1, events(1));
                long start = cpuNanos();
                table.commit(merge);
                sums[0] += cpuNanos() - start;
                sums[1] += table.store.objects.get(table.base.metadataKey()).length;
                table.maintain();
            });
            System.out.printf(
                    "hour %d: commit %d us, metadata file %,d B; from the catalog %,d B in %.0f ms; %,d objects%n",
                    hour,
                    sums[0] / 3_600_000,
                    sums[1] / 3600,
                    table.served().length,
                    bestCpuMicros(() -> table.served()) / 1000,
                    table.store.objects.size());
        }
    }

    /** 2,000 first merges of 100 to 40,000 rows, log-uniform, beginning in a fresh JVM. */
    private void burst() {
        var table = new TestTable(EVENTS);
        var batches = IntStream.range(0, 50)
                .mapToObj(i -> events((int) (100 * Math.pow(400, (i * 7 % 50 + 0.5) / 50))))
                .toList();
        for (int burst = 1; burst <= 3; burst++) {
            long rows = 0;
            long encoding = 0;
            long committing = 0;
            for (int i = 0; i < 2000; i++) {
                RowBatch batch = batches.get(i % batches.size());
                List<Block> packed = table.packed(batch);
                long start = cpuNanos();
                List<DataFile> files = table.lake
                        .join(table.definition, packed, "k", 1, table.effort)
                        .next()
                        .files();
                long encoded = cpuNanos();
                table.begin(new TableChange.Append(List.of(new Merge(0, 1, 1, files))));
                committing += cpuNanos() - encoded;
                encoding += encoded - start;
                rows += batch.rowCount();
            }
            System.out.printf(
                    "burst %d, %,d rows: encoding %.2f s, commits %.2f s%n",
                    burst, rows, encoding / 1e9, committing / 1e9);
        }
    }

    /** 10,000 commits of 100 rows, ten minutes apart. Each line averages the 64 commits before it. */
    private void history() {
        var warmUp = new TestTable(EVENTS);
        repeat(5000, () -> commitAndMaintain(warmUp, events(1)));
        var table = new TestTable(EVENTS);
        var written = new ArrayList<RowBatch>();
        long[] sums = new long[4];
        for (int commit = 1; commit <= 10_000; commit++) {
            written.add(events(100));
            sums[0] += commitAndMaintain(table, written.getLast());
            sums[1] += table.store.objects.get(table.base.metadataKey()).length;
            sums[2] += table.store.objects.get(table.base.manifestListKey()).length;
            sums[3] += Long.parseLong(table.summary().get("total-data-files"));
            if (commit == 200 || commit == 10_000) {
                System.out.printf(
                        "after %,d: commit %d us, metadata %,d B, manifest list %,d B, %.1f files, %.1f rewrites a row%n",
                        commit,
                        sums[0] / 64_000,
                        sums[1] / 64,
                        sums[2] / 64,
                        sums[3] / 64.0,
                        table.rewrittenRows / (commit * 100.0));
            } else if (commit == 200 - 64 || commit == 10_000 - 64) {
                Arrays.fill(sums, 0);
            }
        }
        var once = new TestTable(EVENTS);
        once.append(written.toArray(RowBatch[]::new));
        // Twice over, since the first scans also warm up the readers.
        for (TestTable each : List.of(table, once, table, once)) {
            StockReader stock = each.stock();
            System.out.printf(
                    "scan of %d files: stock %.0f ms, ours %.0f ms%n",
                    stock.files().size(),
                    bestCpuMicros(stock::readAll) / 1000,
                    bestCpuMicros(() -> each.scan(EVENTS, null)) / 1000);
        }
    }

    private static void readFile(Path path) throws IOException {
        long start = System.nanoTime();
        long rows = 0;
        try (var file = LocalParquetFile.open(path)) {
            for (var batches = file.batches(); batches.hasNext(); ) {
                rows += batches.next().rowCount();
            }
            System.out.printf("%,d rows of (%s): %.2f s%n", rows, file.schema(), (System.nanoTime() - start) / 1e9);
        }
    }

    /** Gives the CPU time of the append's commit. */
    private static long commitAndMaintain(TestTable table, RowBatch batch) {
        table.advance(Duration.ofMinutes(10));
        Merge merge = table.merge(0, 1, batch);
        long start = cpuNanos();
        table.commit(merge);
        long nanos = cpuNanos() - start;
        table.maintain();
        return nanos;
    }

    /** Rows like those of the workloads: about 200 bytes, half of them free text. */
    RowBatch events(int rows) {
        return Rows.of(EVENTS, rows, _ -> {
            var message = new StringBuilder();
            int length = random.nextInt(60, 131);
            while (message.length() < length) {
                message.append(words.get(zipf(5000))).append(' ');
            }
            return Arrays.asList(
                    nextId++,
                    Instant.ofEpochSecond(1_900_000_000 + nextId / 13),
                    zipf(1_000_000),
                    new UUID(random.nextLong(), random.nextLong()),
                    words.get(zipf(200)),
                    words.get(zipf(40)),
                    random.nextInt(5) == 0 ? null : random.nextDouble(1000),
                    random.nextBoolean(),
                    urls.get(zipf(50_000)),
                    message.substring(0, length));
        });
    }

    private int zipf(int size) {
        return (int) Math.pow(size + 1, random.nextDouble()) - 1;
    }

    private List<String> randomStrings(int count, int minLength, int maxLength) {
        return IntStream.range(0, count)
                .mapToObj(_ -> random.ints(random.nextInt(minLength, maxLength + 1), 0, 36)
                        .collect(
                                StringBuilder::new,
                                (text, i) -> text.append(Character.forDigit(i, 36)),
                                StringBuilder::append)
                        .toString())
                .toList();
    }

    private static void repeat(int times, Runnable work) {
        IntStream.range(0, times).forEach(_ -> work.run());
    }

    /** The least of three runs. */
    static double bestCpuMicros(Runnable work) {
        long best = Long.MAX_VALUE;
        for (int run = 0; run < 3; run++) {
            long start = cpuNanos();
            work.run();
            best = Math.min(best, cpuNanos() - start);
        }
        return best / 1000.0;
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
