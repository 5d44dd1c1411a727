package io.tidewater.core.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each of two tablets has generations 2 and 3 unmerged when it is read. The base table is read after them. */
class ScanPlanTest {
    private static final TableName NAME = TableName.parse("web.clicks");
    private static final TableDefinition TABLE =
            new TableDefinition(NAME, "id", 2, List.of(Schema.parse("id long")), List.of());

    @Test
    void whatHasBeenPublishedMeanwhileIsLeftOut() {
        assertThat(planWith(List.of(2L, 1000L)).join().generations())
                .extracting(Generation::number)
                .containsExactly(3L);
    }

    @Test
    void aBaseTableThatAnAcceptedLossHasRenumberedFailsTheScan() {
        long base = 1L << 32;

        assertThatThrownBy(planWith(List.of(base + 1, base + 1))::join)
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessageContaining("run it again");
    }

    private static CompletableFuture<ScanPlan> planWith(List<Long> published) {
        var table = new Reply.Table(
                TABLE,
                new BaseTable("v", null, null, false),
                new Receipt(NAME, "id", "s3://b/v", null, 0, published, "0-5f0c2a527d1e"));
        var caller = new Caller() {
            @Override
            @SuppressWarnings("unchecked")
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                Reply reply = call instanceof Call.ReadTablet read ? viewOf(read.tablet()) : table;
                return CompletableFuture.completedFuture((R) reply);
            }
        };
        return ScanPlan.fetch(caller, NAME, false);
    }

    private static Reply.TabletView viewOf(int tablet) {
        List<Generation> unmerged = List.of(
                new Generation(2, 1, 1, 0, List.of(), List.of()), new Generation(3, 1, 1, 0, List.of(), List.of()));
        return new Reply.TabletView(TABLE, tablet, "000", 1, "node", 1, List.of(), unmerged, 3, null, null, null);
    }
}
