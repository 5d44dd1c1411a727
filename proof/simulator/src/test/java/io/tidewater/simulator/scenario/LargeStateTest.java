package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.Limits;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Schemas and streams that are within every stated limit must not grow past what a request or a node can hold. */
class LargeStateTest {
    @Test
    void aSchemaChangeSendsEachTabletOnlyTheNewSchema() {
        try (var story = new Story(Story.hasty().shards(3), 8)) {
            var sent = new ArrayList<Integer>();
            var read = new ArrayList<Schema>();
            story.cluster.network().observe(new Network.Observer() {
                @Override
                public void answered(Host node, long arrivedAtStep, Call<?> call, Reply reply) {
                    if (call instanceof Call.InstallTablet install) {
                        sent.add(install.definition().schemas().size());
                    } else if (reply instanceof Reply.TabletView view && view.tablet() > 0) {
                        read.addAll(view.definition().schemas());
                    }
                }
            });
            for (int i = 0; i < 5; i++) {
                story.await(story.newClient().addColumn(ORDERS));
            }
            assertThat(sent).isNotEmpty().containsOnly(1);
            assertThat(story.rows()).isZero();
            assertThat(read).as("a scan gets the schemas from the home alone").isEmpty();
            assertThat(story.tablet(7).definition()).isEqualTo(story.tablet(0).definition());
            assertThat(story.tablet(7).definition().schemas()).hasSize(6);
        }
    }

    @Test
    void longCursorsOnManyStreamsAreRefusedWhileOtherTablesCarryOn() {
        try (var story = new Story(Story.hasty().memoryBytes(64 << 20), 1)) {
            Machine owner = story.owner();
            String id = story.tablet(0).definition().id();
            String cursor = "c".repeat(Limits.MAX_CURSOR_BYTES);
            Reply reply = new Reply.Done();
            for (int round = 0; round < 20 && !(reply instanceof Reply.Failure); round++) {
                String prefix = "job-" + round + "-";
                reply = story.await(Futures.all(IntStream.range(0, 100)
                                .mapToObj(i -> story.ask(owner, new Call.OpenStream(ORDERS, id, 0, prefix + i, "w", 0))
                                        .thenCompose(open -> open instanceof Reply.Opened opened
                                                ? story.ask(owner, save(id, opened.stream(), cursor))
                                                : CompletableFuture.completedFuture(open)))
                                .toList()))
                        .getLast();
            }
            assertThat(reply)
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            refusal -> assertThat(refusal.message()).contains("Delete the streams"));
            assertThat(story.state().stateBytes()).isLessThan(16 << 20);

            var other = new TableName("shop", "other");
            story.await(story.client.createTable(other, 1));
            story.await(story.client.open(other, "s").thenCompose(writer -> writer.append(1)));
            story.await(story.client.drop(ORDERS));
            story.until(() -> story.state().quotaBytes() == Long.MAX_VALUE);
        }
    }

    private static Call.Append save(String tableId, StreamState stream, String cursor) {
        byte[] noRows = BatchCodec.encode(Rows.batch(Rows.FIRST_SCHEMA, 0, 0));
        return new Call.Append(
                ORDERS, tableId, 0, stream.name(), stream.token(), 0, 1, 0, cursor, RowFormat.NATIVE, noRows);
    }
}
