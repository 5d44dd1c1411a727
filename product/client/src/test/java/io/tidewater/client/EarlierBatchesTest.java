package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch that was queued before the JVM began to end decides its status, whatever the program's hook does meanwhile. */
@Timeout(120)
class EarlierBatchesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Reply FENCED = Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced");

    enum Hook {
        CLOSES_THE_CLIENT,
        CLOSES_THE_WRITER,
        JOINS_THE_BATCH,
        JOINS_A_WORKER_THAT_APPENDS,
        MAKES_A_TEMPORARY_FILE_UNDER_THE_STAGES_LOCK
    }

    @ParameterizedTest
    @EnumSource
    void oneThatIsStoredLetsTheHookAndTheJvmEndWell(Hook hook) throws Exception {
        assertThat(run(StoredJob.class, hook.name()))
                .contains("the stage has run", "the hook has ended")
                .endsWith("exit 0");
    }

    @ParameterizedTest
    @EnumSource
    void oneThatIsRefusedFailsTheJvm(Hook hook) throws Exception {
        assertThat(run(RefusedJob.class, hook.name()))
                .contains("tidewater: rows of", "fenced")
                .endsWith("exit 1");
    }

    @Test
    void evenIfItsHandlerExitsWellWithoutAbandoningTheWriter() throws Exception {
        assertThat(run(ExitingJob.class, ""))
                .contains("may not be stored: fenced")
                .endsWith("exit 1");
    }

    @Test
    void soDoesOneWhoseStageAppendedToAClosedWriter() throws Exception {
        assertThat(run(ClosedJob.class, ""))
                .contains("may not be stored", "is closed")
                .endsWith("exit 1");
    }

    /** Leaves a batch that the node answers only once the hook has begun. */
    private static void leaveABatchTo(Hook hook, boolean stored) {
        var ending = new CompletableFuture<Boolean>();
        var lock = new Object();
        Tidewater client = connect(
                PATIENCE, append -> ending.thenApply(now -> stored ? new Reply.Appended(append.offset() + 1) : FENCED));
        TableWriter writer = client.stream("web.clicks", "job");
        CompletableFuture<Long> batch = writer.append(ROW);
        batch.thenRun(() -> {
            synchronized (lock) {
                System.out.println("the stage has run");
            }
        });
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            synchronized (lock) {
                ending.complete(true);
                if (hook == Hook.MAKES_A_TEMPORARY_FILE_UNDER_THE_STAGES_LOCK) {
                    Path.of(UUID.randomUUID().toString()).toFile().deleteOnExit();
                }
            }
            switch (hook) {
                case CLOSES_THE_CLIENT -> client.close();
                case CLOSES_THE_WRITER -> writer.close();
                case JOINS_THE_BATCH -> batch.join();
                case JOINS_A_WORKER_THAT_APPENDS ->
                    CompletableFuture.runAsync(() -> writer.append(ROW), task -> new Thread(task).start())
                            .join();
                default -> {}
            }
            System.out.println("the hook has ended");
        }));
    }

    static final class StoredJob {
        private StoredJob() {}

        public static void main(String[] arguments) {
            leaveABatchTo(Hook.valueOf(arguments[0]), true);
        }
    }

    static final class RefusedJob {
        private RefusedJob() {}

        public static void main(String[] arguments) {
            leaveABatchTo(Hook.valueOf(arguments[0]), false);
        }
    }

    static final class ExitingJob {
        private ExitingJob() {}

        @SuppressWarnings("SystemExitOutsideMain")
        public static void main(String[] arguments) {
            var answer = new CompletableFuture<Reply>();
            connect(PATIENCE, append -> answer).stream("web.clicks", "job")
                    .append(ROW)
                    .whenComplete((offset, thrown) -> System.exit(0));
            answer.complete(FENCED);
            new CompletableFuture<>().join();
        }
    }

    static final class ClosedJob {
        private ClosedJob() {}

        public static void main(String[] arguments) {
            var answer = new CompletableFuture<Reply>();
            TableWriter writer = connect(PATIENCE, append -> answer).stream("web.clicks", "job");
            var stage = writer.append(ROW).thenRun(() -> writer.append(ROW));
            writer.async().close();
            answer.complete(new Reply.Appended(1));
            CompletableFuture.allOf(stage).exceptionally(thrown -> null).join();
        }
    }
}
