package io.tidewater.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.StripedBucket;
import io.tidewater.store.Striping;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardStripingTest {
    private final MemoryBucket first = new MemoryBucket();
    private final MemoryBucket second = new MemoryBucket();
    private final MemoryBucket added = new MemoryBucket();
    private final StripedBucket striped = new StripedBucket(List.of(first, second), ShardStriping.INSTANCE, _ -> added);

    @Test
    void aSplitsChildrenAreInDifferentBuckets() {
        List<String> odd = List.of("shards/003/log/0", "shards/003a/log/0", "objects/010b/2/7-pack", "trash/001/0");
        List<String> others = List.of("shards/003b/log/0", "nodes/127.0.0.1", "cluster");
        odd.forEach(key -> striped.put(key, new byte[0]));
        others.forEach(key -> striped.put(key, new byte[0]));

        assertThat(second.objects()).containsOnlyKeys(odd);
        assertThat(first.objects()).containsOnlyKeys(others);
        assertThat(striped.list("shards/003/", "").join().keys()).containsExactly("shards/003/log/0");
        assertThat(striped.list("shards/", "").join().keys())
                .containsExactly("shards/003/log/0", "shards/003a/log/0", "shards/003b/log/0");
    }

    @Test
    void childrenStayWithTheirParentInAClusterThatBeganInFormatOne() {
        assertThat(new ShardStriping(false).stripeOf("shards/003bab/log/0", 4)).isEqualTo(3);
    }

    @Test
    void eachBucketHasAKeyToProbeItBy() {
        assertThat(striped.buckets().numberOf(Striping.PROBES + 0)).hasValue(0);
        assertThat(striped.buckets().numberOf(Striping.PROBES + 1)).hasValue(1);
    }

    @Test
    void anAddedBucketTakesItsShareOfTablesAndNoOtherTableMoves() {
        List<TableFolders> tables = IntStream.range(0, 3000)
                .mapToObj(i -> TableFolders.of(
                        new TableDefinition(new TableName("a", "b"), "id" + i, 1, List.of(), List.of())))
                .toList();
        List<String> before =
                tables.stream().map(table -> table.current(striped.buckets())).toList();
        assertThat(striped.put(tables.getFirst().stem() + "2/file", new byte[0]))
                .isCompletedExceptionally();

        striped.buckets().add(2, "s3://added/");
        striped.buckets().use(3);
        tables.forEach(table -> striped.put(table.current(striped.buckets()), new byte[0]));

        assertThat(List.of(first, second, added))
                .allSatisfy(bucket -> assertThat(bucket.objects()).hasSizeBetween(900, 1100));
        assertThat(before)
                .containsAll(first.objects().keySet())
                .containsAll(second.objects().keySet());
        assertThat(tables.stream().flatMap(table -> table.all(striped.buckets()).stream()))
                .containsAll(before);
    }

    @Test
    void whatFollowsALogToAnotherBucketNamesThatBucket() {
        var folder = new LogFolder("003b", 7);

        assertThat(List.of(folder.log(), folder.snapshot(1), folder.marker(1), folder.uploads(2)))
                .allMatch(key -> ShardStriping.INSTANCE.stripeOf(key, 1) == 7)
                .noneMatch(ShardStriping.INSTANCE::spansGroups);
    }
}
