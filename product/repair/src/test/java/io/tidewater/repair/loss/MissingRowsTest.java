package io.tidewater.repair.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.Replay;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.lake.IcebergLake;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A snapshot leaves out the rows that are about to be packed, so it is nothing without the record that packs them. */
class MissingRowsTest {
    private static final ShardId SHARD = new ShardMap(1).shards().getFirst();
    private static final TableDefinition TABLE =
            new TableDefinition(TableName.parse("web.clicks"), "id", 1, List.of(Schema.parse("id long")), List.of());
    private static final TabletRef TABLET = new TabletRef(TABLE.name(), TABLE.id(), 0);

    @AutoClose
    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);

    private final ObjectStore store = new RetryingStore(new MemoryBucket("s3://lake/test"), timers);
    private final ShardState state = new ShardState(Snapshot.empty(SHARD));

    @BeforeEach
    void storeASnapshotBetweenTwoBatches() {
        Futures.await(ClusterFile.openOrCreate(store, ClusterFile.fresh(1)));
        log(new LogRecord.Claim("http://node", "run"));
        log(
                new LogRecord.Create(TABLE, new BaseTable("metadata", null, null, false), 0),
                new LogRecord.Open(TABLET, "job", "writer", 0),
                append(0, 3));
        Snapshot snapshot = state.snapshot().withoutRows();
        Futures.await(store.upload(snapshot.key(), snapshot.encode()));
        log(append(3, 2));
    }

    @Test
    void withThatRecordAReplayGivesTheOwnersState() {
        log(new LogRecord.Packed("pack", 1, 100, 2, List.of(), List.of(new LogRecord.PackEntry(TABLET, 1, 0, 100))));

        assertThat(replay().snapshot().encode()).isEqualTo(state.snapshot().encode());
    }

    @Test
    void withoutItTheShardIsRefusedUntilTheLossIsAccepted() {
        assertThatThrownBy(this::replay).hasMessageContaining(Keys.log(SHARD, 4) + " is missing");

        var salvage = new Repair(
                store, IcebergLake.forOneReading(store), _ -> CompletableFuture.completedFuture(List.of()), 0);
        Repair.Plan plan = salvage.plan();
        assertThat(plan.holed()).containsExactly(TABLE.name());
        salvage.accept(plan);

        assertThat(replay().find(TABLET).generations().unmerged())
                .singleElement()
                .satisfies(left -> {
                    assertThat(left.rows()).isEqualTo(2);
                    assertThat(left.logged())
                            .extracting(Generation.LoggedRows::rowCount)
                            .containsExactly(2);
                });
    }

    private ShardState replay() {
        return Futures.await(new Replay<>(ShardState::new, store, Runnable::run, 1).load(SHARD))
                .state();
    }

    private void log(LogRecord... records) {
        var object = new LogObject(SHARD.name(), state.position() + 1, 1, 0, List.of(records));
        state.apply(object);
        Futures.await(store.upload(Keys.log(SHARD, object.position()), object.encode()));
    }

    private static LogRecord.Append append(long offset, int rows) {
        RowBatchBuilder batch = RowBatch.builder(TABLE.schema());
        LongStream.range(0, rows).forEach(batch::addRow);
        return new LogRecord.Append(TABLET, "job", 1, offset, 0, 0, null, rows, BatchCodec.encode(batch.build()), null);
    }
}
