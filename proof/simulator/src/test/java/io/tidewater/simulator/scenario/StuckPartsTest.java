package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Holder;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StuckPartsTest {
    @AutoClose
    private final Story story =
            new Story(Story.hasty().shards(1).shardsPerNode(0).memoryBytes(2_000), 1);

    @Test
    void partsThatWaitForADeadBucketLeaveRoomForOtherTables() {
        story.cluster.store().addBucket();
        story.pass(15);
        int sound = bucketOf(story.state().folder().log());
        Map<Boolean, List<TableDefinition>> isSound = IntStream.range(0, 60)
                .mapToObj(n -> story.await(story.client.createTable(new TableName("shop", "t" + n), 1)))
                .collect(Collectors.partitioningBy(table -> bucketOf(story.state()
                                .named(table.name(), 0)
                                .home()
                                .base()
                                .metadataKey())
                        == sound));
        Client.Writer writer =
                story.await(story.client.open(isSound.get(true).getFirst().name(), "job"));
        List<Holder> jobs = isSound.get(false).stream()
                .map(table -> story.await(Holder.open(story.cluster, story.newClient(), table.name(), "job")))
                .toList();
        var outage = story.when(request -> bucketOf(request.key()) != sound, Fate.VANISHES);
        var commits = jobs.stream().map(job -> job.commit(40)).toList();
        story.pass(20);

        var appended = writer.append(1);
        story.world.runUntil(appended::isDone, Duration.ofSeconds(5));

        assertThat(commits).isNotEmpty().noneMatch(commit -> commit.isDone());
        assertThat(appended).isCompleted();
        outage.lift();
        commits.forEach(story::await);
    }

    private int bucketOf(String key) {
        return story.cluster.store().bucketOf(key);
    }
}
