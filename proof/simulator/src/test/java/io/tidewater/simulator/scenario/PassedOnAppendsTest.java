package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PassedOnAppendsTest {
    @AutoClose
    final Story story = new Story(Story.hasty().shards(3), 1);

    @Test
    void twoNodesThatAreFullOfAppendsForEachOtherStoreThemAtOnce() {
        story.cluster.crowd();
        story.cluster.setBudget(100, 0);
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);
        story.pass(30);
        Machine one = story.cluster.machines().get(0);
        Machine other = story.cluster.machines().get(1);
        List<Client.Writer> writers = List.of(writerThrough(one, other), writerThrough(other, one));

        List<CompletableFuture<Long>> appends =
                writers.stream().map(writer -> writer.append(30)).toList();
        story.pass(1);

        assertThat(appends).allSatisfy(append -> assertThat(append).isCompletedWithValue(30L));
    }

    private Client.Writer writerThrough(Machine relay, Machine owner) {
        TableName table = IntStream.range(0, 100)
                .mapToObj(i -> new TableName("shop", "table_" + i))
                .filter(name -> story.cluster.ownerOf(name, 0).orElseThrow().equals(owner))
                .findFirst()
                .orElseThrow();
        Client job = story.newClient();
        story.confine(job, relay);
        return story.await(job.createTable(table, 1).thenCompose(_ -> job.open(table, "job")));
    }
}
