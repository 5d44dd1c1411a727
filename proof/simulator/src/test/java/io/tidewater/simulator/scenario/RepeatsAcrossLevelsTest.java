package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Level 5 changed the digest of a stream's batch, and a batch may be stored before the level rises and sent again after it. */
class RepeatsAcrossLevelsTest {
    private static final TableName NOTES = new TableName("shop", "notes");
    private static final int ROWS = 3;

    /** Where the ids of a writer's second batch begin. */
    private static final long SECOND_IDS = 64;

    @AutoClose
    private final Story story = Story.atLevel(4, Story.hasty(), 1);

    @Test
    void aRepeatIsKnownAndOtherRowsAreRefusedOnEitherSideOfTheRise() {
        story.await(story.client.createTable(NOTES, Rows.HEAVY_SCHEMA, 1));
        for (Machine machine : story.cluster.machines()) {
            story.await(machine.stop());
            machine.install(Levels.NEWEST);
            machine.start();
            story.until(machine::hasMetPeers);
        }
        Client.Writer writer = story.await(story.client.open(NOTES, "job"));
        story.await(writer.append(ROWS));
        assertThat(storedHash())
                .isEqualTo(BatchDigest.of(Rows.HEAVY_SCHEMA, batch(0, 0)).all());
        story.until(() -> level() == 5);
        story.pass(20);

        assertThat(send(0, batch(0, 0))).isEqualTo(new Reply.Appended(ROWS));
        assertThat(send(0, batch(0, 1))).hasFieldOrPropertyWithValue("code", ErrorCode.OFFSET_OVERLAP);

        story.await(writer.append(ROWS));
        assertThat(storedHash())
                .isEqualTo(BatchDigest.ofJoinedTexts(Rows.HEAVY_SCHEMA, batch(SECOND_IDS, 0))
                        .all());
        assertThat(send(ROWS, batch(SECOND_IDS, 0))).isEqualTo(new Reply.Appended(2 * ROWS));
        assertThat(send(ROWS, batch(SECOND_IDS, 1))).hasFieldOrPropertyWithValue("code", ErrorCode.OFFSET_OVERLAP);
    }

    /** What the writer sends from this id on, but for one byte of the middle row's ballast. */
    private static byte[] batch(long firstId, int middleByte) {
        RowBatch sent = Rows.batch(Rows.HEAVY_SCHEMA, firstId, ROWS);
        byte[] bytes = BatchCodec.encode(sent);
        bytes[bytes.length / 2] = (byte) middleByte;
        return bytes;
    }

    private Reply send(long offset, byte[] rows) {
        StreamState job = tablet().streams().stateOf("job").orElseThrow();
        String tableId = tablet().definition().id();
        return story.await(story.ask(
                story.owner(),
                new Call.Append(NOTES, tableId, 0, "job", job.token(), offset, 1, 0, null, RowFormat.NATIVE, rows)));
    }

    private long storedHash() {
        return tablet().streams().entries().getFirst().lastBatch().digest().all();
    }

    private Tablet tablet() {
        return story.state().named(NOTES, 0);
    }

    private int level() {
        return ClusterFile.read(story.cluster.store().objects().get(Keys.CLUSTER))
                .level();
    }
}
