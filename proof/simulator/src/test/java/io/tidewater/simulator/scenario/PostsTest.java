package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.PostDates;
import io.tidewater.core.connection.Poster;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class PostsTest {
    private static final int KEPT_SECONDS = 60;

    @AutoClose
    final Story story = new Story(Story.hasty().keyRetention(Duration.ofSeconds(KEPT_SECONDS)), 1);

    private Duration postersClockError = Duration.ZERO;
    private Poster poster =
            new Poster("poster", new HashMap<>(), new PostDates(story.client.host(), this::storeMillis));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeyIsKeptForItsTimeWhateverTheOwnersClocksSayAndThenForgottenUnasked(boolean storeTellsTheTime) {
        tellTheTime(storeTellsTheTime);
        Machine first = story.owner();
        first.setClockError(Duration.ofHours(-1));
        story.peersOf(first).forEach(standby -> standby.setClockError(Duration.ofHours(1)));
        assertThat(postNewRow("key")).isEmpty();

        story.restartOwner();
        story.pass(KEPT_SECONDS - 15);
        assertThat(postNewRow("key")).contains(ErrorCode.KEY_REUSED);

        story.pass(storeTellsTheTime ? 25 : 300);
        assertThat(story.tablet(0).keys().size()).isZero();
        assertThat(postNewRow("key")).isEmpty();
        assertThat(story.rows()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void aKeyIsKeptForItsTimeThoughTheStoreTellsAWrongOneForAWhile(int minutes) {
        postNewRow("before");
        story.cluster.store().setDateError(Duration.ofMinutes(minutes));
        postNewRow("during");
        story.pass(15);
        story.cluster.store().setDateError(Duration.ZERO);
        story.pass(15);

        assertThat(postNewRow("before")).contains(ErrorCode.KEY_REUSED);
        assertThat(postNewRow("during")).contains(ErrorCode.KEY_REUSED);
    }

    @ParameterizedTest
    @CsvSource({", 0", "key, 0", ", 600", "key, 600"})
    void aCopyThatAFrozenNodeSendsAfterItsKeyIsForgottenStoresNothing(@Nullable String key, int secondsFast) {
        var poster = new Poster(
                "frozen",
                new HashMap<>(),
                new PostDates(
                        story.client.host(),
                        () -> Optional.of(story.client.host().wallMillis() + 1000L * secondsFast)));
        var sent = new ArrayList<Call<?>>();
        Caller recording = new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                sent.add(call);
                return story.client.router().call(call);
            }
        };
        Batch batch = story.cluster.auditors().ledger().post(story.tablet(0).definition(), String.valueOf(key), 1);
        byte[] row = BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, batch.firstId(), 1));
        story.await(poster.post(recording, ORDERS, key, _ -> Futures.completed(row)));
        assertThat(story.await(story.ask(story.owner(), sent.getLast()))).isEqualTo(new Reply.Appended(1));
        for (int seconds = 0;
                seconds < 330 + secondsFast && story.tablet(0).keys().size() > 0;
                seconds++) {
            story.pass(1);
        }
        assertThat(story.tablet(0).keys().size()).isZero();

        assertThat(story.await(story.ask(story.owner(), sent.getLast())))
                .extracting("code")
                .isEqualTo(ErrorCode.COMMIT_FORGOTTEN);
        assertThat(story.rows()).isOne();
    }

    @Test
    void aFastOwnerTakesNewPostsThoughTheStoreTellsNoTime() {
        tellTheTime(false);
        Machine first = story.owner();
        first.setClockError(Duration.ofHours(1));
        story.peersOf(first).forEach(standby -> standby.setClockError(Duration.ofHours(1)));
        story.restartOwner();

        Optional<ErrorCode> refusal = postNewRow("key");

        assertThat(refusal).isEmpty();
    }

    @Test
    void aDateFarInTheFutureDoesNotKeepAKeyForEver() {
        postersClockError = Duration.ofDays(3650);
        postNewRow("key");

        assertThat(story.tablet(0).keys().entries().getFirst().untilMillis())
                .isLessThan(
                        story.client.host().wallMillis() + Duration.ofHours(3).toMillis());
    }

    @Test
    void onlyTheFirstPostLooksItsTableUp() {
        postNewRow("first");
        var calls = new ArrayList<Call<?>>();
        story.cluster.network().observe(new Network.Observer() {
            @Override
            public void answered(Host node, long arrivedAtStep, Call<?> call, Reply reply) {
                calls.add(call);
            }
        });

        assertThat(postNewRow("second")).isEmpty();
        assertThat(calls)
                .hasAtLeastOneElementOfType(Call.Append.class)
                .doesNotHaveAnyElementsOfTypes(Call.DescribeTable.class);
    }

    @Test
    void ofTwoPostsThatRaceForAKeyOnlyTheStoredOneAddsItsColumn() {
        gainColumns();

        var left = postNeeding("left", story.client.router());
        var right = postNeeding("right", story.client.router());

        assertThat(List.of(story.await(left), story.await(right)))
                .containsExactlyInAnyOrder(Optional.empty(), Optional.of(ErrorCode.KEY_REUSED));
        assertThat(hasColumn("left")).isEqualTo(left.join().isEmpty());
        assertThat(hasColumn("right")).isEqualTo(right.join().isEmpty());
    }

    @Test
    void aPostWhoseNodeDiesBeforeAddingItsColumnLeavesTheKeyFree() {
        gainColumns();
        postHeldBeforeItsColumn("left", Futures.pending());

        assertThat(story.await(postNeeding("right", story.client.router()))).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A post that needs no new column takes no turn",
            withExceptions = MultipleFailuresError.class)
    void aPostThatLosesItsKeyToOneWithNoNewColumnAddsNone() {
        gainColumns();
        CompletableFuture<Void> release = Futures.pending();
        var slow = postHeldBeforeItsColumn("left", release);

        assertThat(postNewRow("key")).isEmpty();
        release.complete(null);

        assertThat(story.await(slow)).contains(ErrorCode.KEY_REUSED);
        assertSoftly(fault -> fault.assertThat(hasColumn("left")).isFalse());
    }

    private Optional<Long> storeMillis() {
        return Optional.of(story.client.host().wallMillis() + postersClockError.toMillis());
    }

    /** The one that {@link #postNewRow} uses from now on was never told the time. */
    private void tellTheTime(boolean tells) {
        story.cluster.store().tellTheTime(tells);
        if (!tells) {
            poster = new Poster("poster", new HashMap<>(), new PostDates(story.client.host(), Optional::empty));
        }
    }

    private void gainColumns() {
        story.await(story.client
                .router()
                .call(new Call.ChangeTable(
                        story.tablet(0).definition(), new DefinitionChange.GainColumns(true), false)));
    }

    private boolean hasColumn(String name) {
        return has(story.tablet(0).definition(), name);
    }

    private static boolean has(TableDefinition table, String column) {
        return table.schema().fields().stream().anyMatch(field -> field.name().equals(column));
    }

    private CompletableFuture<Optional<ErrorCode>> postHeldBeforeItsColumn(
            String column, CompletableFuture<Void> release) {
        CompletableFuture<Void> reached = Futures.pending();
        var outcome = postNeeding(column, new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                boolean held = call instanceof Call.BringColumns && reached.complete(null);
                return (held ? release : Futures.done())
                        .thenCompose(_ -> story.client.router().call(call));
            }
        });
        story.await(reached);
        return outcome;
    }

    /** Posts a new row that fits only once the table has this column. */
    private CompletableFuture<Optional<ErrorCode>> postNeeding(String column, Caller caller) {
        return refusalOf(poster.post(caller, ORDERS, "key", new Poster.Body() {
            @Override
            public CompletableFuture<byte[]> encodeFor(TableDefinition table) {
                if (!has(table, column)) {
                    return Futures.failed(new TidewaterException(ErrorCode.BAD_ROWS, "there is no " + column));
                }
                Batch batch = story.cluster.auditors().ledger().post(table, "key", 1);
                return Futures.completed(BatchCodec.encode(Rows.batch(table.schema(), batch.firstId(), 1)));
            }

            @Override
            public CompletableFuture<Optional<Schema>> newColumnsFor(TableDefinition table) {
                return Futures.completed(Optional.of(Schema.parse(column + " long")));
            }
        }));
    }

    private static CompletableFuture<Optional<ErrorCode>> refusalOf(CompletableFuture<Long> post) {
        return post.handle((_, failure) -> Optional.ofNullable(failure)
                .map(why -> TidewaterException.from(why).code()));
    }

    /** Gives why it was refused, if it was. */
    private Optional<ErrorCode> postNewRow(String key) {
        Batch batch = story.cluster.auditors().ledger().post(story.tablet(0).definition(), key, 1);
        return story.await(refusalOf(poster.post(
                story.client.router(),
                ORDERS,
                key,
                table -> Futures.completed(BatchCodec.encode(Rows.batch(table.schema(), batch.firstId(), 1))))));
    }
}
