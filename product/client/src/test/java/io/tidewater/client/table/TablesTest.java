package io.tidewater.client.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.protocol.routing.Caller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TablesTest {
    private static final List<TableName> ALL = IntStream.range(0, 5_000)
            .mapToObj(i -> new TableName("web", "t" + i))
            .sorted()
            .toList();

    private record Shards(int count) implements Caller {
        @Override
        @SuppressWarnings("unchecked")
        public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
            var list = (Call.ListTables) call;
            long width = HashSpace.SIZE / count + 1;
            long shard = list.position() / width;
            List<TableName> page = ALL.stream()
                    .filter(table -> HashSpace.positionOf(table, 0) / width == shard)
                    .filter(table -> list.after() == null || table.compareTo(list.after()) > 0)
                    .limit(list.limit())
                    .toList();
            return CompletableFuture.completedFuture(
                    (R) new Reply.Tables(page, Math.min(HashSpace.SIZE, (shard + 1) * width)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 12, 37})
    void listsEveryTableOnceAndInOrderOverAnyNumberOfShards(int shards) {
        var tables = new Tables(new Shards(shards), new FakeClock(1));

        assertThat(tables.list()).isCompletedWithValue(ALL);
        assertThat(tables.list(null, null, ALL.get(99), 1_500)).isCompletedWithValue(ALL.subList(100, 1_600));
    }
}
