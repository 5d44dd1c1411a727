package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Files in tables' own folders that no log names. Each story ends only once the bucket is clean. */
class OrphansTest {
    private static final Duration RETENTION = Duration.ofMinutes(2);

    @AutoClose
    final Story story = new Story(Story.hasty().retention(RETENTION), 1);

    @Test
    void aFileStoredBesideASealThatWasNeverLoggedIsDeleted() {
        List<String> orphans = orphanFilesOf(List.of(ORDERS));

        story.until(() -> orphans.stream().noneMatch(story.cluster.store().objects()::containsKey));
        assertThat(story.rows()).isEqualTo(1);
    }

    @Test
    void eachChildOfASplitSweepsItsOwnTablesInEveryBucketThatTheyHaveHad() {
        List<TableName> tables = IntStream.range(0, 12)
                .mapToObj(i -> new TableName("shop", "t" + i))
                .toList();
        tables.forEach(table -> story.await(story.client.createTable(table, 1)));
        List<String> orphans = orphanFilesOf(tables);

        story.cluster.store().addBucket();
        story.cluster.store().addBucket();
        ShardId shard = story.state().shard();
        story.await(story.client.router().call(new Call.SplitShard(shard.start(), shard.name())));

        story.until(() -> orphans.stream().noneMatch(story.cluster.store().objects()::containsKey));
        tables.forEach(table -> story.await(story.client.checkpoint(table)));
        story.pass(10);
        tables.forEach(table -> story.await(story.client
                .open(table, "s")
                .thenCompose(writer -> writer.append(1))
                .thenCompose(_ -> story.client.checkpoint(table))));
        assertThat(stored(ToyLake.DATA_SUFFIX)).anyMatch(key -> key.contains("-2/") || key.contains("-3/"));
    }

    @Test
    void aDeposedOwnerThatWakesUploadsNoneOfItsOldRows() {
        story.write(1);
        var old = story.freezeOwner();
        story.pass(60);
        var uploads = new ArrayList<String>();
        var watch = story.when(
                Story.sentBy(old)
                        .and(request ->
                                request.puts() && request.key().contains(Keys.UPLOADS) && uploads.add(request.key())),
                Fate.VANISHES);
        String ofItsEpoch = Keys.uploadsOf(story.state().shard(), story.state().epoch() - 1);

        old.wake();
        story.pass(5);
        watch.lift();

        assertThat(uploads).noneMatch(key -> key.contains(ofItsEpoch) || key.endsWith(ToyLake.DATA_SUFFIX));
    }

    @Test
    void anOwnerThatWasCutOffUploadsNoRowsUntilItKnowsThatItIsNotDeposed() {
        var unpacked = story.when(uploading("rows.pack"), Fate.FAILS);
        story.write(1);
        var cut = story.when(_ -> true, Fate.FAILS);
        story.pass(70);
        var news = story.hold(request -> request.key().contains("/log/"));
        var packs = story.when(uploading("rows.pack"), Fate.SUCCEEDS);

        unpacked.lift();
        cut.lift();
        story.pass(10);

        assertThat(packs.hits()).isZero();
        news.lift();
        story.untilHit(packs);
        assertThat(story.rows()).isOne();
    }

    @Test
    void aDroppedTablesOrphansGoWithItsFolder() {
        String folders = TableFolders.of(story.tablet(0).definition()).stem();
        orphanFilesOf(List.of(ORDERS));

        story.await(story.client.drop(ORDERS));

        story.until(() -> stored("").stream().noneMatch(key -> key.startsWith(folders)));
    }

    @Test
    void theFirstMetadataOfATableThatWasNeverCreatedIsDeleted() {
        var creations = story.when(story.logging(LogRecord.Create.class), Fate.VANISHES);
        Client creator = story.newClient();
        creator.createTable(new TableName("shop", "never"), 1);
        story.untilHit(creations);
        creator.host().kill();
        story.restartOwner();
        creations.lift();
        assertThat(stored(ToyLake.METADATA_SUFFIX)).hasSize(2);

        story.until(() -> stored(ToyLake.METADATA_SUFFIX).size() == 1);
    }

    @Test
    void anUploadThatLandsSoonAfterItsOwnerGaveItUpIsDeleted() {
        story.write(1);
        var sent = new LinkedHashSet<String>();
        var first = story.hold(uploading(ToyLake.DATA_SUFFIX).and(request -> {
            sent.add(request.key());
            return request.key().equals(sent.getFirst());
        }));
        story.client.checkpoint(ORDERS);
        story.until(() -> story.tablet(0).generations().mergedThrough() == 1);

        story.pass(5); // of the ten that are a twelfth of the retention

        assertLandsAndIsDeleted(first);
    }

    @Test
    void aFormerOwnersUploadThatLandsAlmost24RetentionsLateIsDeleted() {
        story.write(1);
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX).and(Story.sentBy(story.owner())));
        story.client.checkpoint(ORDERS);
        story.untilHit(late);
        story.restartOwner();

        story.pass(20); // for the first look
        story.cluster.machines().forEach(machine -> machine.setClockError(RETENTION.multipliedBy(23)));
        story.pass(5);

        assertLandsAndIsDeleted(late);
    }

    @Test
    void soIsOneThatLandsInADroppedTablesEmptiedFolderThoughTheOwnerHasChangedTwice() {
        story.write(1);
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX).and(Story.sentBy(story.owner())));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(late);
        late.stopMatching();
        story.restartOwner();
        story.await(checkpoint);
        story.restartOwner();
        story.await(story.client.drop(ORDERS));
        story.until(() -> stored(ToyLake.DATA_SUFFIX).isEmpty());
        story.pass(5);
        story.restartOwner();

        late.lift();
        story.until(() -> !stored(ToyLake.DATA_SUFFIX).isEmpty());
        story.cluster.machines().forEach(machine -> machine.setClockError(RETENTION.multipliedBy(24)));
        story.pass(5);

        assertThat(stored(ToyLake.DATA_SUFFIX)).isEmpty();
    }

    @Test
    void aFileThatWasCommittedAfterAnOrphanOfItsEpochIsKept() {
        var other = new TableName("shop", "other");
        story.await(story.client.createTable(other, 1));
        story.await(story.client.open(other, "s").thenCompose(writer -> writer.append(1)));
        String folders = TableFolders.of(story.tablet(0).definition()).stem();
        var orphans = story.when(
                uploading(ToyLake.DATA_SUFFIX)
                        .and(Story.sentBy(story.owner()))
                        .and(request -> !request.key().startsWith(folders)),
                Fate.LANDS_UNANSWERED);
        story.client.checkpoint(other);
        story.untilHit(orphans);
        story.pass(1);
        String orphan = stored(ToyLake.DATA_SUFFIX).getFirst();
        story.write(1);
        story.checkpoint();

        story.restartOwner();

        story.until(() -> !stored(ToyLake.DATA_SUFFIX).contains(orphan));
        story.pass(1);
        assertThat(story.rowsInBase()).isEqualTo(1);
    }

    private void assertLandsAndIsDeleted(Rule<?, ?> held) {
        List<String> live = stored(ToyLake.DATA_SUFFIX);
        held.lift();
        story.until(() -> stored(ToyLake.DATA_SUFFIX).size() > live.size());
        story.world.runFor(RETENTION.multipliedBy(2));
        assertThat(stored(ToyLake.DATA_SUFFIX)).isEqualTo(live).hasSize(1);
    }

    /** The owner dies after it has stored a checkpoint's files for each table, and before it has logged their seals. */
    private List<String> orphanFilesOf(List<TableName> tables) {
        tables.forEach(table -> story.await(story.client.open(table, "s").thenCompose(writer -> writer.append(1))));
        story.pass(2);
        Machine owner = story.owner();
        var seals = story.when(story.logging(LogRecord.Seal.class), Fate.VANISHES);
        var files = story.when(uploading(ToyLake.DATA_SUFFIX), Fate.SUCCEEDS);
        Client job = story.newClient();
        tables.forEach(job::checkpoint);
        story.untilHit(files);
        story.pass(1);
        job.host().kill();
        owner.kill();
        seals.lift();
        story.awaitOwnerOtherThan(owner);
        List<String> orphans = stored(ToyLake.DATA_SUFFIX);
        assertThat(orphans).hasSizeGreaterThanOrEqualTo(tables.size());
        return orphans;
    }

    private List<String> stored(String suffix) {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.startsWith(TableFolders.ALL) && key.endsWith(suffix))
                .toList();
    }
}
