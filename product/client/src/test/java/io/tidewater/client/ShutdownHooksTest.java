package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.fake.FakeNodes;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Programs that end while they have batches under way, or that append in hooks or handlers of their own. */
@Timeout(120)
class ShutdownHooksTest {
    static final String NODE = "http://127.0.0.1:1";
    static final TableDefinition TABLE =
            new TableDefinition(TableName.parse("web.clicks"), "t1", 1, List.of(Schema.parse("id long")), List.of());
    static final List<Map<String, Integer>> ROW = List.of(Map.of("id", 1));
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    enum Hook {
        APPENDS,
        APPENDS_ASYNCHRONOUSLY,
        HAS_ANOTHER_THREAD_APPEND,
        APPENDS_AND_MAKES_A_TEMPORARY_FILE,
        CONNECTS_FIRST
    }

    @ParameterizedTest
    @EnumSource
    void anAppendInAHookReturnsOnceItIsStored(Hook hook) throws Exception {
        assertThat(run(Job.class, hook.name()))
                .contains("stored 1\nappended\nstored 2\nappended\n")
                .endsWith("exit 0");
    }

    @Test
    void orFailsTheJvm() throws Exception {
        assertThat(run(CatchingJob.class, "")).contains("tidewater: rows of").endsWith("exit 1");
    }

    @Test
    void batchesFromBeforeFailTheJvmWhateverAHookCatches() throws Exception {
        assertThat(run(CatchingJob.class, "before"))
                .contains("tidewater: rows of")
                .endsWith("exit 1");
    }

    @Test
    void aCallbackCannotWaitSoItsAppendFailsTheJvm() throws Exception {
        assertThat(run(ChainingJob.class, ""))
                .contains("a callback appended while the JVM was ending")
                .endsWith("exit 1");
    }

    @Test
    void aHandlerThatAbandonsItsWriterChoosesTheStatus() throws Exception {
        assertThat(run(ExitingJob.class, "abandons"))
                .doesNotContain("may not be stored")
                .endsWith("exit 3");
    }

    @Test
    void anExitOnTheClientsThreadDoesNotWaitForThatThread() throws Exception {
        assertThat(run(ExitingJob.class, "anotherWriter"))
                .contains("may not be stored: System.exit was called in a callback")
                .endsWith("exit 1");
    }

    static String run(Class<?> main, String argument) throws Exception {
        return runWith(main, argument, "-XX:+UnlockDiagnosticVMOptions", "-XX:-ReduceAllocationMerges");
    }

    static String runWith(Class<?> main, String argument, String... flags) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        var command =
                new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path"), main.getName(), argument));
        command.addAll(1, List.of(flags));
        Process job = new ProcessBuilder(command).redirectErrorStream(true).start();
        // A test's timeout cannot interrupt the read.
        CompletableFuture.delayedExecutor(110, TimeUnit.SECONDS).execute(job.toHandle()::destroyForcibly);
        String said = new String(job.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return said + "exit " + job.waitFor();
    }

    private static CompletableFuture<Reply> fenced() {
        return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
    }

    static Tidewater connect(Duration patience, Function<Call.Append, CompletableFuture<Reply>> appends) {
        return connect(NODE, patience, appends);
    }

    static Tidewater connect(String url, Duration patience, Function<Call.Append, CompletableFuture<Reply>> appends) {
        return Tidewater.builder(url)
                .connectTimeout(patience)
                .wrapTransport(unused -> (address, calls) -> {
                    var replies = calls.stream()
                            .map(call -> call instanceof Call.Append append
                                    ? appends.apply(append)
                                    : CompletableFuture.completedFuture(answer(call)))
                            .toList();
                    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                            .thenApply(all -> replies.stream()
                                    .map(CompletableFuture::join)
                                    .toList());
                })
                .build();
    }

    @SuppressWarnings("NullAway") // Opening a stream reads only the definition.
    private static Reply answer(Call<?> call) {
        if (call instanceof Call.GetRoutes) {
            return FakeNodes.allOn(NODE);
        }
        if (call instanceof Call.Seal) {
            return new Reply.Sealed("t1", 1, 1, null, null);
        }
        return call instanceof Call.OpenStream open
                ? new Reply.Opened(new StreamState(open.stream(), 9, 0, null, 0))
                : new Reply.Table(TABLE, null, null);
    }

    private static void atExit(Runnable hook) {
        Runtime.getRuntime().addShutdownHook(new Thread(hook));
    }

    /** Its hook catches the failure of a batch: its own, or one that was queued before the JVM began to end. */
    static final class CatchingJob {
        private CatchingJob() {}

        public static void main(String[] arguments) {
            var ending = new CompletableFuture<Boolean>();
            TableWriter writer =
                    connect(PATIENCE, append -> ending.thenCompose(now -> fenced())).stream("web.clicks", "job");
            if (arguments[0].equals("before")) {
                writer.append(ROW);
            }
            atExit(() -> {
                ending.complete(true);
                assertThatThrownBy(() -> writer.append(ROW)).hasMessageContaining("fenced");
            });
        }
    }

    /** Its batch is stored once the JVM is ending, and has a stage that appends another. */
    static final class ChainingJob {
        private ChainingJob() {}

        public static void main(String[] arguments) {
            var answer = new CompletableFuture<Reply>();
            TableWriter writer = connect(PATIENCE, append -> answer).stream("web.clicks", "job");
            writer.append(ROW).thenRun(() -> writer.append(ROW));
            atExit(() -> answer.complete(new Reply.Appended(1)));
        }
    }

    /** It exits on the client's thread at its first failure, with more batches under way. */
    static final class ExitingJob {
        private ExitingJob() {}

        @SuppressWarnings("SystemExitOutsideMain")
        public static void main(String[] arguments) {
            var refusal = new CompletableFuture<Reply>();
            Tidewater client = connect(
                    Duration.ofHours(1), append -> append.stream().equals("job") ? refusal : new CompletableFuture<>());
            TableWriter writer = client.stream("web.clicks", "job");
            writer.append(ROW).whenComplete((offset, thrown) -> {
                writer.async().abandon();
                System.exit(3);
            });
            writer.append(ROW);
            if (arguments[0].equals("anotherWriter")) {
                client.stream("web.clicks", "other").append(ROW);
            }
            refusal.complete(fenced().join());
            new CompletableFuture<>().join();
        }
    }

    /** Its hook appends and closes nothing. */
    static final class Job {
        private Job() {}

        private static TableWriter open() {
            Executor soon = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
            Function<Call.Append, CompletableFuture<Reply>> node = append -> CompletableFuture.supplyAsync(
                    () -> {
                        System.out.print("stored " + (append.offset() + 1) + "\n");
                        return new Reply.Appended(append.offset() + 1);
                    },
                    soon);
            return connect(PATIENCE, node).stream("web.clicks", "job");
        }

        public static void main(String[] arguments) {
            Hook hook = Hook.valueOf(arguments[0]);
            Optional<TableWriter> opened = hook == Hook.CONNECTS_FIRST ? Optional.empty() : Optional.of(open());
            Runnable appendAll = () -> {
                TableWriter writer = opened.orElseGet(Job::open);
                for (int i = 0; i < 2; i++) {
                    if (hook == Hook.APPENDS_ASYNCHRONOUSLY) {
                        writer.async().append(ROW, null);
                    } else {
                        writer.append(ROW);
                    }
                    if (hook == Hook.APPENDS_AND_MAKES_A_TEMPORARY_FILE) {
                        Path.of(UUID.randomUUID().toString()).toFile().deleteOnExit();
                    }
                    System.out.print("appended\n");
                }
            };
            Executor where = hook == Hook.HAS_ANOTHER_THREAD_APPEND ? task -> new Thread(task).start() : Runnable::run;
            atExit(() -> CompletableFuture.runAsync(appendAll, where).join());
        }
    }
}
