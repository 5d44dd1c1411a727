package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closing a client throws every loss that was not thrown at the application before. */
@Timeout(120)
class UnreportedLossesTest {
    private static final Reply FENCED = Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced");

    private final CompletableFuture<Reply> answer = new CompletableFuture<>();
    private final Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
    private final TableWriter writer = client.stream("web.clicks", "job");

    @AfterEach
    void settleLosses() {
        writer.abandon();
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "flush", "close", "join", "get", "a stage's join", "a paced join"})
    void aFailureThatWasThrownIsNotRepeated(String by) {
        CompletableFuture<Long> first = writer.append(ROW);
        settle(writer.append(ROW), FENCED);
        ThrowingCallable look = switch (by) {
            case "append" -> () -> writer.append(ROW);
            case "flush" -> writer::flush;
            case "close" -> writer::close;
            case "join" -> first::join;
            case "get" -> () -> first.get(1, TimeUnit.HOURS);
            case "a stage's join" -> first.thenRun(() -> {})::join;
            default ->
                writer.async().whenReady().thenCompose(room -> writer.async().close())::join;
        };

        assertThatThrownBy(look).hasMessageContaining("fenced");

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"handle", "whenComplete", "exceptionally", "retry", "join", "allOf", "timeout"})
    void oneThatOnlyAStageOrAnotherFutureGotIs(String by) {
        CompletableFuture<Long> batch = writer.append(ROW);

        settle(
                switch (by) {
                    case "handle" -> batch.handle((offset, thrown) -> 0L);
                    case "whenComplete" -> batch.whenComplete((offset, thrown) -> {});
                    case "exceptionally" -> batch.exceptionally(thrown -> 0L);
                    case "retry" ->
                        batch.exceptionallyCompose(thrown -> writer.async().append(ROW, null));
                    case "join" -> batch.handle((offset, thrown) -> batch.join());
                    case "timeout" -> batch.orTimeout(1, TimeUnit.HOURS);
                    default -> batch;
                },
                FENCED);

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @Test
    void unlessTheHandlerAbandonsTheWriter() {
        settle(
                writer.append(ROW)
                        .whenComplete((offset, thrown) -> writer.async().abandon()),
                FENCED);

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    void aStagesOwnErrorSaysNothingOfTheWriters() {
        var translated = writer.append(ROW).exceptionally(thrown -> {
            throw new IllegalStateException("the stage's own");
        });
        settle(translated, FENCED);
        assertThatThrownBy(translated::join).hasMessageContaining("the stage's own");

        assertThatThrownBy(client::close).hasMessageContaining("may not be stored");
    }

    @Test
    void aCallbacksAppendToAClosedWriterIsALoss() {
        TableWriter audit = client.stream("web.clicks", "audit");
        audit.close();

        settle(writer.append(ROW).thenRun(() -> audit.append(ROW)), new Reply.Appended(1));

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "is closed");
        audit.abandon();
    }

    @Test
    void theLastBatchsCallbackMayCloseItsWriter() {
        var closed = writer.append(ROW).thenRun(writer::close);

        settle(closed, new Reply.Appended(1));

        assertThat(closed).isCompleted();
        client.close();
    }

    @Test
    void aJobThatHasAskedWhereToResumeKnowsWhatItLost() {
        settle(writer.append(ROW), FENCED);

        assertThat(client.stream("web.clicks", "job").cursor()).isNull();

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    void butOpeningAStreamTellsAJobNothing() {
        settle(writer.append(ROW), FENCED);

        client.stream("web.clicks", "job").close();

        assertThatThrownBy(client::close).hasMessageContaining("may not be stored");
    }

    @Test
    void aJobThatGaveUpWaitingAndAskedWhereToResumeIsNotToldAgain() {
        CompletableFuture<Long> slow = writer.append(ROW);
        assertThatThrownBy(() -> slow.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

        assertThat(client.stream("web.clicks", "job").cursor()).isNull();
        answer.complete(FENCED);

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "seal", "scan"})
    void aReadThrowsALossOnce(String read) {
        writer.append(ROW);
        answer.complete(FENCED);

        assertThatThrownBy(
                        switch (read) {
                            case "checkpoint" -> () -> client.checkpoint("web.clicks");
                            case "seal" -> () -> client.seal("web.clicks");
                            default -> () -> client.scan("web.clicks").close();
                        })
                .hasFieldOrPropertyWithValue("code", ErrorCode.STREAM_FENCED)
                .hasMessageContaining("may not be stored");

        assertThat(client.seal("web.clicks").generations()).containsExactly(1L);
        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    void aReadWaitsOnlyForItsOwnTableAndCancellingItTakesNoBatchBack() {
        CompletableFuture<Long> batch = writer.append(ROW);
        var waiting = client.async().checkpoints().seal(ShutdownHooksTest.TABLE.name());

        client.seal("web.other");
        assertThat(waiting.cancel(false)).isTrue();
        answer.complete(new Reply.Appended(1));

        assertThat(batch.join()).isEqualTo(1);
        client.close();
    }

    /** The node answers. A wait through {@code allOf} tells the client nothing. */
    private void settle(CompletableFuture<?> stage, Reply reply) {
        answer.complete(reply);
        CompletableFuture.allOf(stage).exceptionally(thrown -> null).join();
    }
}
