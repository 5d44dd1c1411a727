package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.lake.ToyLake;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After a schema change, stock readers misread a table's older files until they are written again. */
class RenewalTest {
    private static final String REWRITTEN_FILE = "all" + ToyLake.DATA_SUFFIX;

    enum Reader {
        LOOK_UP,
        CHECKPOINT,
        CHECKPOINT_OF_NEW_ROWS
    }

    @AutoClose
    private final Story story = new Story(Story.hasty(), 2);

    @BeforeEach
    void changeTheSchemaOfStoredRows() {
        story.write(3);
        story.checkpoint();
        story.await(story.client.addColumn(ORDERS));
    }

    @ParameterizedTest
    @EnumSource
    void aReaderIsNotGivenTheOlderFiles(Reader reader) {
        Receipt receipt = story.await(ask(reader));

        assertThat(isOutdated(receipt)).isFalse();
        assertThat(story.count(Counters.Count.REWRITES)).isOne();
    }

    @Test
    void norByTheNextOwner() {
        story.restartOwner();

        assertThat(isOutdated(story.await(ask(Reader.CHECKPOINT)))).isFalse();
    }

    @Test
    void severalChangesShareOneRewriteThatNobodyNeedAskFor() {
        for (int change = 0; change < 5; change++) {
            story.pass(5);
            story.await(story.client.addColumn(ORDERS));
        }
        assertThat(story.count(Counters.Count.REWRITES)).isZero();

        story.pass(60);

        assertThat(story.count(Counters.Count.REWRITES)).isOne();
        assertThat(ToyLake.isOutdated(story.tablet(0).home().base().metadataKey()))
                .isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aLongRewriteHoldsReadersBackOnlyOnce(Reader reader) {
        story.hold(uploading(REWRITTEN_FILE));
        var first = ask(reader);
        story.pass(4);
        assertThat(first).isNotDone();
        story.pass(2);
        assertThat(isOutdated(first.resultNow())).isTrue();

        var second = ask(reader);
        story.pass(2);

        assertThat(second).isCompleted();
    }

    @Test
    void howeverLongTheRewriteNoReceiptLeadsAStockReaderToTheOlderFiles() {
        var slow = story.hold(uploading(REWRITTEN_FILE));

        assertThat(story.await(ask(Reader.CHECKPOINT)).metadataLocation()).startsWith(Receipt.WITHHELD);
        assertThat(story.await(ask(Reader.CHECKPOINT_OF_NEW_ROWS)).metadataLocation())
                .startsWith(Receipt.WITHHELD);

        slow.lift();
        story.pass(60);
        assertThat(story.await(ask(Reader.CHECKPOINT)).metadataLocation()).doesNotStartWith(Receipt.WITHHELD);
    }

    @Test
    void aScanOfTheBaseTableDoesNotWait() {
        story.hold(uploading(REWRITTEN_FILE));

        var scan = story.client.scan(ORDERS, true);

        story.pass(3);
        assertThat(scan).isCompletedWithValue(3);
    }

    @ParameterizedTest
    @EnumSource
    void norIfTheWaitIsSetToOutlastIt(Reader reader) {
        try (var patient = new Story(Story.hasty().rewriteWait(Duration.ofDays(1)), 2)) {
            patient.write(3);
            patient.checkpoint();
            patient.await(patient.client.addColumn(ORDERS));
            var slow = patient.hold(uploading(REWRITTEN_FILE));

            var early = ask(patient, reader).handle((receipt, failure) -> failure == null && isOutdated(receipt));
            patient.pass(120);
            slow.lift();

            assertThat(patient.await(early)).isFalse();
            assertThat(isOutdated(patient.await(ask(patient, reader)))).isFalse();
        }
    }

    @Test
    void furtherChangesDoNotProlongTheWait() {
        story.hold(uploading(REWRITTEN_FILE));
        var checkpoint = ask(Reader.CHECKPOINT);
        story.pass(3);

        story.await(story.client.addColumn(ORDERS));
        story.pass(3);

        assertThat(checkpoint).isCompleted();
    }

    @Test
    void aRewriteThatIsAwaitedPassesThoseThatAreNot() {
        var slow = story.hold(uploading(REWRITTEN_FILE));
        story.untilHit(slow);
        List<TableName> tables = IntStream.range(0, 40)
                .mapToObj(n -> TableName.parse("shop.t" + n))
                .toList();
        for (TableName table : tables) {
            story.await(story.client.createTable(table, 1));
            story.await(story.client.open(table, "writer").thenCompose(writer -> writer.append(1)));
            story.await(story.client.checkpoint(table));
            story.await(story.client.addColumn(table));
        }
        story.pass(15);
        var lookUp = story.client.router().call(new Call.DescribeTable(tables.getLast(), true));
        story.pass(1);

        slow.lift();

        assertThat(isOutdated(story.await(lookUp).receipt())).isFalse();
        // Each bucket has a line of its own, so a few others end meanwhile.
        assertThat(story.count(Counters.Count.REWRITES)).isLessThan(tables.size() / 3);
    }

    @Test
    void writersAndScansDoNotWait() {
        story.write(2);

        assertThat(story.rows()).isEqualTo(5);
        assertThat(story.count(Counters.Count.REWRITES)).isZero();
    }

    private CompletableFuture<Receipt> ask(Reader reader) {
        return ask(story, reader);
    }

    private static CompletableFuture<Receipt> ask(Story story, Reader reader) {
        if (reader == Reader.CHECKPOINT_OF_NEW_ROWS) {
            story.write(1);
        }
        return reader == Reader.LOOK_UP
                ? story.client
                        .router()
                        .call(new Call.DescribeTable(ORDERS, true))
                        .thenApply(Reply.Table::receipt)
                : story.newClient().checkpoint(ORDERS);
    }

    private static boolean isOutdated(Receipt receipt) {
        return ToyLake.isOutdated(receipt.metadataLocation());
    }
}
