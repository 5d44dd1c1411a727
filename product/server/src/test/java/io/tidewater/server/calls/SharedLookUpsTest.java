package io.tidewater.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedLookUpsTest {
    private final SharedLookUps<String, Long> lookUps = new SharedLookUps<>();
    private final List<CompletableFuture<Long>> fetches = new ArrayList<>();

    private CompletableFuture<Long> lookUp(String table) {
        return lookUps.get(table, () -> {
            fetches.add(new CompletableFuture<>());
            return fetches.getLast();
        });
    }

    @Test
    void aReaderNeverGetsAnAnswerThatWasAskedForBeforeItCame() {
        var first = lookUp("a.b");
        var later = List.of(lookUp("a.b"), lookUp("a.b"));

        fetches.getFirst().complete(1L);
        assertThat(first).isCompletedWithValue(1L);
        assertThat(later).noneMatch(CompletableFuture::isDone);

        fetches.getLast().complete(2L);
        assertThat(later).extracting(CompletableFuture::join).containsExactly(2L, 2L);
        assertThat(fetches).hasSize(2);
    }

    @Test
    void aStuckLookUpHoldsNoOtherAndEndsWhenItsCallersLeave() {
        var stuck = lookUp("a.stuck");
        var other = lookUp("a.b");
        assertThat(fetches).hasSize(2);

        stuck.cancel(false);

        assertThat(fetches.getFirst()).isCancelled();
        assertThat(other).isNotDone();
    }
}
