package io.tidewater.core.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.MemoryBucket;
import io.tidewater.store.StripedBucket;
import io.tidewater.store.Striping;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardStripingTest {
    private final MemoryBucket first = new MemoryBucket();
    private final MemoryBucket second = new MemoryBucket();
    private final StripedBucket striped = new StripedBucket(List.of(first, second), ShardStriping.INSTANCE);

    @Test
    void aShardAndItsChildrenShareABucket() {
        List<String> odd = List.of("shards/3/log/0", "shards/3.1/log/0", "objects/011/2/7-pack", "trash/1/0");
        List<String> others = List.of("shards/10/log/0", "nodes/127.0.0.1", "cluster");
        odd.forEach(key -> striped.put(key, new byte[0]));
        others.forEach(key -> striped.put(key, new byte[0]));

        assertThat(second.objects()).containsOnlyKeys(odd);
        assertThat(first.objects()).containsOnlyKeys(others);
        assertThat(striped.list("shards/3/", "").join().keys()).containsExactly("shards/3/log/0");
        assertThat(striped.list("shards/", "").join().keys())
                .containsExactly("shards/10/log/0", "shards/3.1/log/0", "shards/3/log/0");
    }

    @Test
    void eachBucketHasAKeyToProbeItBy() {
        assertThat(striped.stripeOf(Striping.PROBES + 0)).isZero();
        assertThat(striped.stripeOf(Striping.PROBES + 1)).isOne();
    }
}
