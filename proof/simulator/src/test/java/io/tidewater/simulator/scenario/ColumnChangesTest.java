package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Definitions that change while calls are late, repeated or cut off. */
class ColumnChangesTest {
    @AutoClose
    final Story story = new Story(Story.hasty(), 2);

    @Test
    void aReplacedColumnRefusesNewRowsEvenAfterARestart() {
        List.of("x", "y").forEach(name -> story.await(story.client.addColumn(ORDERS, name)));
        Client.Writer writer = story.open("job");
        story.await(writer.append(3));
        change(new DefinitionChange.DropColumn("x"));
        story.await(writer.append(2));
        story.await(story.client.addColumn(ORDERS, "x"));
        story.restartOwner();

        assertThat(refusalOf(writer.append(1))).isEqualTo(ErrorCode.SCHEMA_CONFLICT);
        story.await(story.open("job").append(1));
        assertThat(story.rows()).isEqualTo(6);
    }

    @Test
    void lateCopiesDoNothingToAnotherColumnOfTheName() {
        TableDefinition first = story.await(story.client.addColumn(ORDERS, "x")).definition();
        var rename = new Call.ChangeTable(first, new DefinitionChange.RenameColumn("x", "y"), false);
        var drop = new Call.ChangeTable(send(rename), new DefinitionChange.DropColumn("y"), false);
        send(drop);
        story.await(story.client.addColumn(ORDERS, "x"));
        TableDefinition last = story.await(story.client.addColumn(ORDERS, "y")).definition();

        assertThat(List.of(send(drop), send(rename))).containsOnly(last);
        assertThat(last.schema().field("x").id())
                .isGreaterThan(first.schema().field("x").id());
    }

    @Test
    void anIdThatWasNeverUsedIsKept() {
        TableDefinition before =
                story.await(story.client.addColumn(ORDERS, "x")).definition();
        TableDefinition now = change(new DefinitionChange.DropColumn("x"));
        Schema wanted = before.schema().addColumn("y", Type.LONG).dropColumn("x");

        var alter = new Call.AlterTable(ORDERS, now.id(), now.schemaId(), wanted);

        assertThat(story.await(story.client.router().call(alter)).definition().schema())
                .isEqualTo(wanted);
    }

    @Test
    void aDropIsRefusedIfItsColumnWasRenamedOnTheWay() {
        TableDefinition read = story.await(story.client.addColumn(ORDERS, "x")).definition();
        change(new DefinitionChange.RenameColumn("x", "kept"));

        var drop = new Call.ChangeTable(read, new DefinitionChange.DropColumn("x"), false);

        assertThat(refusalOf(story.client.router().call(drop))).isEqualTo(ErrorCode.SCHEMA_CONFLICT);
    }

    @Test
    void changesThatRaceWhileTheHomeRestartsAreEachMadeOnce() {
        List.of("a", "b", "c").forEach(name -> story.await(story.client.addColumn(ORDERS, name)));
        story.write(3);
        var stuck = story.hold(story.logging(LogRecord.Installed.class));
        var changes = Stream.of(
                        new DefinitionChange.RenameColumn("a", "x"),
                        new DefinitionChange.DropColumn("b"),
                        new DefinitionChange.RenameColumn("c", "z"))
                .map(change -> story.client.change(ORDERS, change))
                .toList();
        story.untilHit(stuck);
        stuck.lift();
        story.restartOwner();

        changes.forEach(story::await);

        for (int tablet = 0; tablet < 2; tablet++) {
            assertThat(story.tablet(tablet).definition().schema().names()).containsExactly("id", "width", "x", "z");
            assertThat(story.tablet(tablet).definition().schemaId()).isEqualTo(6);
        }
        assertThat(story.rows()).isEqualTo(3);
    }

    @Test
    void aLateCopyDoesNotTurnGainingOnAgain() {
        var on = new Call.ChangeTable(story.tablet(0).definition(), new DefinitionChange.GainColumns(true), false);
        send(on);
        change(new DefinitionChange.GainColumns(false));

        assertThat(refusalOf(story.client.router().call(on))).isEqualTo(ErrorCode.COMMIT_FORGOTTEN);
        assertThat(story.await(bring("x")).definition().schemaId()).isZero();
    }

    @Test
    void writersPastTheRateWaitAndShareASchemaThoughTheHomeRestarts() {
        change(new DefinitionChange.GainColumns(true));
        IntStream.range(0, 10).forEach(n -> story.await(bring("early" + n)));
        var late = IntStream.range(0, 30).mapToObj(n -> bring("late" + n % 20)).toList();
        story.pass(1);
        assertThat(late).noneMatch(CompletableFuture::isDone);

        late.forEach(story::await);
        assertThat(story.tablet(1).definition().schemaId()).isEqualTo(11);

        var last = bring("last");
        story.pass(1);
        story.restartOwner();
        assertThat(story.await(last).definition().schema().size()).isEqualTo(33);
        story.write(3);
        assertThat(story.rows()).isEqualTo(3);
    }

    @Test
    void aPartitioningReachesEveryTabletAndFollowsARename() {
        story.write(3);
        var stuck = story.hold(story.logging(LogRecord.Installed.class));
        var changed = story.client.change(ORDERS, new DefinitionChange.PartitionBy(List.of("bucket(4, width)")));
        story.untilHit(stuck);
        stuck.lift();
        story.restartOwner();
        story.await(changed);
        change(new DefinitionChange.RenameColumn("width", "w"));
        story.pass(5);
        story.restartOwner();

        assertThat(story.rows()).isEqualTo(3);
        assertThat(story.tablet(1).definition()).isEqualTo(story.tablet(0).definition());
        assertThat(story.tablet(1).definition().partitionBy()).containsExactly("bucket(4, w)");
    }

    @Test
    void rowsWithAndWithoutNullsSurviveARestartDuringTheChange() {
        Client.Writer old = story.open("old");
        story.await(old.append(3));
        var allow = new Call.ChangeTable(story.tablet(0).definition(), new DefinitionChange.AllowNull("width"), false);
        change(new DefinitionChange.RenameColumn("width", "w"));
        var stuck = story.hold(story.logging(LogRecord.Installed.class));
        var allowed = story.client.router().call(allow);
        story.untilHit(stuck);
        stuck.lift();
        story.restartOwner();
        story.await(allowed);

        story.await(story.open("new").append(6));
        story.await(old.append(3));
        story.restartOwner();

        assertThat(story.rows()).isEqualTo(12);
        assertThat(send(allow)).isEqualTo(story.tablet(1).definition());
        assertThat(story.tablet(1).definition().schemas()).hasSize(3).last().hasToString("id long not null, w int");
    }

    @Test
    void noColumnIsMadeOptionalWhileNodesOfTheLastReleaseMayServe() {
        try (var early = Story.atLevel(Levels.LOWEST, Story.hasty(), 1)) {
            var allowed = early.client.change(ORDERS, new DefinitionChange.AllowNull("width"));
            early.until(allowed::isDone);

            assertThat(TidewaterException.from(allowed.exceptionNow())).hasMessageContaining("needs level 5");
            assertThat(early.tablet(0).definition().schemaId()).isZero();
        }
    }

    private CompletableFuture<Reply.Table> bring(String column) {
        return story.client
                .router()
                .call(new Call.BringColumns(story.tablet(0).definition().upTo(0), Schema.parse(column + " long")));
    }

    private TableDefinition change(DefinitionChange change) {
        return story.await(story.client.change(ORDERS, change)).definition();
    }

    private TableDefinition send(Call.ChangeTable call) {
        return story.await(story.client.router().call(call)).definition();
    }

    private ErrorCode refusalOf(CompletableFuture<?> call) {
        story.until(call::isDone);
        return TidewaterException.from(call.exceptionNow()).code();
    }
}
