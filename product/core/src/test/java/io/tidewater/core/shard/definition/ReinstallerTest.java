package io.tidewater.core.shard.definition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.LossChecks;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Views;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A table's second tablet has been kept from its shard by the tombstone of another table with its id. */
class ReinstallerTest {
    private static final TableName NAME = TableName.parse("web.clicks");
    private static final TableDefinition TABLE =
            new TableDefinition(NAME, "id", 2, List.of(Schema.parse("id long")), List.of());
    private static final ShardId SHARD = ShardId.root(0, 1);

    @AutoClose
    private final ThreadScheduler loop = new ThreadScheduler("test", Throwable::printStackTrace);

    private final MemoryBucket bucket = new MemoryBucket();
    private final ObjectStore store = new RetryingStore(bucket, loop);
    private final ShardState state = new ShardState(Snapshot.empty(SHARD));

    @Test
    void aTabletThatAnotherTablesTombstoneKeptOutIsMadeWhenItIsUsed() {
        log(0, new LogRecord.Create(TABLE, new BaseTable("v0", null, null, false), 0));
        log(0, new LogRecord.Remove(TableName.parse("web.other"), TABLE.id(), 1, List.of()));
        log(1, new LogRecord.Claim("http://node", "run"));
        var env = new Environment(loop, loop, loop, loop, 1, store, null, null, null, null);
        var context = new ShardContext(
                state,
                env,
                new LossChecks(env),
                Settings.defaults(),
                new Counters(),
                home(),
                new Stalls(loop),
                () -> Duration.ZERO);

        use(new Reinstaller(context));
        assertThat(state.named(NAME, 1)).isNotNull();
    }

    private void use(Reinstaller reinstaller) {
        Futures.await(Futures.done()
                .thenComposeAsync(
                        _ -> reinstaller.before(
                                new Call.Compact(NAME, TABLE.id(), 1),
                                () -> CompletableFuture.completedFuture(new Reply.Done())),
                        loop));
    }

    private Caller home() {
        Reply view = new Views(state, store, state::writtenAtMillis, (_, _) -> false).tablet(state.named(NAME, 0));
        return new Caller() {
            @Override
            @SuppressWarnings("unchecked") // It is only asked to read the home.
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                return CompletableFuture.completedFuture((R) view);
            }
        };
    }

    private void log(long epoch, LogRecord record) {
        var object = new LogObject(SHARD.name(), state.position() + 1, epoch, 0, List.of(record));
        bucket.put(Keys.log(SHARD, object.position()), object.encode());
        state.apply(object);
    }
}
