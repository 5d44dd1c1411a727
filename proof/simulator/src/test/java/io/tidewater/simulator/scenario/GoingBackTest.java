package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.state.WriterTokens;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The last release's nodes take only bare counters for tokens. */
class GoingBackTest {
    @AutoClose
    private final Story story = new Story();

    @Test
    void tokensStayBareForAWhileAfterTheLastOldNodeHasGone() {
        story.write(5);
        story.pass(5);
        assertThat(getsABareToken("before")).isFalse();
        try (var _ = new Outsider(story, "old", story.cluster.store(), true)) {
            story.pass(10);
        }
        var timing = new Timing(story.cluster.settings().failureTimeout());

        story.world.runFor(timing.deadNodeExpiry().multipliedBy(2));
        assertThat(getsABareToken("meanwhile")).isTrue();

        story.world.runFor(timing.deadNodeExpiry().multipliedBy(3));
        assertThat(getsABareToken("after")).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "going back after a finished roll fences the writers that have opened since",
            withExceptions = MultipleFailuresError.class)
    void aWriterThatOpensAmongNewNodesGetsATokenThatOldOnesTake() {
        story.write(5);
        story.pass(5);

        assertSoftly(fault -> fault.assertThat(getsABareToken("job")).isTrue());
    }

    private boolean getsABareToken(String stream) {
        var open = new Call.OpenStream(ORDERS, story.tablet(0).definition().id(), 0, stream, "writer", 0, null);
        long token = ((Reply.Opened) story.await(story.ask(story.owner(), open)))
                .stream().token();
        return WriterTokens.counterIn(token) == token;
    }
}
