package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Holder;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deletes and replacements that meet lagging tablets, takeovers, rivals and clients that go away. */
class RemovingRowsTest {
    @AutoClose
    final Story story = new Story(Story.hasty(), 2);

    @Test
    void laterRowsStayThoughTheyWaitForTheSameMergeAndTheOwnerChanges() {
        story.writeTo(0, 3);
        story.writeTo(1, 4);
        var files = story.hold(Story.uploading(ToyLake.DATA_SUFFIX));
        var finish = story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE));
        story.writeTo(0, 10);
        story.writeTo(1, 20);
        story.await(story.client.seal(ORDERS));

        story.restartOwner();
        files.lift();

        assertThat(story.await(finish.get())).isEqualTo(7);
        assertThat(story.rows()).isEqualTo(30);
    }

    @Test
    void aLaggingTabletHoldsUpNoOtherAndLosesOnlyItsEarlierRows() {
        story.writeTo(1, 4);
        var lagging = story.hold(
                Story.uploading(ToyLake.DATA_SUFFIX).and(request -> ToyLake.idsIn(request.bytes()).length == 4));
        var finish = story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE));
        story.writeTo(0, 10);
        story.await(story.client.seal(ORDERS));
        story.until(() -> story.tablet(0).home().published().getFirst() == 1);

        lagging.lift();

        assertThat(story.await(finish.get())).isEqualTo(4);
        assertThat(story.tablet(0).cuts().entries().getFirst().stragglers()).hasSize(1);
        assertThat(story.rows()).isEqualTo(10);
    }

    @Test
    void aNewOwnerCarriesTheCutOfAClientThatHasGone() {
        Client leaver = story.newClient();
        var placed = story.hold(story.logging(LogRecord.Placed.class));
        leaver.delete(ORDERS, 0, Long.MAX_VALUE);
        story.untilHit(placed);
        leaver.host().kill();
        story.restartOwner();
        placed.lift();

        story.writeTo(1, 5);
        story.checkpoint();

        assertThat(story.rowsInBase()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"0, 8", "-8, 0"})
    void aWrongClockDoesNotMakeOneDeleteEndAnother(int daysWrongAtFirst, int daysWrongLater) {
        story.cluster.machines().forEach(machine -> machine.setClockError(Duration.ofDays(daysWrongAtFirst)));
        story.writeTo(0, 3);
        var finish = story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE));

        story.cluster.machines().forEach(machine -> machine.setClockError(Duration.ofDays(daysWrongLater)));
        story.await(story.client.beginDelete(ORDERS, 0, 0));

        assertThat(story.await(finish.get())).isEqualTo(3);
    }

    @Test
    void anAbandonedDeleteStopsAndCanBeRunAgain() {
        story.writeTo(0, 5);
        story.checkpoint();
        Client leaver = story.newClient();
        var files = story.hold(Story.uploading(ToyLake.DATA_SUFFIX));
        leaver.delete(ORDERS, 0, Long.MAX_VALUE);
        story.untilHit(files);
        leaver.host().kill();
        story.pass(15);
        files.lift();
        story.pass(15);

        assertThat(story.rows()).isEqualTo(5);
        assertThat(story.await(story.client.delete(ORDERS, 0, Long.MAX_VALUE))).isEqualTo(5);
        assertThat(story.await(story.client.delete(ORDERS, 0, Long.MAX_VALUE))).isZero();
    }

    @Test
    void theCountOutlivesAChangeOfOwner() {
        for (int file = 0; file < 3; file++) {
            story.writeTo(0, 2);
            story.checkpoint();
        }
        CompletableFuture<Long> deleted = story.client.delete(ORDERS, 0, Long.MAX_VALUE);
        story.until(() -> story.tablet(0).cuts().entries().stream().anyMatch(cut -> cut.rows() == 4));

        story.restartOwner();

        assertThat(story.await(deleted)).isEqualTo(6);
    }

    @Test
    void anIdleTableLosesEveryCopyEvenUnderANewOwner() {
        story.writeTo(0, 5);
        story.await(story.client.delete(ORDERS, 0, Long.MAX_VALUE));
        long end = story.state().position();
        story.restartOwner();

        story.pass(15);

        assertThat(story.cluster.store().objects().entrySet())
                .noneMatch(object -> object.getKey().endsWith(ToyLake.DATA_SUFFIX) && object.getValue().length > 0);
        assertThat(story.cluster.auditors().garbage()).isEmpty();
        assertThat(story.cluster.auditors().history().startOf(story.state().shard()))
                .isGreaterThanOrEqualTo(end);
    }

    @Test
    void aDeleteWaitsForABurstToPass() {
        story.writeTo(0, 5);
        story.checkpoint();
        var finish = story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE));
        List<TableName> others = IntStream.range(0, 40)
                .mapToObj(i -> new TableName("shop", "t" + i))
                .toList();
        story.await(Futures.all(others.stream()
                .map(table -> story.client
                        .createTable(table, 1)
                        .thenCompose(_ -> story.client.open(table, "job"))
                        .thenCompose(writer -> writer.append(1)))
                .toList()));
        var burst = story.hold(
                Story.uploading(ToyLake.DATA_SUFFIX).and(request -> ToyLake.idsIn(request.bytes()).length == 1));
        others.forEach(story.client::checkpoint);
        story.pass(1);

        CompletableFuture<Long> deleted = finish.get();
        story.pass(3);

        assertThat(deleted).isNotDone();
        burst.lift();
        assertThat(story.await(deleted)).isEqualTo(5);
    }

    @Test
    void aVersionThatGoesWhileARoundReadsItIsNoDamage() {
        story.writeTo(0, 5);
        story.checkpoint();
        String version = story.tablet(0).home().base().metadataKey();
        var reads = new AtomicInteger();
        var finish = story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE));
        var slow = story.hold(request -> request.key().equals(version) && reads.getAndIncrement() == 0);
        CompletableFuture<Long> deleted = finish.get();
        story.untilHit(slow);

        story.writeTo(0, 1);
        story.checkpoint();
        var again = story.hold(request -> request.key().equals(version) && request.verb() == StoreRequest.Verb.GET);
        story.until(() -> !story.cluster.store().objects().containsKey(version));
        slow.lift();
        again.lift();

        assertThat(story.await(deleted)).isEqualTo(5);
    }

    @Test
    void ofTwoRivalReplacementsOnlyOnesRowsStay() {
        story.writeTo(0, 3);
        story.writeTo(1, 4);
        Holder one = open("one");
        Holder other = open("other");

        story.await(Futures.allOf(one.replace(10, 0), other.replace(20, 0)));

        assertThat(story.rows()).isIn(10, 20);
    }

    @Test
    void aReplacementWhoseReplyIsLostIsNotMadeAgain() {
        Client job = story.newClient();
        CompletableFuture<Long> committed =
                story.await(Holder.open(story.cluster, job, ORDERS, "job")).replace(2, 0);
        story.until(() -> story.tablet(0).transactions().named("job").commits() == 1);
        job.host().pause();
        story.restartOwner();
        story.writeTo(1, 4);
        assertThat(committed).isNotDone();

        job.host().wake();

        assertThat(story.await(committed)).isEqualTo(1);
        assertThat(story.rows()).isEqualTo(6);
    }

    @Test
    void aReplacementThatIsFencedMidwayRemovesNothing() {
        story.writeTo(0, 5);
        story.checkpoint();
        var version = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX));
        CompletableFuture<Long> committed = open("job").replace(1, 2);
        story.untilHit(version);

        open("job");
        version.lift();

        assertThatThrownBy(() -> story.await(committed)).hasMessageContaining("opened by another holder");
        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void aReplacementOfWhatWasReadSparesARowThatArrivesWhileItsVersionIsMade() {
        story.writeTo(0, 5);
        Holder job = open("job");
        Receipt read = story.await(story.client.checkpoint(ORDERS));
        var version = story.hold(Story.uploading(ToyLake.METADATA_SUFFIX));
        CompletableFuture<Long> committed = job.replace(2, 0, read);
        story.untilHit(version);

        story.writeTo(1, 1);
        version.lift();

        story.await(committed);
        assertThat(story.rows()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1, false, 6", "0, true, 4", "1, true, 5"})
    void aReplacementOfWhatWasReadFailsAfterALateRowOrAnErasure(int late, boolean erased, int left) {
        try (var patient = new Story(Story.hasty().retention(Duration.ofSeconds(20)), 2)) {
            patient.writeTo(0, 5);
            Holder job = patient.await(Holder.open(patient.cluster, patient.newClient(), ORDERS, "job"));
            Receipt read = patient.await(patient.client.checkpoint(ORDERS));
            long first = Arrays.stream(patient.await(patient.client.idsIn(ORDERS)))
                    .min()
                    .orElseThrow();
            patient.writeTo(1, late);
            if (erased) {
                patient.await(patient.client.delete(ORDERS, first, first));
            }

            assertThatThrownBy(() -> patient.await(job.replace(2, 0, read)))
                    .hasMessageContaining("since the job read them");
            assertThat(patient.rows()).isEqualTo(left);

            Holder again = patient.await(Holder.open(patient.cluster, patient.newClient(), ORDERS, "job"));
            patient.await(again.replace(2, 0, patient.await(patient.client.checkpoint(ORDERS))));
            assertThat(patient.rows()).isEqualTo(2);
        }
    }

    private Holder open(String name) {
        return story.await(Holder.open(story.cluster, story.newClient(), ORDERS, name));
    }
}
