package io.tidewater.formats;

import com.github.luben.zstd.Zstd;
import com.sun.management.ThreadMXBean;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.util.ValueVectorUtility;

/** Prints what each step of the row path costs one thread, for rows like the main workload's. See docs/performance.md. */
final class RowBenchmark {
    private static final Schema SCHEMA = Schema.parse("""
            row_id long not null, due_at timestamptz not null, user long, visit uuid, country string, device string,
            amount double, ok boolean, url string, message string
            """);
    private static final int BATCHES_PER_MERGE = 600;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Random random = new Random(1);
    private final List<String> words = Stream.generate(() -> Long.toString(random.nextLong(1L << 40), 36))
            .limit(2_000)
            .toList();
    private final RootAllocator allocator = new RootAllocator();
    private long nextRow;

    private interface Step {
        /** Returns something that depends on the work, so that the work is not optimised away. */
        int run(int round) throws IOException;
    }

    static void main() throws IOException {
        RowBenchmark benchmark = new RowBenchmark();
        benchmark.run(3, BATCHES_PER_MERGE);
        benchmark.run(13, BATCHES_PER_MERGE);
        benchmark.run(100_000, 1);
    }

    private void run(int rows, int count) throws IOException {
        List<RowBatch> batches = Stream.generate(() -> batch(rows)).limit(count).toList();
        List<byte[]> encoded = batches.stream().map(BatchCodec::encode).toList();
        List<ByteBuffer> buffers = encoded.stream().map(ByteBuffer::wrap).toList();
        List<byte[]> arrow = written(FileFormat.ARROW, batches);
        List<byte[]> json = written(FileFormat.JSONL, batches);
        Filter filter = Filter.parse("amount > 900 and country >= 'm'", SCHEMA);

        System.out.printf("%n%d rows a batch%n", rows);
        printSize("native", encoded);
        printSize("Arrow stream", arrow);
        printSize("JSON Lines", json);
        time("encode", i -> BatchCodec.encode(batches.get(i % count)).length);
        time("validate", i -> BatchCodec.validate(SCHEMA, encoded.get(i % count)));
        time("decode", i -> BatchCodec.decode(SCHEMA, encoded.get(i % count)).rowCount());
        time("decodeAll of " + count, _ -> BatchCodec.decodeAll(SCHEMA, buffers).rowCount());
        time(
                "decode " + count + ", then concat",
                _ -> RowBatch.concat(encoded.stream()
                                .map(bytes -> BatchCodec.decode(SCHEMA, bytes))
                                .toList())
                        .rowCount());
        time("filter", i -> filter.matchingRows(batches.get(i % count)).length);
        time(
                "from Arrow",
                i -> RowFormats.decode(RowFormat.ARROW, arrow.get(i % count), SCHEMA)
                        .rowCount());
        time("Arrow Java, validateFull", i -> readWithArrowJava(arrow.get(i % count)));
        time(
                "from JSON Lines",
                i -> RowFormats.decode(RowFormat.JSONL, json.get(i % count), SCHEMA)
                        .rowCount());
    }

    private int readWithArrowJava(byte[] stream) throws IOException {
        try (var reader = new ArrowStreamReader(new ByteArrayInputStream(stream), allocator)) {
            reader.loadNextBatch();
            ValueVectorUtility.validateFull(reader.getVectorSchemaRoot());
            return reader.getVectorSchemaRoot().getRowCount();
        }
    }

    private RowBatch batch(int rows) {
        RowBatchBuilder builder = RowBatch.builder(SCHEMA);
        Instant due = Instant.ofEpochSecond(1_900_000_000 + nextRow / rows);
        for (int i = 0; i < rows; i++) {
            UUID visit = new UUID(random.nextLong(), random.nextLong());
            Double amount = random.nextInt(5) == 0 ? null : random.nextDouble(1_000);
            builder.addRow(
                    nextRow++,
                    due,
                    random.nextLong(1_000_000),
                    visit,
                    text(1),
                    text(1),
                    amount,
                    random.nextBoolean(),
                    text(4),
                    text(11));
        }
        return builder.build();
    }

    private String text(int wordCount) {
        return random.ints(wordCount, 0, words.size()).mapToObj(words::get).collect(Collectors.joining(" "));
    }

    private static List<byte[]> written(FileFormat format, List<RowBatch> batches) throws IOException {
        List<byte[]> written = new ArrayList<>();
        for (RowBatch batch : batches) {
            written.add(Inputs.write(format, batch));
        }
        return written;
    }

    private static void printSize(String name, List<byte[]> batches) {
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        batches.forEach(joined::writeBytes);
        int compressed = Zstd.compress(joined.toByteArray(), 1).length;
        System.out.printf(
                "  %-26s %,12d B  %,12d B at zstd 1%n",
                name, joined.size() / batches.size(), compressed / batches.size());
    }

    /** The median of five half-second windows, after two to warm up. */
    private static void time(String name, Step step) throws IOException {
        double[] micros = new double[7];
        long allocated = 0;
        long sink = 0;
        for (int window = 0; window < micros.length; window++) {
            long cpu = THREADS.getCurrentThreadCpuTime();
            long bytes = THREADS.getCurrentThreadAllocatedBytes();
            int rounds = 0;
            for (long end = System.nanoTime() + 500_000_000; System.nanoTime() < end; ) {
                for (int i = 0; i < 10; i++) {
                    sink += step.run(rounds++);
                }
            }
            micros[window] = (THREADS.getCurrentThreadCpuTime() - cpu) / 1e3 / rounds;
            allocated = (THREADS.getCurrentThreadAllocatedBytes() - bytes) / rounds;
        }
        Arrays.sort(micros, 2, 7);
        System.out.printf(
                "  %-26s %,12.2f us %,12d B allocated%s%n", name, micros[4], allocated, sink == 0 ? " (no rows)" : "");
    }
}
