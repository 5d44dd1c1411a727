package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WaiterTest {
    @Test
    @SuppressWarnings("NullAway") // The transport is asked nothing about a future that is done.
    void aResultThatAnInterruptCameTooLateForIsNotDropped() {
        var late = new CompletableFuture<String>() {
            @Override
            public String get() throws InterruptedException {
                throw new InterruptedException();
            }
        };
        late.complete("a download");

        try {
            assertThat(new Waiter(null).await(late)).isEqualTo("a download");
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }
}
