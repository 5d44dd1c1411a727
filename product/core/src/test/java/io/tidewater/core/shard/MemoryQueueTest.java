package io.tidewater.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Reply;
import io.tidewater.core.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryQueueTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<String> taken = new ArrayList<>();
    private int room;
    private final MemoryQueue queue = new MemoryQueue(loop, () -> taken.size() >= room);

    @Test
    void theLittleRoomThatComesFreeGoesToAnAppendWhoseSenderStillWaits() {
        var pastItsDeadline = new CompletableFuture<Reply>();
        queue.add(Sender.of(pastItsDeadline), () -> taken.add("the first copy"));
        pastItsDeadline.cancel(false);
        queue.add(Sender.of(new CompletableFuture<>()), () -> taken.add("the second copy"));

        room = 1;
        loop.tasks.remove().run();

        assertThat(taken).containsExactly("the second copy");
        assertThat(loop.tasks).as("nothing is left to look at").isEmpty();
    }
}
