package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.Poster;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.lake.Rows;
import java.time.Duration;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A post is repeated within its key's time, and held up past it. */
class LateRepeatsTest {
    private static final int KEPT_SECONDS = 60;
    private static final int LARGE_ROWS = 60;

    @AutoClose
    final Story story = new Story(
            Story.hasty().keyRetention(Duration.ofSeconds(KEPT_SECONDS)).mergeBytes(1024), 1);

    private long postersClockErrorMillis;
    private final Poster poster =
            new Poster("poster", new HashMap<>(), () -> story.client.host().wallMillis() + postersClockErrorMillis);

    @ParameterizedTest
    @CsvSource({"58, 4, false", "45, 25, true"})
    void aRepeatThatIsOnItsWayWhenItsKeyExpiresStoresNothing(int sentAfter, int heldFor, boolean inDoubt) {
        Call<?> repeat = postAndRepeatAfter(sentAfter, 1);

        story.pass(heldFor);
        Reply reply = story.await(story.ask(story.owner(), repeat));

        assertThat(story.rows()).isOne();
        if (inDoubt) {
            assertThat(reply).extracting("code").isEqualTo(ErrorCode.COMMIT_FORGOTTEN);
        } else {
            assertThat(reply).isEqualTo(new Reply.Appended(1));
        }
    }

    @Test
    void aRepeatWhosePackIsOnItsWayWhenItsKeyExpiresStoresNothing() {
        Call<?> repeat = postAndRepeatAfter(KEPT_SECONDS - 5, LARGE_ROWS);
        var upload = story.hold(Story.uploading("rows.pack"));
        CompletableFuture<Reply> reply = story.ask(story.owner(), repeat);
        story.untilHit(upload);

        story.until(() -> story.tablet(0).keys().size() == 0);
        upload.lift();

        assertThat(story.await(reply)).extracting("code").isEqualTo(ErrorCode.COMMIT_FORGOTTEN);
        assertThat(story.rows()).isEqualTo(LARGE_ROWS);
    }

    @Test
    void aRepeatThatWaitsForItsTablesDefinitionStoresNothing() {
        Call<?> sent = postAndRepeatAfter(KEPT_SECONDS - 5, 1);
        CompletableFuture<Void> release = Futures.pending();
        Caller slow = new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                return release.thenCompose(_ -> story.client.router().call(call));
            }
        };
        var repeat = new Poster("other", new HashMap<>(), story.client.host()::wallMillis)
                .post(slow, ORDERS, "key", _ -> Futures.completed(((Call.Append) sent).rows()));

        story.until(() -> story.tablet(0).keys().size() == 0);
        release.complete(null);
        story.until(repeat::isDone);

        assertThat(story.rows()).isOne();
        assertThat(repeat).isCompletedExceptionally();
    }

    @Test
    @ExpectedToFail(
            value = "N712: a fast node's date makes a late repeat look fresh",
            withExceptions = MultipleFailuresError.class)
    void aUsedKeyThatIsHeldUpAtAFastNodeStoresNothing() {
        postAndRepeatAfter(45, 1);
        postersClockErrorMillis = Duration.ofMinutes(10).toMillis();
        Batch other = story.cluster.auditors().ledger().post(story.tablet(0).definition(), "key", 1);
        Call<?> late = unsentPostOf(BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, other.firstId(), 1)));

        story.pass(25);
        Reply reply = story.await(story.ask(story.owner(), late));

        assertSoftly(fault -> fault.assertThat(reply).isInstanceOf(Reply.Failure.class));
    }

    /** Gives the repeat's call, unsent. */
    private Call<?> postAndRepeatAfter(int seconds, int rows) {
        Batch batch = story.cluster.auditors().ledger().post(story.tablet(0).definition(), "key", rows);
        byte[] encoded = BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, batch.firstId(), rows));
        story.await(poster.post(story.client.router(), ORDERS, "key", _ -> Futures.completed(encoded)));
        story.pass(seconds);
        return unsentPostOf(encoded);
    }

    private Call<?> unsentPostOf(byte[] encoded) {
        var held = new CompletableFuture<Call<?>>();
        Caller holding = new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                held.complete(call);
                return Futures.pending();
            }
        };
        var _ = poster.post(holding, ORDERS, "key", _ -> Futures.completed(encoded));
        return story.await(held);
    }
}
