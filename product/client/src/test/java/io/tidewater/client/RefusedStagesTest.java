package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a stage throws goes only to that stage's future, at which the job may never look, whichever thread runs it. */
@Timeout(120)
class RefusedStagesTest {
    private final CompletableFuture<Reply> answer = new CompletableFuture<>();
    private final Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
    private final TableWriter writer = client.stream("web.clicks", "job");
    private final TableWriter audit = client.stream("web.clicks", "job");
    private final Runnable append = this::appendToAudit;

    @ParameterizedTest
    @ValueSource(strings = {"async", "own executor", "at once", "compose", "handle", "both", "either", "among many"})
    void anAppendToAClosedWriterIsReported(String kind) {
        CompletableFuture<Long> first = writer.append(ROW);
        CompletableFuture<Long> all = writer.async().flush();
        audit.close();
        settle(
                switch (kind) {
                    case "own executor" -> first.thenRunAsync(append, task -> new Thread(task).start());
                    case "at once" -> writer.async().whenReady().thenRun(append);
                    case "compose" -> first.thenComposeAsync(offset -> audit.append(ROW));
                    case "handle" -> first.handleAsync((offset, thrown) -> audit.append(ROW));
                    case "both" -> first.runAfterBothAsync(all, append);
                    case "either" -> first.runAfterEitherAsync(all, append);
                    default -> first.thenRunAsync(append);
                });
        for (int i = 0; kind.equals("among many") && i < 1000; i++) {
            first.thenRun(() -> {});
        }

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "is closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"joins", "catches", "abandons", "has abandoned", "resumes"})
    void unlessTheJob(String does) {
        audit.close();
        if (does.equals("has abandoned")) {
            audit.async().abandon();
        }
        var stage = writer.append(ROW)
                .thenRunAsync(does.equals("catches") ? () -> assertThatThrownBy(append::run) : append);
        settle(stage);

        switch (does) {
            case "joins" -> assertThatThrownBy(stage.thenRun(() -> {})::join).hasMessageContaining("is closed");
            case "abandons" -> audit.async().abandon();
            case "resumes" ->
                assertThat(client.stream("web.clicks", "job").cursor()).isNull();
            default -> {}
        }
        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsAFailureThatOnlySuchAnAppendMet(boolean thrownElsewhere) {
        CompletableFuture<Long> batch = audit.append(ROW);
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        settle(batch.whenCompleteAsync((offset, thrown) -> {}).handleAsync((offset, thrown) -> audit.append(ROW)));

        if (thrownElsewhere) {
            assertThatThrownBy(audit::flush).hasMessageContaining("fenced");
            assertThatCode(client::close).doesNotThrowAnyException();
        } else {
            assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
        }
    }

    @Test
    void soIsARefusalBehindTheBatchsOwnFailure() {
        settle(fencedBatch().whenCompleteAsync((offset, thrown) -> append.run()));

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @Test
    void soIsOneInAStageThatThenClosesTheWriter() {
        settle(fencedBatch().handleAsync((offset, thrown) -> {
            try (audit) {
                return audit.append(ROW);
            }
        }));

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flush", "close", "join", "another stage"})
    void soIsAFailureThatOnlyAWaitInAStageMet(String wait) {
        settle(stageThatWaits(wait));

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flush", "close", "join", "another stage"})
    void unlessTheJobGetsThatStagesResult(String wait) {
        assertThatThrownBy(stageThatWaits(wait)::join).hasMessageContaining("fenced");

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    void aFailureThatTheJobHasJoinedMayAlsoLieInOtherStages() {
        CompletableFuture<Void> stage = fencedBatch().thenRun(() -> {});
        assertThatThrownBy(stage::join).hasMessageContaining("fenced");
        settle(stage.thenRun(() -> {}));

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(
            value = "K112: what is thrown into the job's own future counts as heard",
            withExceptions = AssertionError.class)
    void aFailureThatLiesInTheJobsOwnFutureIsReported() {
        fencedBatch();
        new FutureTask<>(audit::flush).run();

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    private CompletableFuture<?> stageThatWaits(String wait) {
        CompletableFuture<Long> batch = fencedBatch();
        return batch.exceptionally(thrown -> 0L).thenRunAsync(() -> {
            switch (wait) {
                case "flush" -> audit.flush();
                case "close" -> audit.close();
                case "join" -> batch.thenRun(() -> {}).join();
                default -> batch.handleAsync((offset, thrown) -> audit.flush()).join();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"later", "at once"})
    void theResultsOfFinishedStagesAreNotKept(String runs) {
        CompletableFuture<Long> batch = writer.append(ROW);
        if (runs.equals("at once")) {
            settle(batch);
        }
        var results = new CopyOnWriteArrayList<WeakReference<Object>>();
        for (int i = 0; i < 40; i++) {
            batch.thenApply(offset -> {
                var result = new Object();
                results.add(new WeakReference<>(result));
                return result;
            });
        }
        settle(writer.async().flush());
        System.gc();

        assertThat(results)
                .hasSize(40)
                .filteredOn(result -> result.get() != null)
                .hasSizeLessThan(2);
    }

    private CompletableFuture<Long> fencedBatch() {
        CompletableFuture<Long> batch = audit.append(ROW);
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        return batch;
    }

    @Test
    void itFailsTheJvmToo() throws Exception {
        assertThat(run(Job.class, "")).contains("may not be stored").endsWith("exit 1");
    }

    private void appendToAudit() {
        audit.append(ROW);
    }

    /** This wait does not count as a look at the failure. */
    private void settle(CompletableFuture<?> stage) {
        answer.complete(new Reply.Appended(1));
        CompletableFuture.allOf(stage).exceptionally(thrown -> null).join();
    }

    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            var job = new RefusedStagesTest();
            job.audit.close();
            job.settle(job.writer.append(ROW).thenRunAsync(job.append));
        }
    }
}
