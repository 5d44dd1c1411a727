package io.tidewater.lake;

import com.sun.management.ThreadMXBean;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.port.Lake.Upload;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The CPU time and the garbage of a table's packs and of its pass, on one thread, beside the floor of copying and summing the same
 * bytes. There are enough tables that their rows come from main memory. The arguments choose among the shapes and the steps, and
 * docs/performance.md has the command.
 */
final class PassBenchmark {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int TABLES = 600;
    private static final int ROUNDS = 12;

    /** A table's rows at its checkpoint: so many packs of so many batches, and then some batches that are only logged. */
    private record Shape(String name, int batchRows, int packs, int batchesInPack, int unpacked) {}

    private static final List<Shape> SHAPES = List.of(
            new Shape("dense", 46, 2, 23, 16), new Shape("full", 5, 20, 28, 14), new Shape("small", 4, 2, 23, 16));

    private record Rows(List<List<Block>> runs, List<Block> blocks) {}

    private final LakeBenchmark events = new LakeBenchmark();
    private final TestTable table = new TestTable(LakeBenchmark.EVENTS, "day(due_at)");
    private final ByteBuffer copy = ByteBuffer.allocate(1 << 20);
    private final List<String> chosen;

    private PassBenchmark(List<String> chosen) {
        this.chosen = chosen;
        table.lake.holdRecentFiles(200 << 20);
    }

    public static void main(String[] args) {
        var benchmark = new PassBenchmark(
                args.length > 0
                        ? List.of(args)
                        : List.of("dense", "full", "small", "floor", "packs", "COMPRESS", "COPY"));
        SHAPES.stream().filter(shape -> benchmark.chosen.contains(shape.name)).forEach(benchmark::run);
    }

    private void run(Shape shape) {
        List<Rows> tables = Stream.generate(() -> rowsOf(shape)).limit(TABLES).toList();
        measure(shape, "floor", tables, this::copyAndSum);
        measure(
                shape,
                "packs",
                tables,
                rows -> pack(rows.runs).stream().mapToLong(Block::sizeBytes).sum());
        for (Effort effort : Effort.values()) {
            measure(shape, effort.name(), tables, rows -> pass(rows, effort));
        }
    }

    private Rows rowsOf(Shape shape) {
        List<List<Block>> runs = Stream.generate(() -> log(shape, shape.batchesInPack))
                .limit(shape.packs)
                .toList();
        List<Block> blocks = pack(runs);
        blocks.addAll(log(shape, shape.unpacked));
        return new Rows(runs, blocks);
    }

    private List<Block> log(Shape shape, int batches) {
        return Stream.generate(() -> table.logged(events.events(shape.batchRows)))
                .limit(batches)
                .toList();
    }

    private List<Block> pack(List<List<Block>> runs) {
        var blocks = new ArrayList<Block>();
        runs.forEach(run -> blocks.addAll(table.lake.blocks().encode(table.definition, run)));
        return blocks;
    }

    private long pass(Rows rows, Effort effort) {
        long bytes = 0;
        for (Upload file : table.lake
                .join(table.definition, rows.blocks, table.nextPrefix(), 1, effort)
                .next()
                .uploads()) {
            bytes += file.body().size();
            file.body().release();
        }
        return bytes;
    }

    private long copyAndSum(Rows rows) {
        copy.clear();
        rows.blocks.forEach(block -> copy.put(block.bytes().duplicate()));
        new CRC32C().update(copy.flip());
        return copy.limit();
    }

    /** Prints the best round, for each table. */
    private void measure(Shape shape, String step, List<Rows> tables, ToLongFunction<Rows> work) {
        if (!chosen.contains(step)) {
            return;
        }
        long nanos = Long.MAX_VALUE;
        long garbage = Long.MAX_VALUE;
        long bytes = 0;
        for (int round = 0; round < Integer.getInteger("rounds", ROUNDS); round++) {
            long allocated = THREADS.getCurrentThreadAllocatedBytes();
            long start = THREADS.getCurrentThreadCpuTime();
            bytes = tables.stream().mapToLong(work).sum();
            nanos = Math.min(nanos, THREADS.getCurrentThreadCpuTime() - start);
            garbage = Math.min(garbage, THREADS.getCurrentThreadAllocatedBytes() - allocated);
        }
        System.out.printf(
                "%-6s %-9s %,6d us, %,6d kB of garbage, %,6d kB made%n",
                shape.name, step, nanos / TABLES / 1000, garbage / TABLES / 1000, bytes / TABLES / 1000);
    }
}
