package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.TableFolders;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Rule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Somebody waits for a delete, and nobody for maintenance. */
class RemovalQueueTest {
    @Test
    void aSmallDeleteDoesNotWaitForAnotherTablesRewrite() {
        try (var story = new Story()) {
            story.write(1);
            story.checkpoint();
            List<TableName> others = tablesWithARow(story, 8);
            var rewrite = holdFilesOf(story, List.of(ORDERS));
            story.await(story.client.addColumn(ORDERS));
            story.untilHit(rewrite);

            assertSoonEmptied(story, others);
            rewrite.lift();
        }
    }

    @Test
    void norForTheMemoryThatOtherShardsRewritesHoldThoughItsOwnTablesRewriteIsQueued() {
        try (var story = new Story(Story.hasty().shards(12), 1)) {
            List<TableName> tables = tablesWithARow(story, 40);
            List<TableName> emptied = tables.subList(30, 40);
            var rewrites = holdFilesOf(story, tables.subList(0, 30));
            tables.subList(0, 30).forEach(table -> story.await(story.client.addColumn(table)));
            story.untilHit(rewrites);
            story.pass(10);
            assertThat(rewrites.hits()).as("two on each node").isGreaterThanOrEqualTo(6);
            emptied.forEach(table -> story.await(story.client.addColumn(table)));
            story.pass(15); // for which a rewrite is put off

            assertSoonEmptied(story, emptied);
            rewrites.lift();
        }
    }

    @Test
    void aDeleteThatGivesWayToABurstDoesNotKeepTheWorkerThatItNeeds() {
        try (var story = new Story(Story.hasty().workers(1), 1)) {
            story.write(1);
            story.checkpoint();
            List<TableName> others = tablesWithARow(story, 16);
            others.forEach(
                    table -> story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(1))));
            var finish = story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE));
            var burst = holdFilesOf(story, others);
            others.subList(0, 2).forEach(story.client::checkpoint);
            story.pass(1);
            var deleted = finish.get();
            story.pass(1);
            var later =
                    others.subList(2, 16).stream().map(story.client::checkpoint).toList();
            story.pass(1);

            burst.lift();
            story.pass(5);

            assertThat(later).allSatisfy(checkpoint -> assertThat(checkpoint).isCompleted());
            assertThat(deleted).isCompletedWithValue(1L);
        }
    }

    private static Rule<?, ?> holdFilesOf(Story story, List<TableName> tables) {
        List<String> stems = tables.stream()
                .map(table -> story.cluster.auditors().history().tablet(table, 0))
                .map(home -> TableFolders.of(home.definition()).stem())
                .toList();
        return story.hold(
                uploading(ToyLake.DATA_SUFFIX).and(request -> stems.stream().anyMatch(request.key()::startsWith)));
    }

    private static List<TableName> tablesWithARow(Story story, int count) {
        List<TableName> tables = IntStream.range(0, count)
                .mapToObj(n -> new TableName("shop", "t" + n))
                .toList();
        for (TableName table : tables) {
            story.await(story.client.createTable(table, 1));
            story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(1)));
            story.await(story.client.checkpoint(table));
        }
        return tables;
    }

    private static void assertSoonEmptied(Story story, List<TableName> tables) {
        var deletes = tables.stream()
                .map(table -> story.client.delete(table, 0, Integer.MAX_VALUE))
                .toList();
        story.pass(20);
        assertThat(deletes).allSatisfy(delete -> assertThat(delete).isCompleted());
    }
}
