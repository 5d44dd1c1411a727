package io.tidewater.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.history.CborFiles;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.ReceiptFile;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.load.LoadProcess.Assignment;
import io.tidewater.bench.load.LoadProcess.Desk;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.Workload;
import io.tidewater.cluster.Jvm;
import io.tidewater.cluster.Tether;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** One machine's load processes, as the bench sees them. */
public final class Fleet implements AutoCloseable {
    /** Of the 20,000 descriptors that a process commonly may have. */
    private static final int CONNECTIONS_A_PROCESS = 16_000;

    private static final int ROWS_PER_SECOND_A_PROCESS = 300_000;

    /** A collector fills whatever it is given, and on a large machine the nodes and the page cache need the rest. */
    private static final long MOST_HEAP_BYTES = 8L << 30;

    private static final long LEAST_HEAP_BYTES = 128 << 20;
    private static final long HEAP_BYTES_A_CLIENT = 1 << 20;

    private static final int YOUNG_PERCENT = 50;

    private final List<Member> members = new CopyOnWriteArrayList<>();
    private long mostHeapBytes = MOST_HEAP_BYTES;

    /** @param exit asked for at the start, since by the end a thread of a node may have the process's number */
    private record Member(Process process, CompletableFuture<?> exit, Desk desk, ReceiptFile receipts, Path log) {}

    /** Enough for each client to hold two connections to every node that it uses, as it does during a fault. */
    static int processesFor(Plan plan, Part machine) {
        Workload workload = plan.workload();
        long jobs = plan.jobs().stream()
                .mapToLong(job -> Math.min(workload.nodes(), job.streams().size() + 1))
                .sum();
        long checkpoints = workload.checkpoints().stream()
                .mapToLong(burst -> burst.count()
                        * Math.min(workload.nodes(), burst.tablesEach().high() + 1))
                .sum();
        double needed = Math.max(
                2.0 * (jobs + checkpoints) / CONNECTIONS_A_PROCESS,
                workload.rowsPerSecond() / ROWS_PER_SECOND_A_PROCESS);
        return Math.clamp((long) Math.ceil(needed / machine.count()), 1, 64);
    }

    /**
     * Starts the processes, each with its share of this machine's part.
     *
     * @param rehearsal a throwaway cluster on which they warm up first
     * @param prefix what goes before each process's command
     * @param cores how many that leaves them
     */
    public void launch(
            Plan plan,
            String workload,
            Access access,
            @Nullable Access rehearsal,
            Part machine,
            Path dir,
            List<String> prefix,
            int cores)
            throws IOException {
        int count = processesFor(plan, machine);
        // Each stands in for thousands of machines, and like a node must not stop to compile when a burst comes.
        var flags = new ArrayList<>(Jvm.nodeFlags());
        Collections.addAll(
                flags,
                "-Xmx" + heapBytes(count) / (1 << 20) + "m",
                "-Xms" + Math.min(heapBytes(count), usedHeapBytes(plan, count * machine.count())) / (1 << 20) + "m",
                "-XX:+AlwaysPreTouch",
                // Threads for every core in every process would each wake for one request at a time.
                "-XX:ActiveProcessorCount=" + Math.max(2, Math.ceilDiv(cores, count)),
                "-XX:+UseG1GC",
                // A pause costs what is in flight, so a goal for pauses would only make them more frequent in a burst.
                "-XX:G1NewSizePercent=" + YOUNG_PERCENT,
                "-XX:G1MaxNewSizePercent=" + YOUNG_PERCENT,
                // The heap grows only when it is full. Touching fresh memory stops every client for half a second.
                "-XX:GCTimeRatio=0");
        for (int i = 0; i < count; i++) {
            var desk = new Desk(Files.createDirectories(dir.resolve("load-" + i)));
            CborFiles.write(desk.assignment(), new Assignment(workload, access, rehearsal, machine.divided(i, count)));
            var command = new ArrayList<>(prefix);
            command.addAll(Jvm.command(
                    flags, LoadProcess.class.getName(), List.of(desk.dir().toString())));
            Path log = dir.resolve("load-" + i + ".log");
            var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
            builder.environment().compute(LoadProcess.TOKEN_VARIABLE, (_, _) -> access.token());
            builder.environment()
                    .compute(
                            LoadProcess.REHEARSAL_TOKEN_VARIABLE,
                            (_, _) -> rehearsal == null ? null : rehearsal.token());
            Process process = Tether.start(builder);
            members.add(new Member(process, process.onExit(), desk, desk.receipts(), log));
        }
    }

    /** For each process that is launched from now on. */
    public void limitHeap(long bytes) {
        mostHeapBytes = bytes;
    }

    /** What a process will fill. It takes that before time 0, or a burst's clients would all wait for the kernel to clear pages. */
    private static long usedHeapBytes(Plan plan, int processes) {
        long largestBurst = plan.workload().checkpoints().stream()
                .mapToLong(burst -> burst.count())
                .max()
                .orElse(0);
        return LEAST_HEAP_BYTES + HEAP_BYTES_A_CLIENT * (plan.jobs().size() + largestBurst) / processes;
    }

    private long heapBytes(int processes) {
        long machine =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.min(mostHeapBytes, (long) (machine * Math.min(0.15, 0.3 / processes)));
    }

    /**
     * Waits until every table exists and every stream is open. False if the deadline comes first.
     *
     * @param check throws if the wait has become hopeless, since clients wait for a stopped cluster without end
     */
    public boolean awaitReady(Instant deadline, Runnable check) throws IOException, InterruptedException {
        while (!members.stream().allMatch(member -> Files.exists(member.desk.ready()))) {
            requireNoFailure();
            check.run();
            if (Instant.now().isAfter(deadline)) {
                return false;
            }
            Thread.sleep(LoadProcess.POLL);
        }
        return true;
    }

    public void start(RunClock clock) {
        members.forEach(member -> CborFiles.write(member.desk.clock(), clock));
    }

    public List<Long> pids() {
        return members.stream().map(member -> member.process.pid()).toList();
    }

    /** Until all have finished or one has failed. */
    public boolean isRunning() {
        return members.stream().anyMatch(member -> member.process.isAlive())
                && members.stream().noneMatch(Fleet::hasFailed);
    }

    /** Those that checkpoint clients have got since the last call. */
    public List<Receipt> newReceipts() {
        return members.stream()
                .flatMap(member -> member.receipts.readNew().stream())
                .toList();
    }

    public List<History> histories() throws IOException {
        requireNoFailure();
        return members.stream()
                .map(member -> CborFiles.read(member.desk.history(), History.class))
                .toList();
    }

    private static boolean hasFailed(Member member) {
        return !member.process.isAlive() && member.process.exitValue() != 0;
    }

    private void requireNoFailure() throws IOException {
        for (Member member : members) {
            if (hasFailed(member)) {
                String log = new String(Files.readAllBytes(member.log), UTF_8).strip();
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "a load process exited with " + member.process.exitValue() + ": "
                                + log.substring(Math.max(0, log.length() - 2000)));
            }
        }
    }

    @Override
    public void close() {
        members.forEach(member -> member.process.destroyForcibly());
        members.forEach(member -> member.exit.join());
    }
}
