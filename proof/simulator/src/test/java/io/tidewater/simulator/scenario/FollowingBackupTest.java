package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.repair.backup.Backup;
import io.tidewater.repair.backup.Follower;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.run.Backups;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code backup --follow}. Every restore here is also checked against what the writers were told. */
class FollowingBackupTest {
    private static final Duration SELDOM = Duration.ofHours(1);
    private static final Duration OFTEN = Duration.ofSeconds(3);

    private final Story story = new Story(Story.hasty().shards(3), 3);
    private final Backups backups = Backups.calm(story.cluster);
    private Host follower;
    private LongSupplier reached;

    @AfterEach
    void end() {
        follower.kill();
        story.close();
    }

    @Test
    void anIdleClusterCostsTwoRequestsForEachShardAndNoWrite() {
        addTables(100);
        follow(SELDOM);
        story.pass(30);

        List<StoreRequest> sent = requestsOf(() -> story.pass(20));

        assertThat(sent).noneMatch(StoreRequest::puts).hasSizeLessThanOrEqualTo(21 * (2 * 3 + 2));
    }

    @Test
    void aChangeCostsTheSameHoweverManyTablesAndFilesAreBesideIt() {
        follow(SELDOM);
        List<StoreRequest> alone = requestsOf(this::commitARow);
        addTables(100);
        for (int file = 0; file < 30; file++) {
            commitARow();
        }

        List<StoreRequest> crowded = requestsOf(this::commitARow);

        assertThat(crowded).hasSizeLessThan(2 * alone.size());
        assertThat(bytesOfChanges(crowded)).isPositive().isLessThan(2 * bytesOfChanges(alone));
        assertThat(story.await(backups.restore())).hasSize(101);
        assertThat(rowsRestored()).isEqualTo(32);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itOutlastsAnOutageOfEitherStoreAndTheBackupIsWholeMeanwhile(boolean ofTheVault) {
        story.write(1);
        follow(OFTEN);
        var outage = (ofTheVault ? backups.vault() : story.cluster.store())
                .when(request -> request.sender().equals(follower), Fate.HELD);
        long before = reached.getAsLong();

        story.write(2);
        story.checkpoint();
        story.restartOwner();
        story.pass(200);
        assertThat(reached.getAsLong()).isLessThan(before + 2_000);
        assertThat(rowsRestored()).isIn(1, 3);

        outage.lift();
        catchUp();
        assertThat(rowsRestored()).isEqualTo(3);
    }

    @Test
    void aFollowerThatIsKilledAtAnyWriteLeavesAWholeBackupForTheNext() {
        follow(Duration.ZERO);
        for (int writes = 1; writes <= 25; writes++) {
            story.write(1);
            int[] left = {writes};
            var kill = backups.vault()
                    .when(
                            request -> request.sender().equals(follower)
                                    && request.verb() != StoreRequest.Verb.GET
                                    && request.verb() != StoreRequest.Verb.LIST
                                    && --left[0] == 0,
                            Fate.HELD);
            while (kill.hits() == 0) {
                story.write(1);
                story.checkpoint();
            }
            follower.kill();
            rowsRestored();
            kill.lift();
            follow(Duration.ZERO);
            assertThat(rowsRestored()).isEqualTo(story.rows());
        }
    }

    @Test
    void itsRunsDeleteWhatIsSpentAndReplaceWhatIsLost() {
        follow(OFTEN);
        for (int file = 0; file < 10; file++) {
            commitARow();
        }
        story.pass(30);
        assertThat(backups.vault().objects().keySet())
                .noneMatch(key -> key.endsWith(".pack") || key.startsWith("changes/"));

        backups.lose(backups.vault().objects().keySet().stream()
                .filter(key -> key.startsWith("files/"))
                .toList());
        story.await(story.client.createTable(new TableName("shop", "other"), 1));
        story.pass(30);

        assertThat(rowsRestored()).isEqualTo(10);
    }

    @Test
    void aDroppedTableIsNotRestored() {
        addTables(2);
        follow(SELDOM);

        story.await(story.client.drop(new TableName("shop", "table_0")));
        catchUp();

        assertThat(story.await(backups.restore())).containsOnlyKeys(ORDERS, new TableName("shop", "table_1"));
    }

    @Test
    void theFirstRunAfterAFollowerErasesWhatThatHadCopied() {
        follow(SELDOM);
        commitARow();
        story.write(1);
        catchUp();
        story.await(story.client.drop(ORDERS));
        follower.kill();
        story.pass(5);
        assertThat(backups.vault().objects().keySet()).anyMatch(key -> key.startsWith("files/"));

        story.await(backups.backUp(new Host(story.world, "backup")));

        assertThat(backups.vault().objects().keySet()).noneMatch(key -> key.startsWith("files/"));
    }

    private void follow(Duration runs) {
        follower = new Host(story.world, "follower");
        reached = backups.follow(
                follower,
                new Backup.Policy(false, Duration.ZERO, Duration.ZERO),
                new Follower.Pace(Duration.ofSeconds(1), runs));
        catchUp();
    }

    private void catchUp() {
        long now = follower.wallMillis();
        story.until(() -> reached.getAsLong() > now);
    }

    private void commitARow() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(1));
        story.checkpoint();
        catchUp();
    }

    private void addTables(int count) {
        for (int number = 0; number < count; number++) {
            var table = new TableName("shop", "table_" + number);
            story.await(story.client.createTable(table, 1 + number % 2));
            story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(1)));
            story.await(story.client.checkpoint(table));
        }
    }

    private int rowsRestored() {
        return story.await(backups.restore()).get(ORDERS).rows().size();
    }

    private List<StoreRequest> requestsOf(Runnable action) {
        var sent = new ArrayList<StoreRequest>();
        var observer = new SimulatedStore.Observer() {
            @Override
            public void sent(StoreRequest request) {
                if (request.sender().equals(follower)) {
                    sent.add(request);
                }
            }
        };
        backups.vault().observe(observer);
        story.cluster.store().observe(observer);
        action.run();
        return List.copyOf(sent);
    }

    private static int bytesOfChanges(List<StoreRequest> sent) {
        return sent.stream()
                .filter(request -> request.puts() && request.key().startsWith("changes/"))
                .mapToInt(request -> request.bytes().length)
                .max()
                .orElse(0);
    }
}
