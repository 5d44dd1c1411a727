package io.tidewater.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class AgendaTest {
    private static final ShardId SHARD = ShardId.root(0, 1);

    private final ShardState state = new ShardState(Snapshot.empty(SHARD));
    private Agenda agenda = new Agenda(state);

    @Test
    void aNewOwnerLooksAtEveryTabletOnceInTheManifestsOrder() {
        List.of("c", "a", "b").forEach(this::create);
        agenda = new Agenda(state);

        assertThat(round(0, Map.of())).containsExactly("c", "a", "b");
        assertThat(round(1_000_000, Map.of())).isEmpty();
    }

    @Test
    void anIdleTabletIsLookedAtAgainOnlyOnceTheLogChangesIt() {
        List.of("a", "b", "c").forEach(this::create);
        round(0, Map.of());

        seal("c");
        seal("a");
        seal("c");

        assertThat(round(1, Map.of())).containsExactly("a", "c");
        assertThat(round(2, Map.of())).isEmpty();
    }

    @Test
    void onlyTheFirstRowsOfAGenerationBringALook() {
        create("a");
        var tablet = new TabletRef(name("a"), "a", 0);
        log(new LogRecord.Open(tablet, "job", "writer", 0, false));
        round(0, Map.of());
        LongConsumer append = offset ->
                log(new LogRecord.Append(tablet, "job", 1, offset, 0, 0, null, 1, new byte[] {1, 1, 1}, null));

        append.accept(0);
        assertThat(round(1, Map.of())).containsExactly("a");
        append.accept(1);
        assertThat(round(2, Map.of())).isEmpty();
        seal("a");
        round(3, Map.of());
        append.accept(2);

        assertThat(round(4, Map.of())).containsExactly("a");
        assertThat(state.rowsAdded()).isEqualTo(3);
        assertThat(state.lastGrown()).as("of the last object alone").isEmpty();
    }

    @Test
    void aTabletIsLookedAtWhenItsLatestTimeHasCome() {
        List.of("a", "b", "c").forEach(this::create);
        round(0, Map.of("a", 50L, "b", 100L, "c", Agenda.NEXT_ROUND));
        seal("a");

        assertThat(round(0, Map.of("a", 200L))).containsExactly("a", "c");
        assertThat(round(99, Map.of())).isEmpty();
        assertThat(round(100, Map.of())).containsExactly("b");
        assertThat(round(5000, Map.of())).containsExactly("a");
    }

    @Test
    void aClockThatGoesBackDelaysNothing() {
        List.of("waiting", "idle").forEach(this::create);
        round(1000, Map.of("waiting", 2000L));

        assertThat(round(999, Map.of())).containsExactly("waiting");
    }

    @Test
    void aRemovedTabletIsShownOnceAndThenLetGo() {
        create("a");
        round(0, Map.of("a", 100L));
        log(new LogRecord.Remove(name("a"), "a", 0, List.of()));

        assertThat(round(1, Map.of("a", Agenda.NEXT_ROUND))).containsExactly("a");
        assertThat(round(100, Map.of())).isEmpty();
    }

    private List<String> round(long nowMillis, Map<String, Long> nextLooks) {
        var seen = new ArrayList<String>();
        agenda.round(nowMillis, tablet -> {
            seen.add(tablet.definition().id());
            return nextLooks.getOrDefault(seen.getLast(), Agenda.WHEN_CHANGED);
        });
        return seen;
    }

    private void create(String table) {
        var definition = new TableDefinition(name(table), table, 1, List.of(Schema.parse("id long")), List.of());
        log(new LogRecord.Create(definition, new BaseTable("v0", null, null, false), 0));
    }

    private void seal(String table) {
        log(new LogRecord.Seal(new TabletRef(name(table), table, 0)));
    }

    private void log(LogRecord record) {
        state.apply(new LogObject(SHARD.name(), state.position() + 1, 0, 0, List.of(record)));
        agenda.noteChanges();
    }

    private static TableName name(String table) {
        return TableName.parse("web." + table);
    }
}
