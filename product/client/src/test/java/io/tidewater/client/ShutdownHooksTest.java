package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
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
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that see to their writers themselves, in hooks or handlers of their own. */
@Timeout(120)
class ShutdownHooksTest {
    private static final String NODE = "http://127.0.0.1:1";
    private static final TableDefinition TABLE =
            new TableDefinition(TableName.parse("web.clicks"), "t1", 1, List.of(Schema.parse("id long")), List.of());
    static final List<Map<String, Integer>> ROW = List.of(Map.of("id", 1));
    private static final int BATCHES = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    enum Hook {
        APPENDS_AND_CLOSES,
        APPENDS_AND_ENDS,
        APPENDS_ASYNCHRONOUSLY_AND_ENDS,
        HAS_ANOTHER_THREAD_APPEND,
        APPENDS_AND_MAKES_A_TEMPORARY_FILE,
        OUTWAITS_AN_OUTAGE
    }

    @ParameterizedTest
    @EnumSource
    void aHookGetsItsRowsStored(Hook hook) throws Exception {
        assertThat(run(Job.class, hook.name()))
                .contains("stored up to " + BATCHES)
                .endsWith("exit 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"before", "during"})
    void aHookCanJoinAWorkerThatGoesOnAppending(String firstAppend) throws Exception {
        assertThat(run(JoiningJob.class, firstAppend)).contains("joined").endsWith("exit 0");
    }

    @Test
    void aHookThatWaitsForAFailureIsLeftToHandleIt() throws Exception {
        assertThat(run(CatchingJob.class, ""))
                .contains("handled " + CatchingJob.WRITERS)
                .endsWith("exit 0");
    }

    @ParameterizedTest
    @CsvSource({"closes, 0", "ignores, 1"})
    void aFailureIsJudgedOnlyOnceEveryHookHasEnded(String hook, int status) throws Exception {
        assertThat(run(LateJob.class, hook)).contains("the hook has ended").endsWith("exit " + status);
    }

    @Test
    void whatAHookAppendsAfterMakingATemporaryFileIsCheckedToo() throws Exception {
        assertThat(run(TemporaryFileJob.class, ""))
                .contains("may not be stored")
                .endsWith("exit 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"whenComplete", "handle", "exceptionally", "exceptionallyCompose"})
    void aHandlerThatExitsHasSeenItsFailure(String handler) throws Exception {
        assertThat(run(ExitingJob.class, handler))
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
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process job = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), main.getName(), argument)
                .redirectErrorStream(true)
                .start();
        // A test's timeout cannot interrupt the read.
        CompletableFuture.delayedExecutor(110, TimeUnit.SECONDS).execute(job.toHandle()::destroyForcibly);
        String said = new String(job.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return said + "exit " + job.waitFor();
    }

    @Test
    void aFailureThatAHandlerOnAnotherThreadTookIsNotRepeated() {
        checkSeenBy(failed -> failed.handleAsync((offset, thrown) -> 0L));
        checkSeenBy(failed -> failed.whenCompleteAsync((offset, thrown) -> {}));
        checkSeenBy(failed -> failed.exceptionallyAsync(thrown -> 0L));
    }

    @Test
    void norIsOneThatCameThroughAllOfOnceTheJobHasAskedWhereToResume() {
        Tidewater client = afterAFailureSeenThroughAllOf();

        assertThat(client.stream("web.clicks", "job").cursor()).isNull();

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    void butOpeningAStreamTellsAJobNothing() {
        Tidewater client = afterAFailureSeenThroughAllOf();

        client.stream("web.clicks", "job").close();

        assertThatThrownBy(client::close).hasMessageContaining("may not be stored");
    }

    @Test
    void aJobThatGaveUpWaitingAndAskedWhereToResumeIsNotToldAgain() {
        var answer = new CompletableFuture<Reply>();
        Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
        CompletableFuture<Long> slow = client.stream("web.clicks", "job").append(ROW);
        assertThatThrownBy(() -> slow.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

        assertThat(client.stream("web.clicks", "job").cursor()).isNull();
        answer.complete(fenced().join());

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneWhoseDeadlineWasOnAllOf(boolean throughAStage) {
        var answer = new CompletableFuture<Reply>();
        Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
        CompletableFuture<Long> slow = client.stream("web.clicks", "job").append(ROW);
        var all = CompletableFuture.allOf(throughAStage ? slow.thenApply(offset -> offset) : slow);
        assertThatThrownBy(() -> all.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

        assertThat(client.stream("web.clicks", "job").cursor()).isNull();
        answer.complete(fenced().join());

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butOneThatNeverLookedAtItsBatchesIs(boolean withAStage) {
        var answer = new CompletableFuture<Reply>();
        Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
        CompletableFuture<Long> ignored = client.stream("web.clicks", "job").append(ROW);
        if (withAStage) {
            ignored.thenAccept(offset -> {});
        }

        assertThat(client.stream("web.clicks", "job").cursor()).isNull();
        answer.complete(fenced().join());

        assertThatThrownBy(client::close).hasMessageContaining("may not be stored");
    }

    @Test
    void norIsAClientsOwnWaitALookAtItsBatches() throws InterruptedException {
        var answer = new CompletableFuture<Reply>();
        Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
        client.stream("web.clicks", "job").append(ROW);
        var closed = new FutureTask<Void>(client::close, null);
        var closing = new Thread(closed);
        closing.start();
        while (closing.isAlive() && closing.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }

        try (Tidewater other = connect(Duration.ofSeconds(100), append -> fenced())) {
            assertThat(other.stream("web.clicks", "job").cursor()).isNull();
        }
        answer.complete(fenced().join());

        assertThatThrownBy(closed::get).hasMessageContaining("may not be stored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsSettingATimeout(boolean withAValue) {
        var answer = new CompletableFuture<Reply>();
        Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
        CompletableFuture<Long> ignored = client.stream("web.clicks", "job").append(ROW);
        var limited =
                withAValue ? ignored.completeOnTimeout(-1L, 1, TimeUnit.HOURS) : ignored.orTimeout(1, TimeUnit.HOURS);

        answer.complete(fenced().join());
        CompletableFuture.allOf(limited).exceptionally(thrown -> null).join();

        assertThatThrownBy(client::close).hasMessageContaining("may not be stored");
    }

    @Test
    void aTimeoutThatIsReachedGivesUpTheWait() {
        var answer = new CompletableFuture<Reply>();
        Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
        TableWriter writer = client.stream("web.clicks", "job");
        var failed = writer.append(ROW).orTimeout(1, TimeUnit.MILLISECONDS);
        var replaced = writer.append(ROW).completeOnTimeout(-1L, 1, TimeUnit.MILLISECONDS);
        assertThatThrownBy(CompletableFuture.allOf(failed)::join).hasCauseInstanceOf(TimeoutException.class);
        assertThat(replaced.join()).isEqualTo(-1);

        assertThat(client.stream("web.clicks", "job").cursor()).isNull();
        answer.complete(fenced().join());

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    private static Tidewater afterAFailureSeenThroughAllOf() {
        Tidewater client = connect(Duration.ofSeconds(100), append -> fenced());
        var all = CompletableFuture.allOf(client.stream("web.clicks", "job").append(ROW));
        assertThatThrownBy(all::join).hasMessageContaining("fenced");
        return client;
    }

    private static CompletableFuture<Reply> fenced() {
        return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
    }

    private static void checkSeenBy(Function<CompletableFuture<Long>, CompletableFuture<Long>> handler) {
        Tidewater client = connect(Duration.ofSeconds(100), append -> fenced());
        CompletableFuture<Long> handled =
                handler.apply(client.stream("web.clicks", "job").append(ROW));
        // This wait does not itself count as a look at the failure.
        CompletableFuture.allOf(handled).exceptionally(thrown -> null).join();

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    static Tidewater connect(Duration patience, Function<Call.Append, CompletableFuture<Reply>> appends) {
        return Tidewater.builder(NODE)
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
        return call instanceof Call.OpenStream
                ? new Reply.Opened(new StreamState("job", 9, 0, null, 0))
                : new Reply.Table(TABLE, null, null);
    }

    /** Its worker's last batch is answered only once the hook has given up waiting for the worker. */
    static final class JoiningJob {
        private JoiningJob() {}

        public static void main(String[] arguments) {
            var ending = new CompletableFuture<Boolean>();
            var appended = new CompletableFuture<Boolean>();
            var joined = new CompletableFuture<Boolean>();
            var begun = new CompletableFuture<Boolean>();
            TableWriter writer = connect(
                    PATIENCE.multipliedBy(10),
                    append -> (append.offset() == 0 ? begun : joined)
                            .thenApply(now -> new Reply.Appended(append.offset() + 1)))
                    .stream("web.clicks", "job");
            var worker = new Thread(() -> {
                if (arguments[0].equals("before")) {
                    writer.append(ROW);
                }
                begun.complete(true);
                ending.join();
                writer.append(ROW);
                writer.append(ROW);
                appended.complete(true);
                joined.join();
            });
            worker.setDaemon(true);
            worker.start();
            begun.join();
            writer.flush();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                Job.after(Duration.ofMillis(500), ending);
                appended.join();
                assertThatCode(() -> worker.join(100)).doesNotThrowAnyException();
                System.out.println("joined");
                joined.complete(true);
                writer.close();
            }));
        }
    }

    /** Each writer fails once its hook waits for it, and the client's own check wakes at the same moment. */
    static final class CatchingJob {
        static final int WRITERS = 20;

        private CatchingJob() {}

        public static void main(String[] arguments) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                Thread hook = Thread.currentThread();
                var closing = new AtomicBoolean();
                Tidewater client = connect(
                        PATIENCE.multipliedBy(10),
                        append -> CompletableFuture.supplyAsync(() -> {
                            while (!closing.get()
                                    || Stream.of(hook.getStackTrace())
                                            .noneMatch(frame ->
                                                    frame.getMethodName().equals("park"))) {
                                Thread.onSpinWait();
                            }
                            return Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced");
                        }));
                for (int i = 0; i < WRITERS; i++) {
                    TableWriter writer = client.stream("web.clicks", "job");
                    closing.set(false);
                    writer.append(ROW);
                    closing.set(true);
                    assertThatThrownBy(writer::close).hasMessageContaining("fenced");
                }
                System.out.println("handled " + WRITERS);
            }));
        }
    }

    /** Its writer has failed before the JVM begins to end, and its hook has other things to do first. */
    static final class LateJob {
        private LateJob() {}

        public static void main(String[] arguments) {
            TableWriter writer = connect(PATIENCE.multipliedBy(10), append -> fenced()).stream("web.clicks", "job");
            CompletableFuture.allOf(writer.append(ROW))
                    .exceptionally(thrown -> null)
                    .join();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                Job.after(Duration.ofSeconds(1), new CompletableFuture<>()).join();
                if (arguments[0].equals("closes")) {
                    assertThatThrownBy(writer::close).hasMessageContaining("fenced");
                }
                System.out.println("the hook has ended");
            }));
        }
    }

    /** Its hook's first batch is stored once the hook is waiting to add a file, and its last is refused. */
    static final class TemporaryFileJob {
        private TemporaryFileJob() {}

        public static void main(String[] arguments) {
            var first = new CompletableFuture<Reply>();
            TableWriter writer =
                    connect(PATIENCE.multipliedBy(10), append -> append.offset() == 0 ? first : fenced()).stream(
                            "web.clicks", "job");
            var hook = new Thread(() -> {
                Job.after(Duration.ofMillis(300), new CompletableFuture<>()).join();
                writer.append(ROW);
                first.completeOnTimeout(new Reply.Appended(1), 300, TimeUnit.MILLISECONDS);
                Path.of(UUID.randomUUID().toString()).toFile().deleteOnExit();
                writer.append(ROW);
            });
            // The hook's last steps are then quick enough to fit in any gap.
            connect(PATIENCE.multipliedBy(10), append -> fenced()).stream("web.clicks", "warm")
                    .append(ROW)
                    .exceptionally(thrown -> 0L)
                    .join();
            Runtime.getRuntime().addShutdownHook(hook);
        }
    }

    /** It exits on the client's thread at its first failure, with more batches under way. */
    static final class ExitingJob {
        private ExitingJob() {}

        public static void main(String[] arguments) {
            var refusal = new CompletableFuture<Reply>();
            Tidewater client = connect(
                    PATIENCE.multipliedBy(10),
                    append -> append.stream().equals("job") ? refusal : new CompletableFuture<>());
            TableWriter writer = client.stream("web.clicks", "job");
            CompletableFuture<Long> first = writer.append(ROW);
            writer.append(ROW);
            switch (arguments[0]) {
                case "whenComplete" -> first.whenComplete((offset, thrown) -> exit());
                case "handle" -> first.handle((offset, thrown) -> exit());
                case "exceptionallyCompose" ->
                    first.exceptionallyCompose(thrown -> CompletableFuture.completedFuture(exit()));
                default -> first.exceptionally(thrown -> exit());
            }
            if (arguments[0].equals("anotherWriter")) {
                client.stream("web.clicks", "other").append(ROW);
            }
            refusal.complete(fenced().join());
            new CompletableFuture<>().join();
        }

        @SuppressWarnings("SystemExitOutsideMain")
        private static long exit() {
            System.exit(3);
            return 0;
        }
    }

    /** Its node answers only after the last append, so none may wait for its acknowledgement. */
    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            Hook hook = Hook.valueOf(arguments[0]);
            boolean outage = hook == Hook.OUTWAITS_AN_OUTAGE;
            var answering = new CompletableFuture<Boolean>();
            Tidewater client = connect(
                    outage ? PATIENCE : PATIENCE.multipliedBy(10),
                    append -> answering.thenApply(now -> {
                        System.out.println("stored up to " + (append.offset() + 1));
                        return new Reply.Appended(append.offset() + 1);
                    }));
            TableWriter writer = client.stream("web.clicks", "job");
            Runnable appendAll = () -> {
                for (int i = 0; i < BATCHES; i++) {
                    if (hook == Hook.APPENDS_ASYNCHRONOUSLY_AND_ENDS) {
                        writer.async().append(ROW, null);
                    } else {
                        writer.append(ROW);
                    }
                }
            };
            if (outage) {
                appendAll.run();
            }
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                if (!outage) {
                    // The client's own hook goes first.
                    after(Duration.ofMillis(500), new CompletableFuture<>()).join();
                    CompletableFuture.runAsync(
                                    appendAll,
                                    hook == Hook.HAS_ANOTHER_THREAD_APPEND
                                            ? task -> new Thread(task).start()
                                            : Runnable::run)
                            .join();
                }
                after(outage ? PATIENCE.plusSeconds(2) : Duration.ofMillis(300), answering);
                if (hook == Hook.APPENDS_AND_MAKES_A_TEMPORARY_FILE) {
                    Path.of(UUID.randomUUID().toString()).toFile().deleteOnExit();
                }
                if (outage || hook == Hook.APPENDS_AND_CLOSES) {
                    writer.close();
                }
            }));
        }

        private static CompletableFuture<Boolean> after(Duration delay, CompletableFuture<Boolean> event) {
            return event.completeOnTimeout(true, delay.toMillis(), TimeUnit.MILLISECONDS);
        }
    }
}
