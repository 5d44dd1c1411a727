package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.ProtocolVersion;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.Rows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Streams, schemas and manifests as time passes. */
class LongLifeTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void writerIdleForAYearKeepsItsOffsetAndItsOldBatchIsStillARepeat() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(5));
        story.checkpoint();
        story.world.leap(Duration.ofDays(365));
        story.cleanUp();
        story.restartOwner();

        assertThat(story.await(writer.append(5))).isEqualTo(10);
        assertThat(resendFirstBatchAs("job")).isEqualTo(new Reply.Appended(5, true, null));
        assertThat(resendFirstBatchAs("stranger")).extracting("code").isEqualTo(ErrorCode.NO_SUCH_STREAM);
        assertThat(story.rows()).isEqualTo(11);
    }

    @Test
    void aNodeForgetsTheSchemasOfADroppedTable() {
        story.write(5);
        byte[] rows = BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, 0, 0));
        var append = new Call.Append(
                ORDERS, story.tablet(0).definition().id(), 0, "job", 1, 0, 1, 0, null, RowFormat.NATIVE, rows);
        var owner = story.owner();
        assertThat(owner.knowsSchemasOf(append)).isTrue();

        story.await(story.client.drop(ORDERS));

        assertThat(owner.knowsSchemasOf(append)).isFalse();
    }

    @Test
    void theLastBatchIsToldFromOtherRowsAfterATrimASplitAndATakeover() {
        story.await(story.open("job").append(5));
        story.cleanUp();
        ShardId shard = story.state().shard();
        story.await(story.client.router().call(new Call.SplitShard(shard.start(), shard.name())));
        story.rows();
        story.restartOwner();
        story.rows();

        assertThat(sendAtTheStart("job", 64)).extracting("code").isEqualTo(ErrorCode.OFFSET_OVERLAP);
        assertThat(resendFirstBatchAs("job")).isEqualTo(new Reply.Appended(5));
    }

    @Test
    void aWriterThatStartsOverWithOtherRowsIsRefused() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(5));
        story.await(writer.append(5));
        story.open("job");
        story.cleanUp();
        story.restartOwner();
        story.rows();

        assertThat(sendAtTheStart("job", 64)).extracting("code").isEqualTo(ErrorCode.OFFSET_OVERLAP);
        assertThat(resendFirstBatchAs("job")).isEqualTo(new Reply.Appended(5, true, null));
    }

    @Test
    void otherRowsInPlaceOfARecentBatchAreRefused() {
        Client.Writer writer = story.open("job");
        for (int batch = 0; batch < 3; batch++) {
            story.await(writer.append(5));
        }

        assertThat(sendAt(5, "job", 6400)).hasFieldOrPropertyWithValue("code", ErrorCode.OFFSET_OVERLAP);
    }

    @Test
    void otherRowsFromTheMiddleOfARecentBatchAreRefused() {
        Client.Writer writer = story.open("job");
        for (int batch = 0; batch < 3; batch++) {
            story.await(writer.append(5));
        }

        for (long offset : new long[] {1, 3, 4, 7, 9}) {
            assertThat(sendAt(offset, "job", 6400)).isInstanceOf(Reply.Failure.class);
        }
    }

    @Test
    void otherRowsInPlaceOfAForgottenBatchAreRefused() {
        Client.Writer writer = story.open("job");
        for (int batch = 0; batch < 3; batch++) {
            story.await(writer.append(5));
        }
        story.cleanUp();
        story.restartOwner();
        story.rows();

        var sent = (Frame.Answer) ProtocolVersion.NEWEST.toClient(new Frame.Answer(1, sendAt(3, "job", 6400)));

        assertThat(sent.reply()).extracting("code").isEqualTo(ErrorCode.COMMIT_FORGOTTEN);
    }

    @Test
    void aRepeatThatIsFencedBetweenItsTriesIsToldSo() {
        var notes = new TableName("shop", "notes");
        String tableId = story.await(story.client.createTable(notes, Rows.HEAVY_SCHEMA, 1))
                .id();
        Client.Writer writer = story.await(story.client.open(notes, "job"));
        for (int batch = 0; batch < 2; batch++) {
            story.await(writer.append(2));
        }
        long token = story.cluster
                .auditors()
                .history()
                .tablet(notes, 0)
                .streams()
                .states()
                .getFirst()
                .token();
        // Bytes give it a second digest to try, and no batch began at its offset, so the first proves nothing.
        byte[] rows = BatchCodec.encode(Rows.batch(Rows.HEAVY_SCHEMA, 1, 1));
        var repeat = new Call.Append(notes, tableId, 0, "job", token, 1, 1, 0, null, RowFormat.NATIVE, rows);
        assertThat(story.await(story.ask(story.owner(), repeat)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.COMMIT_FORGOTTEN);

        var firstTry = story.hold(story.logging(LogRecord.Append.class));
        var reply = story.ask(story.owner(), repeat);
        story.untilHit(firstTry);
        var rival = story.ask(story.owner(), new Call.OpenStream(notes, tableId, 0, "job", "rival", 0, token));
        story.world.runFor(Duration.ofMillis(100));
        firstTry.lift();

        assertThat(story.await(rival)).isInstanceOf(Reply.Opened.class);
        assertThat(story.await(reply)).hasFieldOrPropertyWithValue("code", ErrorCode.STREAM_FENCED);
    }

    private Reply resendFirstBatchAs(String stream) {
        return sendAtTheStart(stream, 0);
    }

    private Reply sendAtTheStart(String stream, long firstId) {
        return sendAt(0, stream, firstId);
    }

    private Reply sendAt(long offset, String stream, long firstId) {
        StreamState job = story.tablet(0).streams().states().stream()
                .filter(state -> state.name().equals("job"))
                .findFirst()
                .orElseThrow();
        byte[] rows = BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, firstId, 5));
        String tableId = story.tablet(0).definition().id();
        return story.await(story.ask(
                story.owner(),
                new Call.Append(ORDERS, tableId, 0, stream, job.token(), offset, 1, 0, null, RowFormat.NATIVE, rows)));
    }

    @Test
    void preemptedWritersLateBatchIsRefused() {
        Client.Writer preempted = story.open("job");
        story.await(preempted.append(5));
        Client.Writer successor = story.await(story.newClient().open(ORDERS, "job"));

        var late = preempted.append(5);
        story.until(late::isDone);

        assertThat(late.exceptionNow()).hasMessageContaining("opened by another writer");
        assertThat(story.await(successor.append(2))).isEqualTo(7);
    }

    @Test
    void manifestAndBucketLevelOffOverManyCommits() {
        List<Integer> manifestBytes = new ArrayList<>();
        List<Long> uploads = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            for (int commits = 0; commits < 150; commits++) {
                story.await(story.open("job-" + commits % 5).append(1));
                story.await(story.client.checkpoint(ORDERS));
            }
            story.pass(30);
            manifestBytes.add(story.state().snapshot().encode().length);
            uploads.add(story.cluster.store().objects().keySet().stream()
                    .filter(key -> key.startsWith(Keys.UPLOADS))
                    .count());
        }

        assertThat(manifestBytes.getLast()).isLessThan(manifestBytes.getFirst() * 11 / 10);
        assertThat(uploads).as("one version, and too few files to rewrite").allMatch(count -> count <= 4);
    }

    @Test
    void rowsOfEverySchemaReadTheSameFromTheLogFromPacksAndFromTheBase() {
        Client.Writer narrow = story.open("narrow");
        story.await(narrow.append(5));
        story.await(story.client.addColumn(ORDERS));
        story.await(story.open("wide").append(5));
        story.await(story.client.addColumn(ORDERS));
        story.await(narrow.append(5));

        assertThat(story.rows()).isEqualTo(15);
        story.pass(2);
        assertThat(story.tablet(0).generations().loggedBytes()).isZero();
        assertThat(story.rows()).isEqualTo(15);
        story.checkpoint();
        assertThat(story.rowsInBase()).isEqualTo(15);
    }

    @Test
    void tableThatCannotBeMergedSaysWhyAndDoesNotStallItsShard() {
        var broken = new TableName("shop", "broken");
        story.await(story.client.createTable(broken, 1));
        story.await(story.client.open(broken, "job").thenCompose(writer -> writer.append(5)));
        story.cluster.breakEncodingOf(broken);
        List<String> causes = new ArrayList<>();
        var stuck = story.client.checkpoint(broken, new CheckpointListener() {
            @Override
            public void progressed(TableName table, int tablet, Reply.Progress progress) {
                causes.add(String.valueOf(progress.cause()));
            }
        });

        story.write(5);
        story.checkpoint();
        story.cleanUp();

        assertThat(story.rowsInBase()).isEqualTo(5);
        assertThat(stuck).isNotDone();
        assertThat(causes).anyMatch(cause -> cause.contains("the encoder cannot handle"));
        story.cluster.heal();
        assertThat(story.await(stuck).published()).containsExactly(1L);
    }
}
