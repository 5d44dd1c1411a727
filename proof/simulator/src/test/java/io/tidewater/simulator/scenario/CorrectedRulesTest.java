package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.simulator.lake.ToyLake;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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

    @Test
    @ExpectedToFail(
            value = "A change that changes nothing raises no revision",
            withExceptions = MultipleFailuresError.class)
    void aMistakeThatArrivesAfterItsCorrectionChangesNothing() {
        Call<?> mistake = allowing(true);
        assertThat(story.await(story.ask(story.owner(), allowing(false)))).isInstanceOf(Reply.Table.class);

        story.await(story.ask(story.owner(), mistake));

        assertSoftly(fault -> fault.assertThat(isAllowed()).isFalse());
    }

    private Call<?> allowing(boolean allowed) {
        return new Call.ChangeTable(story.tablet(0).definition(), new DefinitionChange.AllowReplace(allowed), false);
    }

    private boolean isAllowed() {
        return story.tablet(0).definition().rules().writersMayReplace();
    }
}
