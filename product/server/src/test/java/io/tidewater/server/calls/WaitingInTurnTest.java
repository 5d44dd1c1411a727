package io.tidewater.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A call's time runs from its arrival, however long the one before it takes. */
class WaitingInTurnTest {
    @Test
    void aLookUpBehindAStuckOneGivesUpInItsOwnTime() {
        var lookUps = new SharedLookUps<String, String>(1);
        CompletableFuture<String> first = lookUps.get("table", CompletableFuture::new);

        assertGivesUp(lookUps.get("table", CompletableFuture::new));
        assertThat(first).isNotDone();
    }

    @Test
    void anAppendBehindAStuckOneGivesUpInItsOwnTime() {
        assertGivesUp(Forwarding.after(new CompletableFuture<Reply>(), CompletableFuture::new, Runnable::run, 1));
    }

    private static void assertGivesUp(CompletableFuture<?> reply) {
        assertThat(reply)
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .withMessageContaining("the outcome is unknown");
    }
}
