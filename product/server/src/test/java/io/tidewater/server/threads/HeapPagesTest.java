package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
    private long nanos;

    @Test
    void eachStepIsFollowedByAPauseAsLongInWhichOtherThreadsCanMapMemory() throws Throwable {
        var events = new ArrayList<String>();

        HeapPages.inSteps(
                0,
                5 << 20,
                (at, bytes) -> {
                    events.add("touch %d MiB at %d".formatted(bytes >> 20, at >> 20));
                    nanos += 7 + (at >> 20);
                },
                () -> nanos,
                pause -> {
                    events.add("pause " + pause);
                    nanos += pause;
                });

        assertThat(events)
                .containsExactly(
                        "touch 2 MiB at 0", "pause 7", "touch 2 MiB at 2", "pause 9", "touch 1 MiB at 4", "pause 11");
    }
}
