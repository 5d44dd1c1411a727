package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.table.Namespaces;
import io.tidewater.core.format.TableFolders;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyLake;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An admin gives up on a change of a rule, and sets the value that the rule still has. */
class CorrectedRulesTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void theCorrectionDoesNotSucceedWhileTheMistakeCanStillTakeEffect() {
        var metadata = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX));
        var mistake = story.ask(story.owner(), allowing(true));
        story.untilHit(metadata);
        mistake.cancel(false);

        var correction = story.ask(story.owner(), allowing(false));
        story.pass(2);
        metadata.lift();
        story.pass(2);

        assertThat(story.await(correction)).hasFieldOrPropertyWithValue("code", ErrorCode.COMMIT_FORGOTTEN);
        assertThat(story.await(story.ask(story.owner(), allowing(false)))).isInstanceOf(Reply.Table.class);
        assertThat(isAllowed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMistakeThatArrivesAfterItsCorrectionChangesNothing(boolean ownerChanges) {
        Call<?> mistake = allowing(true);
        assertThat(story.await(story.ask(story.owner(), allowing(false)))).isInstanceOf(Reply.Table.class);
        if (ownerChanges) {
            story.restartOwner();
        }

        story.await(story.ask(story.owner(), mistake));

        assertThat(isAllowed()).isFalse();
    }

    @Test
    void aWritersReplacementThatWaitsBehindTheEndOfItsRightIsRefused() {
        story.await(story.ask(story.owner(), allowing(true)));
        story.await(story.ask(story.owner(), new Call.OpenTransaction(ORDERS, "job", 7, 0)));
        var metadata = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX));
        var revocation = story.ask(story.owner(), allowing(false));
        story.untilHit(metadata);

        String tableId = story.tablet(0).definition().id();
        var replacement = story.ask(
                story.owner(),
                new Call.CommitParts(ORDERS, tableId, "job", 7, 1, null, List.of(), "id >= 0", null, true));
        story.pass(2);
        metadata.lift();

        assertThat(story.await(revocation)).isInstanceOf(Reply.Table.class);
        assertThat(story.await(replacement)).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
    }

    @Test
    void changesThatChangeNothingShareTheirWritesToTheLog() {
        long before = story.state().position();

        story.await(Futures.all(Stream.generate(() -> story.ask(story.owner(), allowing(false)))
                .limit(300)
                .toList()));

        assertThat(story.state().position() - before).isLessThan(30);
    }

    @Test
    void aDroppedTablesStuckChangeHoldsUpNoNewTableOfItsName() {
        TableDefinition first = story.tablet(0).definition();
        var metadata = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX)
                .and(request -> request.key().startsWith(TableFolders.of(first).stem())));
        var stuck = story.ask(story.owner(), allowing(true));
        story.untilHit(metadata);
        story.await(story.client.drop(ORDERS));
        story.await(story.client.createTable(ORDERS, 1));

        var change = story.ask(story.owner(), allowing(true));
        story.pass(2);

        assertThat(stuck).isNotDone();
        assertThat(change).isCompletedWithValueMatching(Reply.Table.class::isInstance);
    }

    @Test
    void aDefaultThatIsAppliedAgainOverwritesAMistakeThatWasUnderWay() {
        var events = new TableName("shop", "events");
        var namespaces = new Namespaces(story.client.router(), story.client.host());
        var meant = new Retention.ByName("at", Duration.ofDays(30).toMillis());
        story.await(namespaces.setDefaultRetention("shop", meant));
        TableDefinition table = story.await(story.client.createTable(events, Rows.TIMED_SCHEMA, 1));
        assertThat(table.rules().retention()).isNotNull();
        var metadata = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX));
        var mistake =
                story.client.change(events, new DefinitionChange.SetRetention(new Retention.ByName("at", 30_000)));
        story.untilHit(metadata);

        var correction = namespaces.planRetention("shop", true).thenCompose(namespaces::apply);
        story.pass(2);
        metadata.lift();
        story.await(correction);
        story.await(mistake.exceptionally(_ -> null));

        assertThat(story.await(story.client.router().call(new Call.DescribeTable(events)))
                        .definition()
                        .rules()
                        .retention())
                .isEqualTo(table.rules().retention());
    }

    private Call<?> allowing(boolean allowed) {
        return new Call.ChangeTable(story.tablet(0).definition(), new DefinitionChange.AllowReplace(allowed), false);
    }

    private boolean isAllowed() {
        return story.tablet(0).definition().rules().writersMayReplace();
    }
}
