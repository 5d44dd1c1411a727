package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A queue whose turns all end at once must not be run on one stack, since a future swallows the overflow. */
class LongQueueTest {
    private static final int QUEUED = 10_000;
    private static final int LARGE = 4000;

    @AutoClose
    private final Story story =
            new Story(Story.hasty().mergeBytes(20_000).memoryBytes(150_000).packInterval(Duration.ofSeconds(100)), 1);

    @Test
    void everyJobThatAddsTheSameColumnIsAnswered() {
        TableDefinition table = story.tablet(0).definition();
        var alter = new Call.AlterTable(ORDERS, table.id(), 0, Rows.withAnotherColumn(table.schema(), "jobs"));
        var version = story.hold(uploading(".metadata"));
        var replies = IntStream.range(0, QUEUED)
                .mapToObj(_ -> story.ask(story.owner(), alter))
                .toList();
        story.untilHit(version);
        story.pass(1);

        version.lift();
        story.pass(5);

        assertThat(answered(replies)).isEqualTo(QUEUED);
        story.write(1);
        story.checkpoint();
        assertThat(story.rowsInBase()).isOne();
    }

    @Test
    void batchesThatFailTogetherBehindALargeOneGiveTheirMemoryBack() {
        TableDefinition table = story.tablet(0).definition();
        var open = new Call.OpenStream(ORDERS, table.id(), 0, "job", "writer", 0);
        long token = story.await(story.client.router().call(open)).stream().token();
        Machine owner = story.owner();
        story.peersOf(owner).forEach(Machine::kill);
        var upload = story.hold(uploadingTheNextPack());
        story.ask(owner, append(table, token, 1, LARGE)); // It leaves a gap, so none of these rows is ever stored.
        story.untilHit(upload);
        var replies = IntStream.range(0, QUEUED)
                .mapToObj(i -> story.ask(owner, append(table, token, LARGE + i, 1)))
                .toList();
        story.pass(1);
        assertThat(answered(replies)).isZero();
        assertThat(story.count(Counters.Count.APPENDS_DELAYED))
                .as("they wait, until they fill the memory")
                .isBetween(1L, QUEUED / 2L);

        story.await(story.client.router().call(new Call.SplitShard(0, "000")));
        upload.lift();
        story.pass(5);

        assertThat(answered(replies)).isEqualTo(QUEUED);
        assertThat(story.owner()).isEqualTo(owner);
        var next = story.hold(uploadingTheNextPack());
        story.ask(owner, append(table, token, 1, 3 * LARGE));
        story.untilHit(next);
        var small = story.open("other").append(1);
        story.pass(5);
        assertThat(small).isCompleted();
        next.lift();
    }

    /** Every attempt at it, and no later pack. */
    private static Predicate<StoreRequest> uploadingTheNextPack() {
        var key = new AtomicReference<String>();
        return uploading(".pack")
                .and(request ->
                        key.compareAndSet(null, request.key()) || request.key().equals(key.get()));
    }

    private static Call.Append append(TableDefinition table, long token, long offset, int rows) {
        byte[] batch = BatchCodec.encode(Rows.batch(table.schema(), offset, rows));
        return new Call.Append(
                ORDERS, table.id(), 0, "job", token, offset, offset + 1, 0, null, RowFormat.NATIVE, batch);
    }

    private static long answered(List<CompletableFuture<Reply>> replies) {
        return replies.stream().filter(CompletableFuture::isDone).count();
    }
}
