package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Levels;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every story begins with the table shop.orders. */
class CaseTwinsTest {
    @Test
    void aTwinIsRefusedWhicheverCameFirstUntilTheOtherIsDropped() {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            create(story, "shop.Refunds");
            create(story, "Web.clicks");
            create(story, "Web.views");

            assertRefused(story, "shop.Orders", "table \"shop.Orders\" differs only in case from \"shop.orders\"");
            assertRefused(story, "shop.refunds", "from \"shop.Refunds\"");
            assertRefused(story, "shop.REFUNDS", "from \"shop.Refunds\"");
            assertRefused(story, "Shop.stock", "namespace \"Shop\" differs only in case from \"shop\"");
            assertRefused(story, "web.sessions", "from \"Web\"");

            story.await(story.client.drop(TableName.parse("shop.Refunds")));
            create(story, "shop.refunds");
            assertThat(story.await(story.client.list())).hasSize(4);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void ofTwinsThatRaceExactlyOneIsCreatedThoughANodeDies(int seed) {
        try (var story = new Story(Story.hasty().shards(6), 1, seed)) {
            var creations = new ArrayList<CompletableFuture<?>>();
            for (int i = 0; i < 8; i++) {
                for (String name : List.of("n%d.rows", "n%d.Rows", "N%d.other")) {
                    creations.add(story.client.createTable(TableName.parse(name.formatted(i)), 1));
                }
            }
            Machine owner = story.owner();
            story.world.runFor(Duration.ofMillis(20L * seed));
            owner.kill();

            creations.forEach(creation -> story.await(creation.handle((_, _) -> true)));

            assertThat(creations.stream().filter(creation -> !creation.isCompletedExceptionally()))
                    .hasSize(8);
            assertThat(story.await(story.client.list()))
                    .extracting(table -> table.folded().namespace())
                    .hasSize(9)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aNamespaceWithoutCapitalsAsksNoOtherShard() {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            create(story, "web.Clicks");
            story.cluster
                    .network()
                    .hold(request -> request.calls().stream().anyMatch(Call.FindSpellings.class::isInstance));

            for (int i = 0; i < 6; i++) {
                create(story, "shop.t" + i);
            }

            assertThat(story.await(story.client.list())).hasSize(8);
        }
    }

    @Test
    void tablesFromBeforeLevel5AreProtectedAndKeepTheirNamespaces() {
        try (var story = Story.atLevel(4, Story.hasty().shards(6), 1)) {
            create(story, "web.Clicks");
            create(story, "Shop.stock");
            for (Machine machine : story.cluster.machines()) {
                machine.install(Levels.NEWEST);
                machine.kill();
                machine.start();
                story.pass(30);
            }
            story.pass(120);

            assertRefused(story, "web.clicks", "from \"web.Clicks\"");
            assertRefused(story, "shop.stock", "from \"Shop.stock\"");
            create(story, "Shop.prices");
            create(story, "shop.refunds");
        }
    }

    private static void create(Story story, String table) {
        story.await(story.client.createTable(TableName.parse(table), 1));
    }

    private static void assertRefused(Story story, String table, String words) {
        assertThatThrownBy(() -> create(story, table)).hasMessageContaining(words);
    }
}
