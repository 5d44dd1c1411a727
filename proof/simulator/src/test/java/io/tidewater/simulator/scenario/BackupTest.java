package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.run.Backups;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Each restore here is held against all that the clients sent and were told. */
class BackupTest {
    private static final int TABLETS = 4;

    @Test
    void aTableThatIsPublishedManyTimesBetweenAnyTwoOfItsReadsDoesNotStarveABackup() {
        try (var story = new Story(Settings.builder().shards(4).shardsPerNode(0), TABLETS)) {
            var backups = Backups.calm(story.cluster);
            var slow = new Host(story.world, "backup");
            CompletableFuture<?> backedUp = backups.backUp(slow);

            for (int round = 0; round < 100 && !backedUp.isDone(); round++) {
                var requests = story.hold(request -> request.sender().equals(slow));
                for (int tablet = 0; tablet < TABLETS; tablet++) {
                    story.writeTo(tablet, 1);
                }
                story.checkpoint();
                requests.lift();
            }

            assertThat(backedUp).isCompleted();
            assertThat(story.await(backups.restore()).get(ORDERS).rows()).isNotEmpty();
        }
    }

    @Test
    void aBusyTableWhoseHomeIsReadLastDoesNotStarveABackup() {
        var untrimmed = Settings.builder().shards(4).shardsPerNode(0).packInterval(Duration.ofHours(1));
        try (var story = new Story(untrimmed, TABLETS)) {
            var backups = Backups.calm(story.cluster);
            var slow = new Host(story.world, "backup");
            String home = story.state().folder().log();
            CompletableFuture<?> backedUp = backups.backUp(slow);

            for (int round = 0; round < 100 && !backedUp.isDone(); round++) {
                var ofHome = story.hold(request ->
                        request.sender().equals(slow) && request.key().startsWith(home));
                for (int checkpoints = 0; checkpoints < 3; checkpoints++) {
                    var others = story.hold(request ->
                            request.sender().equals(slow) && !request.key().startsWith(home));
                    for (int tablet = 0; tablet < TABLETS; tablet++) {
                        story.writeTo(tablet, 1);
                    }
                    story.checkpoint();
                    others.lift();
                    // The other logs are read to their ends, so a checkpoint parts them from the home on either side.
                    story.pass(1);
                }
                ofHome.lift();
            }

            assertThat(backedUp).isCompleted();
            assertThat(story.await(backups.restore()).get(ORDERS).rows()).isNotEmpty();
        }
    }

    @Test
    void aTableWhosePackGoesBeforeItIsCopiedIsReadAgain() {
        try (var story = new Story()) {
            story.write(3);
            story.until(() -> !story.state().packs().isEmpty());
            var backups = Backups.calm(story.cluster);
            var host = new Host(story.world, "backup");
            var packs = story.hold(
                    request -> request.sender().equals(host) && request.key().endsWith(".pack"));
            CompletableFuture<?> backedUp = backups.backUp(host);
            story.untilHit(packs);

            story.checkpoint();
            story.until(
                    () -> story.cluster.store().objects().keySet().stream().noneMatch(key -> key.endsWith(".pack")));
            packs.lift();

            story.await(backedUp);
            assertThat(story.await(backups.restore()).get(ORDERS).rows()).hasSize(3);
        }
    }

    @Test
    void aLogThatIsTrimmedUnderReplayAfterReplayIsReadInTheEnd() {
        try (var story = new Story()) {
            var backups = Backups.calm(story.cluster);
            var host = new Host(story.world, "backup");
            Predicate<StoreRequest> readsLog =
                    request -> request.sender().equals(host) && request.key().endsWith("/log/");
            var listing = story.hold(readsLog);
            CompletableFuture<?> backedUp = backups.backUp(host);
            for (int trims = 0; trims < 12; trims++) {
                story.untilHit(listing);
                host.pause();
                story.write(1);
                story.cleanUp();
                listing.lift();
                story.pass(1);
                listing = story.hold(readsLog);
                host.wake();
            }
            listing.lift();

            story.await(backedUp);
            assertThat(story.await(backups.restore()).get(ORDERS).rows()).hasSize(24);
        }
    }

    @Test
    void aRunThatEveryTrimOutrunsEndsAndSaysWhy() {
        try (var story = new Story()) {
            CompletableFuture<?> backedUp = backUpBehindEveryTrim(story);

            assertThat(backedUp).isCompletedExceptionally();
            assertThat(backedUp.exceptionNow()).hasMessageContaining("trimmed faster");
        }
    }

    @Test
    @ExpectedToFail(value = "K141: nodes hold back no trim for a backup", withExceptions = MultipleFailuresError.class)
    void aRunSucceedsHoweverSlowlyItReadsALog() {
        try (var story = new Story()) {
            CompletableFuture<?> backedUp = backUpBehindEveryTrim(story);

            assertThat(backedUp).isDone();
            assertSoftly(fault -> fault.assertThat(backedUp).isCompleted());
        }
    }

    private static CompletableFuture<?> backUpBehindEveryTrim(Story story) {
        var host = new Host(story.world, "backup");
        Predicate<StoreRequest> readsLog =
                request -> request.sender().equals(host) && request.key().endsWith("/log/");
        var listing = story.hold(readsLog);
        CompletableFuture<?> backedUp = Backups.calm(story.cluster).backUp(host);

        for (int trims = 0; trims < 200 && !backedUp.isDone(); trims++) {
            story.pass(1);
            host.pause();
            story.write(1);
            story.cleanUp();
            listing.lift();
            story.pass(1);
            listing = story.hold(readsLog);
            host.wake();
        }
        return backedUp;
    }

    @Test
    void aSlowRunDoesNotTakeASupersededOneForTheLastBackupAndDeleteTheFilesOfThat() {
        try (var story = new Story()) {
            story.write(3);
            story.checkpoint();
            var backups = Backups.calm(story.cluster);
            story.await(backups.backUp(new Host(story.world, "first")));
            var superseded = new Host(story.world, "superseded");
            var readsCluster = story.hold(sentBy(superseded, "shards/"));
            CompletableFuture<?> finishesInAHole = backups.backUp(superseded);
            story.untilHit(readsCluster);
            var slow = new Host(story.world, "slow");
            var readsRuns =
                    backups.vault().when(sentBy(slow, "runs/000000000004").and(request -> !request.puts()), Fate.HELD);
            CompletableFuture<?> misled = backups.backUp(slow);
            story.untilHit(readsRuns);
            story.await(backups.backUp(new Host(story.world, "last")));
            story.await(story.client.drop(ORDERS));

            readsCluster.lift();
            story.until(finishesInAHole::isDone);
            assertThat(backups.vault().objects()).containsKey("runs/000000000004");
            readsRuns.lift();
            story.until(misled::isDone);

            assertThat(story.await(backups.restore()).get(ORDERS).rows()).hasSize(3);
        }
    }

    private static Predicate<StoreRequest> sentBy(Host host, String prefix) {
        return request -> request.sender().equals(host) && request.key().startsWith(prefix);
    }

    @Test
    void aRunThatWakesAfterALaterOneHasFinishedDoesNotReplaceIt() {
        try (var story = new Story()) {
            story.write(1);
            story.checkpoint();
            var backups = Backups.calm(story.cluster);
            var host = new Host(story.world, "backup");
            var index = backups.vault().when(request -> request.key().startsWith("index/1-"), Fate.HELD);
            CompletableFuture<?> woken = backups.backUp(host);
            story.untilHit(index);
            host.pause();
            story.write(1);
            story.checkpoint();
            story.await(backups.backUp(new Host(story.world, "later backup")));

            index.lift();
            host.wake();
            story.until(woken::isDone);

            assertThat(woken).isCompletedExceptionally();
            assertThat(story.await(backups.restore()).get(ORDERS).rows()).hasSize(2);
        }
    }
}
