package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.TableFolders;
import io.tidewater.simulator.cluster.Machine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A shard's owner finds missing files by itself, at a cost that does not grow with the tables. Its slow schedule has one table in 90 s here. */
class ScrubberTest {
    @AutoClose
    private final Story story = new Story();

    private final Map<String, byte[]> lost = new TreeMap<>();

    @AfterEach
    void putBack() {
        lost.forEach(story.cluster.store().direct()::put);
    }

    /** The check of a toy table lists its folder, as the orphan sweep does, and then fetches only a file that the listing lacks. */
    @Test
    void anIdleTableIsNotReadWhenItsShardChangesOwner() {
        story.write(1);
        story.checkpoint();
        loseMetadataOf(writeTables(1).getLast());
        var reads = story.hold(Story.reading(TableFolders.ALL));

        story.restartOwner();
        story.pass(60);

        assertThat(reads.hits()).isZero();
    }

    @Test
    void aMissingFileIsFoundOnTheSlowSchedule() {
        String key = loseMetadataOf(writeTables(1).getLast());
        story.restartOwner();

        story.pass(120);

        assertThat(isReportedMissing(key)).isTrue();
    }

    @Test
    void newNodesOnATornCopySampleTheLastWrittenTablesAndThenReadAll() {
        List<TableName> tables = writeTables(15);
        String oldest = loseMetadataOf(tables.getFirst());
        String newest = loseMetadataOf(tables.getLast());
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);

        story.pass(20);

        assertThat(isReportedMissing(newest)).isTrue();
        story.cluster.store().direct().put(newest, lost.get(newest));
        story.pass(2);
        assertThat(isReportedMissing(oldest)).isTrue();
    }

    @Test
    void aTableThatIsWrittenAtOnceDoesNotHideThatTheStoreMayBeACopy() {
        List<TableName> tables = writeTables(15);
        String key = loseMetadataOf(tables.get(13));
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);
        story.await(story.client.open(tables.getLast(), "late").thenCompose(writer -> writer.append(1)));
        story.restartOwner();

        story.pass(20);

        assertThat(isReportedMissing(key)).isTrue();
    }

    @Test
    void theFirstLookAtATableUnderANewOwnerNamesItsMissingFile() {
        TableName table = writeTables(1).getLast();
        String key = loseMetadataOf(table);
        story.restartOwner();

        assertThat(String.valueOf(inspect(table).progress())).contains(key + " is missing");

        putBack();
        assertThat(inspect(table).progress()).isNull();
    }

    @Test
    void aSoundTableIsReadOnceHoweverOftenItIsLookedAt() {
        TableName table = writeTables(1).getLast();
        story.restartOwner();
        inspect(table);
        var reads = story.hold(request -> request.key().startsWith(TableFolders.ALL));

        inspect(table);

        assertThat(reads.hits()).isZero();
    }

    @Test
    void aLookAtATableIsAnsweredThoughItsFilesAreSlowToRead() {
        TableName table = writeTables(1).getLast();
        story.restartOwner();
        var reads = story.hold(request -> request.key().startsWith(TableFolders.ALL));

        assertThat(inspect(table).progress()).isNull();
        assertThat(reads.hits()).isPositive();
    }

    private Reply.TabletView inspect(TableName table) {
        return story.await(story.client.router().ask(new Call.ReadTablet(table, null, 0, false)));
    }

    private List<TableName> writeTables(int count) {
        List<TableName> tables = IntStream.range(0, count)
                .mapToObj(number -> TableName.parse("idle.t" + number))
                .toList();
        for (TableName table : tables) {
            story.await(story.client.createTable(table, 1));
            story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(1)));
            story.await(story.client.checkpoint(table));
        }
        // The auditors would object to a receipt that is lost before it expires.
        story.pass(3);
        return tables;
    }

    private String loseMetadataOf(TableName table) {
        String key = story.state().named(table, 0).home().base().metadataKey();
        lost.put(key, story.cluster.store().objects().get(key));
        story.cluster.store().direct().delete(List.of(key));
        return key;
    }

    private boolean isReportedMissing(String key) {
        Reply.Status status = story.await(story.client.router().ask(new Call.GetStatus()));
        return status.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .anyMatch(shard -> String.valueOf(shard.problem()).contains(key + " is missing"));
    }
}
