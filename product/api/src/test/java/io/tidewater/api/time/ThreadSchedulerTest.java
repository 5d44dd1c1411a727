package io.tidewater.api.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThreadSchedulerTest {
    @Test
    void runsTasksInOrderPastAFailureAndSkipsCancelledOnes() {
        List<String> events = new ArrayList<>();
        try (var scheduler = new ThreadScheduler("test", thrown -> events.add(thrown.getMessage()))) {
            scheduler.execute(() -> {
                throw new IllegalStateException("failed");
            });
            scheduler.execute(() -> scheduler
                    .schedule(Duration.ZERO, () -> events.add("cancelled"))
                    .cancel());
            scheduler.execute(() -> events.add("ran"));
            scheduler.sleep(Duration.ZERO).join();
            scheduler.sleep(Duration.ZERO).join();
        }

        assertThat(events).containsExactly("failed", "ran");
    }
}
