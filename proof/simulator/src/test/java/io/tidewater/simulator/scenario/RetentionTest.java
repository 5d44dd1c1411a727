package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.client.table.Namespaces;
import io.tidewater.client.table.Tables;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Rule;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At every step, the auditors fail a row that goes before it has expired by the true time, under the rule of that moment. */
class RetentionTest {
    private static final TableName EVENTS = new TableName("logs", "events");
    private static final int ROWS = 60;
    private static final long FOR_EVER = 1_000_000;

    @AutoClose
    final Story story = new Story(Story.hasty().shards(2), 1);

    private final Tables tables = new Tables(story.client.router(), story.client.host());
    private long keepSeconds = FOR_EVER;

    @Test
    void anIdleTableLosesEachRowSoonAfterItExpiresWhileOwnersDie() {
        long first = fill();
        keep(40);

        for (int round = 0; rows() > 0; round++) {
            story.pass(7);
            if (round % 3 == 0) {
                Machine owner = story.cluster.ownerOf(EVENTS, 0).orElseThrow();
                owner.kill();
                story.pass(3);
                owner.start();
            }
            // A grace of 10 s, a look every 2.5 s, and a takeover.
            long mustBeGone = Math.clamp(secondsAfter(first) - 40 - 20, 0, ROWS);
            assertThat((long) rows()).isLessThanOrEqualTo(ROWS - mustBeGone);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void noRowGoesEarlyThoughEveryNodesClockIsAnHourWrong(int hours) {
        fill();
        story.cluster.machines().forEach(machine -> machine.setClockError(Duration.ofHours(hours)));
        keep(200);

        story.pass(30);

        assertThat(rows()).isEqualTo(ROWS);
        story.cluster.machines().forEach(machine -> machine.setClockError(Duration.ZERO));
        story.await(tables.change(EVENTS, new DefinitionChange.SetRetention(null)));
    }

    @Test
    void aRoundThatIsUnderWayRemovesNothingOnceTheRetentionIsLonger() {
        fill();
        var pieces = holdPieces();
        keep(20);
        story.untilHit(pieces);

        keep(FOR_EVER);
        pieces.lift();
        story.pass(10);

        assertThat(rows()).isEqualTo(ROWS);
    }

    @Test
    void anExpiryThatARenameEndsBeginsAgainWithoutWaitingForTheNextLook() {
        long first = fill();
        story.pass(550);
        var pieces = holdPieces();
        var ahead = story.client.delete(EVENTS, first, first);
        story.untilHit(pieces);
        keep(480);
        story.pass(1);

        story.await(tables.change(EVENTS, new DefinitionChange.RenameColumn("at", "seen")));
        pieces.lift();
        story.await(ahead);
        // Looks are 30 s apart.
        story.pass(10);

        assertThat(rows()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aNewRetentionTakesUnmergedRowsWithoutWaitingForTheNextLook(int tablets) {
        story.await(tables.create(EVENTS, Rows.TIMED_SCHEMA, tablets, List.of()));
        var _ = story.cluster.auditors().ledger().removals().ask(EVENTS, id -> secondsAfter(id) >= keepSeconds, null);
        story.pass(550);
        String stream = IntStream.range(0, 99)
                .mapToObj(n -> "s" + n)
                .filter(name -> HashSpace.tabletOf(name, tablets) == tablets - 1)
                .findFirst()
                .orElseThrow();
        story.await(story.await(story.client.open(EVENTS, stream)).append(ROWS));

        keep(480);
        // Looks are 30 s apart.
        story.pass(10);

        assertThat(rows()).isZero();
    }

    @Test
    void aDefaultIsCopiedAtCreationAndFollowsItsColumn() {
        var namespaces = new Namespaces(story.client.router(), story.client.host());
        story.await(namespaces.setDefaultRetention("logs", new Retention.ByName("at", 20_000)));
        keepSeconds = 20;
        fill();
        story.await(namespaces.setDefaultRetention("logs", new Retention.ByName("at", 1_000)));
        story.await(tables.change(EVENTS, new DefinitionChange.RenameColumn("at", "seen \"at\"")));

        var drop = tables.change(EVENTS, new DefinitionChange.DropColumn("`seen \"at\"`"));
        story.until(drop::isDone);

        assertThat(drop.exceptionNow()).hasMessageContaining("retention goes by it");
        story.until(() -> story.count(Counters.Count.EXPIRED_ROWS) == ROWS);
    }

    private Rule<?, ?> holdPieces() {
        return story.hold(request -> request.puts()
                && request.key().startsWith(TableFolders.ALL)
                && !request.key().endsWith(ToyLake.METADATA_SUFFIX));
    }

    /** Gives the first row's id. */
    @Test
    void rowsExpireFromMergesThatNobodyHasAskedFor() {
        try (var lazy = new Story(Story.hasty().mergeBytes(1).mergeAge(Duration.ofDays(1000)), 1)) {
            var itsTables = new Tables(lazy.client.router(), lazy.client.host());
            lazy.await(itsTables.create(EVENTS, Rows.TIMED_SCHEMA, 1, List.of()));
            var _ = lazy.cluster.auditors().ledger().removals().ask(EVENTS, _ -> true, null);
            lazy.await(itsTables.change(EVENTS, new DefinitionChange.SetRetention(new Retention.ByName("at", 20_000))));
            lazy.pass(5);
            lazy.await(lazy.await(lazy.client.open(EVENTS, "s")).append(5));
            lazy.pass(60);

            assertThat(lazy.await(lazy.client.scan(EVENTS, false))).isZero();
        }
    }

    private long fill() {
        story.await(tables.create(EVENTS, Rows.TIMED_SCHEMA, 2, List.of()));
        var _ = story.cluster.auditors().ledger().removals().ask(EVENTS, id -> secondsAfter(id) >= keepSeconds, null);
        story.await(story.await(story.client.open(EVENTS, "s")).append(ROWS));
        story.await(story.client.checkpoint(EVENTS));
        return story.await(story.client.idsIn(EVENTS))[0];
    }

    private void keep(long seconds) {
        keepSeconds = Math.min(keepSeconds, seconds);
        story.await(
                tables.change(EVENTS, new DefinitionChange.SetRetention(new Retention.ByName("at", seconds * 1000))));
        keepSeconds = seconds;
    }

    private long secondsAfter(long id) {
        return Duration.between(
                        Rows.timeOf(id),
                        Instant.ofEpochMilli(Host.FIRST_WALL_MILLIS).plusNanos(story.world.nowNanos()))
                .toSeconds();
    }

    private int rows() {
        return story.await(story.client.scan(EVENTS, false));
    }
}
