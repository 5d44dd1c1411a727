package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.time.Futures;
import io.tidewater.core.connection.PostDates;
import io.tidewater.core.connection.Poster;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Host;
import java.time.Duration;
import java.util.HashMap;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** {@link LateRepeatsTest}'s frozen node, when it is slow to read its socket after it wakes. */
class KnownRepeatsTest {
    @Test
    @ExpectedToFail(
            value = "A post is dated when it is read, and a freeze counts against it for only ten seconds",
            withExceptions = MultipleFailuresError.class)
    void aRepeatThatAWokenNodeIsSlowToReadStoresNothing() {
        var story = new Story(Story.hasty().keyRetention(Duration.ofSeconds(60)), 1);
        story.cluster.store().tellTheTime(true);
        Host frozen = story.newClient().host();
        Poster waking = posterOn(frozen, "waking");
        Batch batch = story.cluster.auditors().ledger().post(story.tablet(0).definition(), "key", 1);
        byte[] row = BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, batch.firstId(), 1));

        // One copy lies unread at the frozen node, so its sender turns to another.
        frozen.pause();
        story.await(posterOn(story.client.host(), "other")
                .post(story.client.router(), ORDERS, "key", _ -> Futures.completed(row)));
        story.until(() -> story.tablet(0).keys().size() == 0);
        frozen.wake();
        story.pass(11);

        var late = waking.post(story.client.router(), ORDERS, "key", _ -> Futures.completed(row));
        Throwable broken = catchThrowable(() -> {
            story.until(late::isDone);
            assertThat(story.rows()).isOne();
        });

        assertSoftly(fault -> fault.assertThat(String.valueOf(broken)).doesNotContain("twice"));
        assertThat(broken).isNull();
    }

    private static Poster posterOn(Host host, String id) {
        return new Poster(id, new HashMap<>(), new PostDates(host, () -> Optional.of(host.wallMillis())));
    }
}
