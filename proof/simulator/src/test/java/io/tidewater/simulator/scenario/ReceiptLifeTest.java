package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A receipt's files last until its time, whichever clock gave it and whichever deletes them. */
class ReceiptLifeTest {
    @AutoClose
    final Story story = new Story(Story.hasty().retention(Duration.ofSeconds(20)), 1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClockThatJumpsAheadDeletesNothingEarly(boolean storeTellsTheTime) {
        story.cluster.store().tellTheTime(storeTellsTheTime);
        String version = checkpoint();
        checkpoint();
        story.pass(2);

        setClocks(Duration.ofMinutes(10));
        story.pass(5);

        assertThat(story.cluster.store().objects().keySet()).contains(version);
        story.until(() -> !story.cluster.store().objects().containsKey(version));
    }

    @Test
    void aClockThatIsBehindKeepsWhatAnEarlierOwnerPromised() {
        String version = checkpoint();
        setClocks(Duration.ofMinutes(-10));
        story.restartOwner();
        checkpoint();
        story.pass(2);

        setClocks(Duration.ZERO);
        story.pass(3);

        assertThat(story.cluster.store().objects().keySet()).contains(version);
    }

    /** A look-up in the catalog has no receipt, and its reader too has the retention from when the version is replaced. */
    @Test
    void aClockThatHasLongBeenBehindDeletesNothingEarlyOnceItIsSetRight() {
        String version = checkpoint();
        setClocks(Duration.ofMinutes(-10));
        story.pass(30);
        checkpoint();
        story.pass(2);

        setClocks(Duration.ZERO);
        story.pass(10);

        assertThat(story.cluster.store().objects().keySet()).contains(version);
    }

    @Test
    void aClockThatIsBehindGivesTheWholeRetentionAndKeepsToIt() {
        setClocks(Duration.ofMinutes(-10));
        story.write(1);
        long asked = story.client.host().wallMillis();

        Receipt receipt = story.await(story.client.checkpoint(Story.ORDERS));

        assertThat(receipt.readableUntilMillis() - asked).isBetween(20_000L, 25_000L);
        String version = story.tablet(0).home().base().metadataKey();
        checkpoint();
        setClocks(Duration.ZERO);
        story.restartOwner();
        story.until(() -> story.client.host().wallMillis() >= receipt.readableUntilMillis());
        assertThat(story.cluster.store().objects().keySet()).contains(version);
    }

    @Test
    void aClockThatWasAheadKeepsWhatItPromised() {
        setClocks(Duration.ofMinutes(1));
        story.write(1);
        long asked = story.client.host().wallMillis();
        Receipt receipt = story.await(story.client.checkpoint(Story.ORDERS));
        String version = story.tablet(0).home().base().metadataKey();
        setClocks(Duration.ZERO);
        checkpoint();

        story.until(() -> story.client.host().wallMillis() >= receipt.readableUntilMillis());

        assertThat(receipt.readableUntilMillis() - asked).isBetween(20_000L, 25_000L);
        assertThat(story.cluster.store().objects().keySet()).contains(version);
    }

    @Test
    void aClockThatWasOnceYearsAheadHoldsUpNoLaterDeletion() {
        setClocks(Duration.ofDays(3650));
        story.open("opened in the future");
        setClocks(Duration.ZERO);
        String version = checkpoint();
        story.restartOwner();
        checkpoint();

        story.pass(70);

        assertThat(story.cluster.store().objects().keySet()).doesNotContain(version);
    }

    @ParameterizedTest
    @CsvSource({"3650, 0", "0, -3650"})
    void norDoesAHandOverBetweenClocksThatDiffer(int giversDays, int standbysDays) {
        var giver = story.owner();
        setClocks(Duration.ofDays(standbysDays));
        giver.setClockError(Duration.ofDays(giversDays));
        story.await(giver.stop());
        story.open("after the hand-over");
        setClocks(Duration.ZERO);
        String version = checkpoint();
        checkpoint();

        story.pass(70);

        assertThat(story.cluster.store().objects().keySet()).doesNotContain(version);
    }

    @Test
    void aLongRetentionThatWasLoweredKeepsItsOwnFilesAndNotTheLaterOnes() {
        restartWithRetention(Duration.ofMinutes(4));
        String promised = checkpoint();
        restartWithRetention(Duration.ofSeconds(20));
        String later = checkpoint();
        checkpoint();

        story.pass(10);
        assertThat(story.cluster.store().objects().keySet()).contains(promised, later);
        story.pass(60);
        assertThat(story.cluster.store().objects().keySet()).contains(promised).doesNotContain(later);
    }

    @Test
    @ExpectedToFail(
            value = "nothing shows which files an earlier owner's receipts reach",
            withExceptions = MultipleFailuresError.class)
    void aLongRetentionThatWasLoweredDoesNotKeepALaterFileThatOutlivesItsOwner() {
        restartWithRetention(Duration.ofMinutes(4));
        checkpoint();
        restartWithRetention(Duration.ofSeconds(20));
        String later = checkpoint();
        story.restartOwner();
        checkpoint();

        story.pass(70);

        assertSoftly(fault ->
                fault.assertThat(story.cluster.store().objects().keySet()).doesNotContain(later));
    }

    private void restartWithRetention(Duration retention) {
        story.cluster.setSettings(Story.hasty().retention(retention).build());
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);
        story.pass(10);
    }

    private String checkpoint() {
        story.write(1);
        story.checkpoint();
        return story.tablet(0).home().base().metadataKey();
    }

    private void setClocks(Duration error) {
        story.cluster.machines().forEach(machine -> machine.setClockError(error));
    }
}
