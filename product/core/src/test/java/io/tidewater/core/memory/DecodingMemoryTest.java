package io.tidewater.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecodingMemoryTest {
    private final DecodingMemory memory = new DecodingMemory(MemoryPool.of(100));
    private final List<Long> started = new ArrayList<>();

    @Test
    void workStartsInTurnAndWhatIsTooLargeStartsAlone() {
        var first = take(60);
        var huge = take(500);
        take(10);
        take(0);
        assertThat(started).containsExactly(60L, 0L);

        first.giveBack();
        first.giveBack();
        assertThat(started).containsExactly(60L, 0L, 500L);

        huge.giveBack();
        take(90);
        take(1);
        assertThat(started).containsExactly(60L, 0L, 500L, 10L, 90L);
    }

    private DecodingMemory.Lease take(long bytes) {
        var lease = memory.lease();
        var _ = lease.take(bytes, () -> started.add(bytes), Runnable::run);
        return lease;
    }
}
