package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.table.Removals;
import io.tidewater.core.Counters.Count;
import io.tidewater.core.layout.NamespaceRules;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Host;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Deletes and retention. The story's own checks require that just the right rows go, and then every copy of them. */
class RemovingRowsTest {
    private static final TableName EVENTS = new TableName("shop", "events");
    private static final Retention A_MINUTE = Retention.of("at", Duration.ofMinutes(1));

    @AutoClose
    private final Story story = new Story(Story.hasty().mergeAge(Duration.ofDays(1000)), 3);

    @Test
    void laterRowsStayThoughOneCheckpointMergesThemWithEarlierOnesAndCompactionJoinsThemAll() {
        List.of(0, 1, 2).forEach(tablet -> story.writeTo(tablet, 2));
        var passes = story.hold(uploading(ToyLake.DATA_SUFFIX));
        Client.Delete delete = story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE));
        List.of(0, 1, 2).forEach(tablet -> story.writeTo(tablet, 5));
        story.await(story.client.seal(ORDERS));
        story.restartOwner();
        passes.lift();
        story.checkpoint();
        story.until(() -> story.count(Count.REWRITES) > 0);

        assertThat(story.await(story.client.finish(delete))).isEqualTo(6);

        assertThat(story.rows()).isEqualTo(15);
    }

    @Test
    void aStreamCarriesOnFromItsOffsetAndARepeatOfADeletedBatchBringsNothingBack() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(4));

        assertThat(deleteAll()).isEqualTo(4);

        assertThat(story.await(writer.append(1))).isEqualTo(5);
        story.restartOwner();
        assertThat(story.await(story.open("job").append(1))).isEqualTo(6);
        assertThat(story.rows()).isEqualTo(2);
    }

    @Test
    void anAbandonedDeleteStopsAndCanBeFinishedByAnotherClient() {
        for (int file = 0; file < 3; file++) {
            story.write(2);
            story.checkpoint();
        }
        Client quitter = story.newClient();
        Client.Delete delete = story.await(quitter.beginDelete(ORDERS, 0, Long.MAX_VALUE));
        var commit = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        var abandoned = quitter.finish(delete);
        story.untilHit(commit);
        quitter.host().kill();
        story.pass(20);
        commit.lift();
        story.pass(30);
        assertThat(abandoned).isNotDone();
        assertThat(story.rows()).isEqualTo(4);

        story.await(story.client.finish(delete));

        assertThat(story.rows()).isZero();
    }

    @Test
    void anOwnerFrozenInTheMiddleOfADeleteCommitsNothingWhenItWakes() {
        story.write(4);
        story.checkpoint();
        var upload = story.hold(uploading(ToyLake.DATA_SUFFIX).and(Story.sentBy(story.owner())));
        var deleted = story.client.beginDelete(ORDERS, 0, 1).thenCompose(story.client::finish);
        story.untilHit(upload);
        Machine frozen = story.freezeOwner();
        assertThat(story.await(deleted)).isEqualTo(2);
        assertThat(deleteAll()).isEqualTo(2);

        upload.lift();
        frozen.wake();
        story.pass(10);

        assertThat(story.rows()).isZero();
    }

    @Test
    void aDeleteIsRefusedUntilItsCutIsPublished() {
        story.write(1);
        var ticket = story.await(story.client.seal(ORDERS)).ticket();
        story.hold(uploading(ToyLake.DATA_SUFFIX));
        var early = new Call.DeleteRows(ORDERS, ticket.tableId(), "id", ticket.generations(), 0, "id >= 0", 1000);

        assertThatThrownBy(() -> story.await(story.client.router().call(early))).hasMessageContaining("finish");
    }

    @Test
    void aDeleteWhoseColumnHasGoneFailsAloud() {
        story.await(story.client.addColumn(ORDERS, "email"));
        story.write(1);
        var removals = new Removals(story.client.router(), story.client.host());
        var begun = story.await(removals.begin(ORDERS, "email is not null"));
        story.await(story.client.dropColumn(ORDERS, "email"));

        assertThatThrownBy(() -> story.await(removals.finish(begun, _ -> {}))).hasMessageContaining("was changed");
        assertThat(story.rows()).isOne();
    }

    @Test
    void anIdleShardLetsGoOfTheLogThatHeldDeletedRows() {
        try (var idle = new Story(Story.hasty().packInterval(Duration.ofSeconds(5)), 1)) {
            idle.write(3);
            idle.await(idle.client.beginDelete(ORDERS, 0, Long.MAX_VALUE).thenCompose(idle.client::finish));
            assertThat(idle.cluster.auditors().copiesOfErasedRows()).isNotEmpty();

            idle.until(() -> idle.cluster.auditors().copiesOfErasedRows().isEmpty());
        }
    }

    @Test
    void aNamespacesRetentionReachesANewTableUnlessThatHasItsOwn() {
        story.await(story.client.setRetention("shop", A_MINUTE));
        story.await(story.client.createTable(EVENTS, Rows.TIMED_SCHEMA, 2));
        story.await(story.client.setRetention("shop.events", Retention.FOREVER));
        story.write(3);
        story.checkpoint();
        writeEvents();
        story.pass(200);
        assertThat(events()).isEqualTo(6);

        story.await(story.client.setRetention("shop.events", null));
        story.restartOwner();
        story.pass(10);

        assertThat(events()).as("the row without a time").isOne();
        assertThat(story.rows()).as("a table without the column").isEqualTo(3);
    }

    @Test
    void rowsStayForTheirPeriodAndGoWithinASixthMoreFromAnIdleTable() {
        story.await(story.client.createTable(EVENTS, Rows.TIMED_SCHEMA, 1));
        story.await(story.client.setRetention("shop.events", Retention.of("at", Duration.ofMinutes(2))));
        writeEvents();
        long now = story.world.nowNanos() / 1_000_000_000;

        story.pass((int) (118 - now));
        assertThat(events()).isEqualTo(6);
        story.pass(22);
        assertThat(events()).isOne();
    }

    @Test
    void aLateCopyOfAChangeDoesNotBringAnOldRetentionBack() {
        story.await(story.client.createTable(EVENTS, Rows.TIMED_SCHEMA, 1));
        for (String subject : List.of("shop", "shop.events")) {
            Reply.Kept first = story.await(story.client.router().call(new Call.ReadRetention(subject)));
            story.await(story.client.setRetention(subject, A_MINUTE));
            story.await(story.client.setRetention(subject, null));

            var late = new Call.SetRetention(subject, first.tableId(), first.version(), A_MINUTE);
            assertThatThrownBy(() -> story.await(story.client.router().call(late)))
                    .hasMessageContaining("has changed");
        }
        writeEvents();
        story.pass(200);
        assertThat(events()).isEqualTo(6);
    }

    @Test
    void anOwnerThatCannotReadTheRulesExpiresNoMoreByTheOldOnes() {
        story.await(story.client.createTable(EVENTS, Rows.TIMED_SCHEMA, 1));
        story.await(story.client.setRetention("shop", A_MINUTE));
        writeEvents();
        story.pass(2);
        var reads = story.hold(request -> request.key().startsWith("retention/")
                && Story.sentBy(story.owner()).test(request));
        story.pass(2);
        story.await(NamespaceRules.NONE.change(
                new RetryingStore(story.cluster.store().direct(), new Host(story.world, "admin")), "shop", 1, null));

        story.pass(200);
        reads.lift();
        story.pass(10);

        assertThat(events()).isEqualTo(6);
    }

    @Test
    void aTablesOwnRetentionCanBeChangedWhileTheNamespacesRulesAreOutOfReach() {
        story.await(story.client.createTable(EVENTS, Rows.TIMED_SCHEMA, 1));
        story.await(story.client.setRetention("shop.events", A_MINUTE));
        var reads = story.hold(request -> request.key().startsWith("retention/"));

        assertThat(story.await(story.client.setRetention("shop.events", Retention.FOREVER))
                        .inForce())
                .isEqualTo(Retention.FOREVER);
        reads.lift();
    }

    @Test
    void aRetentionNamesItsColumnInAnyLetterCase() {
        story.await(story.client.createTable(EVENTS, Rows.TIMED_SCHEMA, 1));
        Retention shouted = Retention.of("AT", Duration.ofMinutes(1));
        story.await(story.client.setRetention("shop", shouted));

        assertThat(story.await(story.client.setRetention("shop.events", shouted))
                        .inForce())
                .isEqualTo(A_MINUTE);
        assertThat(story.await(story.client.setRetention("shop.events", null)).inForce())
                .isEqualTo(A_MINUTE);
    }

    private long deleteAll() {
        return story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE).thenCompose(story.client::finish));
    }

    private void writeEvents() {
        story.await(story.client.open(EVENTS, "job").thenCompose(writer -> writer.append(6)));
        story.await(story.client.checkpoint(EVENTS));
    }

    private int events() {
        return story.await(story.client.scan(EVENTS, false));
    }
}
