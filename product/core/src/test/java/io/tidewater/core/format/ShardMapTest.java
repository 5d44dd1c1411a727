package io.tidewater.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMapTest {
    @Test
    void hearingOfAGrandchildSplitsItsAncestors() {
        var map = new ShardMap(3);
        map.learn("001ba");
        assertThat(map.shards()).extracting(ShardId::name).containsExactly("000", "001a", "001ba", "001bb", "002");

        long next = 0;
        for (ShardId shard : map.shards()) {
            assertThat(shard.start()).isEqualTo(next);
            assertThat(map.shardAt(shard.end() - 1)).isEqualTo(shard);
            next = shard.end();
        }
        assertThat(next).isEqualTo(HashSpace.SIZE);
    }

    @Test
    void lateNewsOfAParentUndoesNothing() {
        var map = new ShardMap(1);
        map.learn("000aa");
        map.learn("000a");
        map.markSplit(ShardId.root(0, 1));
        assertThat(map.shards()).extracting(ShardId::name).containsExactly("000aa", "000ab", "000b");
    }

    @Test
    void threadsThatShareANewMapEachFindTheRightShard() {
        int roots = 500;
        for (int round = 0; round < 500; round++) {
            var shared = new ShardMap(roots);
            List<ShardId> shards = shared.shards();

            assertThat(shards.parallelStream()
                            .map(shard -> shared.shardAt(shard.start()))
                            .toList())
                    .isEqualTo(shards);
        }
    }
}
