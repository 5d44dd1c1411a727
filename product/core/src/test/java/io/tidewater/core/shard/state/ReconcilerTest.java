package io.tidewater.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table's two tablets lie in two shards, and one of the two logs has lost its end. */
class ReconcilerTest {
    private static final TableName NAME = TableName.parse("web.clicks");
    private static final TableDefinition TABLE =
            new TableDefinition(NAME, "id", 2, List.of(Schema.parse("id long")), List.of());
    private static final TabletRef HOME = new TabletRef(NAME, "id", 0);
    private static final TabletRef AWAY = new TabletRef(NAME, "id", 1);
    private static final String STREAM = IntStream.range(0, 99)
            .mapToObj(i -> "s" + i)
            .filter(name -> HashSpace.tabletOf(name, 2) == 1)
            .findFirst()
            .orElseThrow();

    private final ShardState home = shardOf(HOME);
    private final ShardState away = shardOf(AWAY);

    @Test
    void aTabletThatLostPublishedMergesDropsTheirRowsAndNumbersOnFromThem() {
        create();
        appendAway();
        log(
                home,
                new LogRecord.Published(
                        HOME, "v0", base("v1"), List.of(new LogRecord.Span(1, 1, 3)), null, List.of(), List.of()));

        reconcile();

        assertThat(away.find(AWAY).generations().unmerged()).isEmpty();
        assertThat(away.find(AWAY).generations().open()).isEqualTo(4);
    }

    @Test
    void aHomeThatLostAVersionTakesTheTabletsNextMerge() {
        create();
        appendAway();
        log(away, new LogRecord.Seal(AWAY));
        log(away, new LogRecord.Merged(AWAY, new Merge(1, 1, 1, List.of(new DataFile("file", 1, 1, new byte[0]))), 0));
        log(away, new LogRecord.Retired(AWAY, 1));

        reconcile();

        assertThat(home.find(HOME).home().published()).containsExactly(0L, 0L);
        assertThat(away.find(AWAY).generations().merges()).containsExactly(new Merge(1, 1, 1, List.of()));
        assertThat(away.find(AWAY).streams().whyStopped(NAME, STREAM)).isPresent();
    }

    @Test
    void aLostTabletIsMadeAgain() {
        log(home, new LogRecord.Create(TABLE, base("v0"), 0));
        reconcile();
        assertThat(away.find(AWAY)).isNotNull();
    }

    @Test
    void aTabletWhoseHomeIsLostIsRemoved() {
        log(away, new LogRecord.Install(TABLE, 1, 0));
        reconcile();
        assertThat(away.tablets()).isEmpty();
    }

    @Test
    void anotherTablesTombstoneDoesNotDropASoundHome() {
        log(home, new LogRecord.Create(TABLE, base("v0"), 0));
        log(away, new LogRecord.Remove(TableName.parse("web.other"), TABLE.id(), 1, List.of()));
        reconcile();
        assertThat(home.find(HOME)).isNotNull();
        assertThat(away.find(AWAY)).isNotNull();
    }

    @Test
    void anotherTablesTombstoneDoesNotDropARestoredHome() {
        log(home, new LogRecord.Create(TABLE, base("v0"), 0));
        log(away, new LogRecord.Remove(TableName.parse("web.other"), TABLE.id(), 1, List.of()));

        assertThat(new Reconciler(List.of(home, away), Set.of(home.shard()), 0).vanished())
                .isEmpty();
        assertThat(home.find(HOME)).isNotNull();
    }

    @Test
    void aDropThatTheHomeLostIsFinishedIfATabletWithRowsWasRemoved() {
        create();
        var span = new LogRecord.Span(1, 1, 1);
        log(home, new LogRecord.Published(HOME, "v0", base("v1"), List.of(span), null, List.of(), List.of()));
        log(away, new LogRecord.Remove(NAME, TABLE.id(), 1, List.of()));

        assertThat(new Reconciler(List.of(home, away), Set.of(home.shard()), 0).vanished())
                .containsExactly(NAME);
    }

    private void reconcile() {
        var _ = new Reconciler(List.of(home, away), Set.of(), 0);
    }

    private void create() {
        log(home, new LogRecord.Create(TABLE, base("v0"), 0));
        log(away, new LogRecord.Install(TABLE, 1, 0));
    }

    private void appendAway() {
        log(away, new LogRecord.Open(AWAY, STREAM, "writer", 0));
        log(away, new LogRecord.Append(AWAY, STREAM, 1, 0, 1, 0, null, 1, new byte[1], null));
    }

    private static ShardState shardOf(TabletRef tablet) {
        return new ShardState(Snapshot.empty(new ShardMap(2).shardAt(HashSpace.positionOf(NAME, tablet.index()))));
    }

    private static void log(ShardState state, LogRecord record) {
        var object = new LogObject(state.shard().name(), state.position() + 1, 0, 0, List.of(record));
        assertThat(state.apply(object).getFirst()).isNotInstanceOf(Outcome.Refused.class);
    }

    private static BaseTable base(String key) {
        return new BaseTable(key, null, null, false);
    }
}
