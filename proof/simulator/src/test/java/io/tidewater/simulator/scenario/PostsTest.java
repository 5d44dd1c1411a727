package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.Poster;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PostsTest {
    private static final int KEPT_SECONDS = 60;

    @AutoClose
    final Story story = new Story(Story.hasty().keyRetention(Duration.ofSeconds(KEPT_SECONDS)), 1);

    private final Poster poster = new Poster("poster", new HashMap<>());

    @Test
    void aKeyIsKeptForItsTimeWhateverTheOwnersClocksSayAndThenForgottenUnasked() {
        Machine first = story.owner();
        first.setClockError(Duration.ofHours(-1));
        story.peersOf(first).forEach(heir -> heir.setClockError(Duration.ofHours(1)));
        assertThat(postNewRow("key")).isEmpty();

        story.restartOwner();
        story.pass(KEPT_SECONDS - 15);
        assertThat(postNewRow("key")).contains(ErrorCode.KEY_REUSED);

        story.pass(25);
        assertThat(story.tablet(0).keys().size()).isZero();
        assertThat(postNewRow("key")).isEmpty();
        assertThat(story.rows()).isEqualTo(2);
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

    /** Gives why it was refused, if it was. */
    private Optional<ErrorCode> postNewRow(String key) {
        Batch batch = story.cluster.auditors().ledger().post(story.tablet(0).definition(), key, 1);
        return story.await(poster.post(
                        story.client.router(),
                        ORDERS,
                        key,
                        table -> Futures.completed(BatchCodec.encode(Rows.batch(table.schema(), batch.firstId(), 1))))
                .handle((_, failure) -> Optional.ofNullable(failure)
                        .map(why -> TidewaterException.from(why).code())));
    }
}
