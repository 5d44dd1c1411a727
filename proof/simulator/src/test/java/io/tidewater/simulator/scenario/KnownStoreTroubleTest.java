package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.layout.TableFolders;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in which trouble with a part of the store reaches further, or lasts longer, than it need. */
class KnownStoreTroubleTest {
    private static final Duration AMPLE = Duration.ofMinutes(2);

    @Test
    @ExpectedToFail(value = "new files go to an added bucket that is down", withExceptions = AssertionError.class)
    void tablesWithNothingInALostAddedBucketFinishTheirCheckpoints() {
        try (var story = new Story()) {
            List<TableName> tables = IntStream.range(0, 24)
                    .mapToObj(i -> new TableName("shop", "t" + i))
                    .toList();
            tables.forEach(table -> story.await(story.client.createTable(table, 1)));
            story.cluster.store().addBucket();
            story.pass(60);
            story.when(request -> request.key().matches(TableFolders.ALL + "\\w+-2/.*"), Fate.FAILS);

            var checkpoints = tables.stream()
                    .map(table -> story.client
                            .open(table, "job")
                            .thenCompose(writer -> writer.append(1))
                            .thenCompose(_ -> story.client.checkpoint(table)))
                    .toList();
            story.world.runFor(AMPLE);

            assertThat(checkpoints.stream().filter(CompletableFuture::isDone).count())
                    .as("checkpoints that ended")
                    .isEqualTo(tables.size());
        }
    }

    @Test
    @ExpectedToFail(value = "K31: nothing sweeps again after the last sweep", withExceptions = AssertionError.class)
    void anUploadThatLandsLongAfterItsNodeDiedIsDeleted() {
        var story = new Story();
        story.write(1);
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(late);
        late.stopMatching();
        story.restartOwner();
        story.await(checkpoint);
        story.pass(120);
        List<String> live = dataFilesIn(story);

        late.lift();
        story.pass(180);

        assertThat(dataFilesIn(story)).as("files after 180 retention periods").isEqualTo(live);
    }

    private static List<String> dataFilesIn(Story story) {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.endsWith(ToyLake.DATA_SUFFIX))
                .toList();
    }
}
