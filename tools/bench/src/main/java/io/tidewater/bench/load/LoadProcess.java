package io.tidewater.bench.load;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.history.CborFiles;
import io.tidewater.bench.history.ReceiptFile;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.WorkloadFile;
import io.tidewater.server.threads.Priority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The main class of a load process. Its one argument is its {@link Desk}. */
public final class LoadProcess {
    static final String TOKEN_VARIABLE = "TIDEWATER_TOKEN";
    static final String REHEARSAL_TOKEN_VARIABLE = "TIDEWATER_REHEARSAL_TOKEN";
    static final Duration POLL = Duration.ofMillis(20);

    record Assignment(
            String workload, Access access, @Nullable Access rehearsal, Part part) {}

    /** The directory through which one load process and the bench talk. The files appear in this order. */
    record Desk(Path dir) {
        Path assignment() {
            return dir.resolve("assignment");
        }

        Path ready() {
            return dir.resolve("ready");
        }

        Path clock() {
            return dir.resolve("clock");
        }

        ReceiptFile receipts() {
            return new ReceiptFile(dir.resolve("receipts"));
        }

        Path history() {
            return dir.resolve("history");
        }
    }

    private LoadProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        try {
            run(new Desk(Path.of(arguments[0])));
        } catch (TidewaterException e) {
            System.err.println(e.getMessage());
            System.exit(1);
        }
    }

    private static void run(Desk desk) throws IOException, InterruptedException {
        Priority.lowerOptimizingCompiler();
        Assignment assignment = CborFiles.read(desk.assignment(), Assignment.class);
        var plan = new Plan(WorkloadFile.parse(assignment.workload()).workload());
        Access rehearsal = assignment.rehearsal();
        if (rehearsal != null) {
            Access own = rehearsal
                    .withToken(System.getenv(REHEARSAL_TOKEN_VARIABLE))
                    .in(rehearsal.namespace() + "_" + assignment.part().index());
            Rehearsal.run(plan, own).failures().forEach(failure -> System.err.println("in rehearsal, " + failure));
        }
        var load = new Load(
                plan,
                assignment.part(),
                assignment.access().withToken(System.getenv(TOKEN_VARIABLE)),
                desk.receipts()::append);
        Files.createFile(desk.ready());
        while (!Files.exists(desk.clock())) {
            Thread.sleep(POLL);
        }
        CborFiles.write(desk.history(), load.run(CborFiles.read(desk.clock(), RunClock.class)));
    }
}
