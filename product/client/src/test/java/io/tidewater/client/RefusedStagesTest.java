package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What a stage throws goes only to that stage's future, at which the job may never look. */
@Timeout(120)
class RefusedStagesTest {
    private final CompletableFuture<Reply> answer = new CompletableFuture<>();
    private final Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
    private final TableWriter writer = client.stream("web.clicks", "job");
    private final TableWriter audit = client.stream("web.clicks", "job");

    @ParameterizedTest
    @ValueSource(strings = {"run", "accept", "apply", "compose", "whenComplete", "handle", "async"})
    void anAppendToAClosedWriterIsReported(String kind) {
        CompletableFuture<Long> first = writer.append(ROW);
        audit.close();

        settle(
                switch (kind) {
                    case "run" -> first.thenRun(() -> audit.append(ROW));
                    case "accept" -> first.thenAccept(offset -> audit.append(ROW));
                    case "apply" -> first.thenApply(offset -> audit.append(ROW));
                    case "compose" -> first.thenCompose(offset -> audit.append(ROW));
                    case "whenComplete" -> first.whenComplete((offset, thrown) -> audit.append(ROW));
                    case "handle" -> first.handle((offset, thrown) -> audit.append(ROW));
                    default -> first.thenRunAsync(() -> audit.append(ROW));
                });

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "is closed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"combine", "acceptBoth", "afterBoth", "applyEither", "acceptEither", "afterEither", "async"})
    void soIsOneInAStageOfTwoFutures(String kind) {
        CompletableFuture<Long> first = writer.append(ROW);
        CompletableFuture<Long> both = writer.async().flush();
        audit.close();

        settle(
                switch (kind) {
                    case "combine" -> first.thenCombine(both, (one, other) -> audit.append(ROW));
                    case "acceptBoth" -> first.thenAcceptBoth(both, (one, other) -> audit.append(ROW));
                    case "afterBoth" -> first.runAfterBoth(both, () -> audit.append(ROW));
                    case "applyEither" -> first.applyToEither(both, offset -> audit.append(ROW));
                    case "acceptEither" -> first.acceptEither(both, offset -> audit.append(ROW));
                    case "afterEither" -> first.runAfterEither(both, () -> audit.append(ROW));
                    default -> first.thenCombineAsync(both, (one, other) -> audit.append(ROW));
                });

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "is closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"retries", "passes it on"})
    void andAFailureIfTheJobOnly(String does) {
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        CompletableFuture<Long> failed = writer.append(ROW);
        settle(failed);

        settle(
                switch (does) {
                    case "retries" -> failed.exceptionallyCompose(thrown -> writer.append(ROW));
                    default -> failed.exceptionallyCompose(CompletableFuture::failedFuture);
                });

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @Test
    void butNotIfItLooksAtTheStageThatWaitedForRoom() {
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        settle(writer.append(ROW));

        var stage = writer.async().whenReady().thenCompose(room -> writer.append(ROW));

        assertThatThrownBy(stage::join).hasMessageContaining("fenced");
        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"translates", "translates in a stage", "loops"})
    void norIfItWaitsForRoomAnd(String does) {
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        settle(writer.append(ROW));
        Supplier<CompletableFuture<Void>> paced =
                () -> writer.async().whenReady().thenRun(() -> writer.append(ROW));
        var own = new IllegalStateException("fenced");

        CompletableFuture<Void> job = switch (does) {
            case "translates" ->
                paced.get().exceptionally(thrown -> {
                    throw own;
                });
            case "loops" -> CompletableFuture.completedFuture(0).thenCompose(before -> paced.get());
            default -> paced.get().exceptionallyCompose(thrown -> CompletableFuture.failedFuture(own));
        };

        assertThatThrownBy(job::join).hasMessageContaining("fenced");
        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"joins", "handles", "ignores"})
    void aBatchThatWaitedForRoomFailsLikeAnyOther(String does) {
        var stage = writer.async().whenReady().thenCompose(room -> writer.append(ROW));
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        settle(stage);

        switch (does) {
            case "joins" -> assertThatThrownBy(stage::join).hasMessageContaining("fenced");
            case "handles" -> settle(stage.exceptionally(thrown -> 0L));
            default -> writer.async().whenReady().join();
        }

        assertThat(catchThrowable(client::close) != null).isEqualTo(does.equals("ignores"));
    }

    @Test
    void soIsAFailureThatOnlySuchAnAppendMet() {
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        settle(audit.append(ROW));

        settle(writer.async().flush().thenRun(() -> audit.append(ROW)));

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @ParameterizedTest
    @ValueSource(strings = {"joins", "handles", "falls back", "catches", "abandons", "has abandoned", "resumes"})
    void unlessTheJob(String does) {
        audit.close();
        if (does.equals("has abandoned")) {
            audit.async().abandon();
        }
        Runnable append = () -> audit.append(ROW);
        var stage = writer.append(ROW).thenRun(does.equals("catches") ? () -> assertThatThrownBy(append::run) : append);
        settle(stage);

        switch (does) {
            case "joins" -> assertThatThrownBy(stage.thenRun(() -> {})::join).hasMessageContaining("is closed");
            case "handles" -> settle(stage.exceptionally(thrown -> null));
            case "falls back" -> settle(stage.exceptionallyCompose(thrown -> CompletableFuture.completedFuture(null)));
            case "abandons" -> audit.async().abandon();
            case "resumes" ->
                assertThat(client.stream("web.clicks", "job").cursor()).isNull();
            default -> {}
        }

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    void itFailsTheJvmToo() throws Exception {
        assertThat(run(Job.class, "")).contains("may not be stored").endsWith("exit 1");
    }

    @Test
    @ExpectedToFail(
            value = "an open writer leaves a refusal to the stage's future, through which the job may retry",
            withExceptions = AssertionError.class)
    void aBadRowIsReportedToo() {
        settle(writer.append(ROW).thenRun(() -> audit.append(List.of(Map.of("id", "bad")))));

        assertThatThrownBy(client::close).hasMessageContaining("may not be stored");
    }

    @Test
    @ExpectedToFail(
            value = "the client cannot see what becomes of an error in a stage of the job's own future",
            withExceptions = MultipleFailuresError.class)
    void aFailureInAnotherFuturesStageIsReportedToo() {
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        settle(writer.append(ROW));

        settle(CompletableFuture.runAsync(() -> writer.append(ROW)));

        Throwable reported = catchThrowable(client::close);
        assertSoftly(softly -> softly.assertThat(reported).isNotNull());
        assertThat(reported).hasMessageContaining("may not be stored");
    }

    @Test
    @ExpectedToFail(
            value = "a job may get the error through a future of its own, as a loop that waits for room does",
            withExceptions = MultipleFailuresError.class)
    void aFailureInTheStageThatWaitedForRoomIsReportedToo() {
        answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        settle(writer.append(ROW));

        settle(writer.async().whenReady().thenRun(() -> writer.append(ROW)));

        Throwable reported = catchThrowable(client::close);
        assertSoftly(softly -> softly.assertThat(reported).isNotNull());
        assertThat(reported).hasMessageContainingAll("may not be stored", "fenced");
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
            var stage = job.writer.append(ROW).thenRun(() -> job.writer.append(ROW));
            job.writer.async().close();
            job.settle(stage);
        }
    }
}
