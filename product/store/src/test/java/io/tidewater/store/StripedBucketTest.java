package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripedBucketTest {
    private final MemoryBucket first = new MemoryBucket();
    private final MemoryBucket second = new MemoryBucket();
    private final StripedBucket striped =
            new StripedBucket(List.of(first, second), new FolderStriping(), _ -> new MemoryBucket());

    @Test
    void anAuditListsAndDeletesAcrossBuckets() {
        List<String> keys = IntStream.range(0, 4000)
                .mapToObj(i -> "objects/" + i % 7 + "/" + i)
                .sorted()
                .toList();
        keys.forEach(key -> striped.put(key, new byte[0]));
        var time = new VirtualScheduler(1);
        var store = new RetryingStore(striped, time);

        assertThat(time.await(store.list("objects/"))).isEqualTo(keys);
        time.await(store.delete(keys));
        assertThat(time.await(store.list(""))).isEmpty();
    }
}
