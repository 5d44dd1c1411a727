package io.tidewater.api.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
    @Test
    void allLeavesOutWhatIsAddedToItsListLater() {
        CompletableFuture<String> first = Futures.pending();
        var futures = new ArrayList<>(List.of(first));
        CompletableFuture<List<String>> all = Futures.all(futures);

        futures.add(Futures.completed("later"));
        first.complete("first");

        assertThat(all).isCompletedWithValue(List.of("first"));
    }
}
