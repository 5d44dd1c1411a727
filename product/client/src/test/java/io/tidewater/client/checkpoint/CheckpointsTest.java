package io.tidewater.client.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.fake.FakeNodes;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.RouterOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointsTest {
    private static final List<TableName> CLICKS = List.of(TableName.parse("web.clicks"));

    private final FakeClock clock = new FakeClock(1);
    private final FakeNodes nodes = new FakeNodes();
    private final Router router =
            new Router(List.of("a"), nodes, clock, RouterOptions.defaults().straightToOwners());
    private final Checkpoints checkpoints = new Checkpoints(router, clock);

    private void answerAfterASecond(Reply reply) {
        clock.runFor(Duration.ofSeconds(1));
        nodes.last().answer(reply);
        clock.runFor(Duration.ZERO);
    }

    @Test
    void theListenerHearsWhyACheckpointWaits() {
        List<String> news = new ArrayList<>();
        checkpoints.checkpoint(CLICKS, new CheckpointListener() {
            @Override
            public void sealed(Ticket ticket) {
                news.add("sealed " + ticket.generations());
            }

            @Override
            public void progressed(TableName table, int tablet, Reply.Progress progress) {
                news.add(progress.state() + " " + progress.place() + " " + progress.cause());
            }

            @Override
            public void retrying(TableName table, int tablet, TidewaterException cause) {
                news.add(cause.code().toString());
            }
        });

        answerAfterASecond(new Reply.Sealed("t1", 1, 7, null));
        answerAfterASecond(new Reply.Progress(Reply.Progress.State.QUEUED, 12, null, null));
        answerAfterASecond(new Reply.Progress(Reply.Progress.State.FAILING, 0, "disk full", null));
        router.learn(FakeNodes.allOn("b"));
        clock.runFor(Duration.ZERO);

        assertThat(news).containsExactly("sealed [7]", "QUEUED 12 null", "FAILING 0 disk full", "MOVED");
    }

    @Test
    void cancellingAbortsTheWatchAndSendsNothingMore() {
        var checkpoint = checkpoints.checkpoint(CLICKS, CheckpointListener.NONE);
        answerAfterASecond(new Reply.Sealed("t1", 1, 7, null));

        checkpoint.cancel(false);
        clock.runFor(Duration.ofMinutes(1));

        assertThat(nodes.requests).hasSize(2);
        assertThat(nodes.last().response()).isCancelled();
        assertThat(clock.idle()).isTrue();
    }
}
