package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.PostDates;
import io.tidewater.core.connection.Poster;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Host;
import java.time.Duration;
import java.util.HashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A post is repeated within its key's time, and held up past it. */
class LateRepeatsTest {
    private static final int KEPT_SECONDS = 60;
    private static final int LARGE_ROWS = 60;

    @AutoClose
    final Story story = new Story(
            Story.hasty().keyRetention(Duration.ofSeconds(KEPT_SECONDS)).mergeBytes(1024), 1);

    private Poster poster = posterOn(story.client.host(), true);

    private Poster posterOn(Host host, boolean storeTellsTheTime) {
        story.cluster.store().tellTheTime(storeTellsTheTime);
        return new Poster(
                "poster",
                new HashMap<>(),
                new PostDates(host, () -> storeTellsTheTime ? Optional.of(host.wallMillis()) : Optional.empty()));
    }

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
        var repeat = posterOn(story.client.host(), true)
                .post(slow, ORDERS, "key", _ -> Futures.completed(((Call.Append) sent).rows()));

        story.until(() -> story.tablet(0).keys().size() == 0);
        release.complete(null);
        story.until(repeat::isDone);

        assertThat(story.rows()).isOne();
        assertThat(repeat).isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepeatThatWaitsInAFrozenNodesSocketStoresNothing(boolean storeTellsTheTime) {
        Host frozen = story.newClient().host();
        Poster waking = posterOn(frozen, storeTellsTheTime);
        byte[] row = ((Call.Append) postAndRepeatAfter(KEPT_SECONDS - 15, 1)).rows();
        frozen.pause();
        story.pass(330);
        assertThat(story.tablet(0).keys().size()).isZero();
        frozen.wake();
        story.pass(2);

        var late = waking.post(story.client.router(), ORDERS, "key", _ -> Futures.completed(row));
        story.until(late::isDone);

        assertThat(late).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("held up");
        story.pass(10);
        story.await(waking.post(story.client.router(), ORDERS, "next", _ -> Futures.completed(newRows(1))));
        assertThat(story.rows()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepeatThatIsHeldUpAtAFastNodeStoresNothingThoughTheStoreTellsNoTime(boolean ownerChanges) {
        story.client.host().setClockError(Duration.ofMinutes(10));
        poster = posterOn(story.client.host(), false);
        story.pass(300);
        Call<?> late = postAndRepeatAfter(45, 1);

        story.pass(25);
        assertThat(story.tablet(0).keys().size()).isZero();
        if (ownerChanges) {
            story.peersOf(story.owner()).forEach(standby -> standby.setClockError(Duration.ofMinutes(-1)));
            story.restartOwner();
        }

        assertThat(story.await(story.ask(story.owner(), late)))
                .extracting("code")
                .isEqualTo(ErrorCode.COMMIT_FORGOTTEN);
    }

    @Test
    void aPostThatWasDatedByAFormerOwnerIsDatedAgain() {
        poster = posterOn(story.client.host(), false);
        CompletableFuture<Void> release = Futures.pending();
        var stored = poster.post(holdingAppends(_ -> release), ORDERS, "key", _ -> Futures.completed(newRows(1)));
        story.pass(1);

        story.restartOwner();
        release.complete(null);

        assertThat(story.await(stored)).isOne();
    }

    private byte[] newRows(int rows) {
        Batch batch = story.cluster.auditors().ledger().post(story.tablet(0).definition(), "key", rows);
        return BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, batch.firstId(), rows));
    }

    /** Sends each append once the future for it has completed, and other calls at once. */
    private Caller holdingAppends(Function<Call<?>, CompletableFuture<Void>> hold) {
        return new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                return (call instanceof Call.Append ? hold.apply(call) : Futures.done())
                        .thenCompose(_ -> story.client.router().call(call));
            }
        };
    }

    /** Gives the repeat's call, unsent. */
    private Call<?> postAndRepeatAfter(int seconds, int rows) {
        byte[] encoded = newRows(rows);
        story.await(poster.post(story.client.router(), ORDERS, "key", _ -> Futures.completed(encoded)));
        story.pass(seconds);
        return unsentPostOf(encoded);
    }

    private Call<?> unsentPostOf(byte[] encoded) {
        var held = new CompletableFuture<Call<?>>();
        Caller holding = holdingAppends(call -> {
            held.complete(call);
            return Futures.pending();
        });
        var _ = poster.post(holding, ORDERS, "key", _ -> Futures.completed(encoded));
        return story.await(held);
    }
}
