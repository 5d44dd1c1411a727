package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.client.table.Tables;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ListingTest {
    @Test
    void listingIdleShardsWritesNothingAndPagesRightly() {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            var all = new TreeSet<>(List.of(ORDERS));
            for (int i = 0; i < 24; i++) {
                var table = new TableName("n" + i % 4, "T" + i);
                story.await(story.client.createTable(table, 1 + i % 2));
                all.add(table);
            }
            var gone = new TableName("gone", "t");
            story.await(story.client.createTable(gone, 2));
            story.await(story.client.drop(gone));
            story.pass(60);
            var writes = story.when(request -> request.puts() && request.key().contains("shards/"), Fate.SUCCEEDS);
            var tables = new Tables(story.client.router(), story.client.host());
            List<TableName> sorted = new ArrayList<>(all);

            assertThat(story.await(story.client.list())).isEqualTo(sorted);
            assertThat(story.await(tables.list(null, null, sorted.get(3), 9))).isEqualTo(sorted.subList(4, 13));
            assertThat(story.await(tables.list("n1", null, sorted.get(3), 99))).isEqualTo(sorted.subList(6, 12));
            assertThat(story.await(tables.list("n1", null, sorted.get(7), 99))).isEqualTo(sorted.subList(8, 12));
            assertThat(story.await(tables.list("n1", null, sorted.get(13), 99))).isEmpty();
            assertThat(story.await(tables.list(null, "3.t2", null, 99))).containsExactly(new TableName("n3", "T23"));
            assertThat(story.await(tables.listNamespaces(null, 99))).containsExactly("n0", "n1", "n2", "n3", "shop");
            assertThat(story.await(tables.listNamespaces("n0", 2))).containsExactly("n1", "n2");
            assertThat(writes.hits()).isZero();
        }
    }

    @Test
    void aDeposedOwnerThatHasHeardNothingDoesNotListItsOldTables() {
        var story = new Story(Story.hasty().sweepInterval(Duration.ofHours(1)), 1);
        story.pass(10);
        Machine old = story.owner();
        story.estrange(old);
        story.awaitOwnerOtherThan(old);
        Client client = story.newClient();
        story.confine(client, story.owner());
        var made = new TableName("shop", "made_since");
        story.await(client.createTable(made, 1));
        story.await(client.drop(ORDERS));

        assertThat(story.await(story.ask(old, new Call.ListTables(0, null, null, null, 10))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.MOVED);
        assertThat(story.await(client.list())).containsExactly(made);
    }
}
