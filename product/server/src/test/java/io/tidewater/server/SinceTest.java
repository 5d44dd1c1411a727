package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.Position;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.client.Tidewater;
import io.tidewater.client.scan.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The rows since a receipt, as the Java client reads them. */
@ExtendWith(SharedCluster.Resolver.class)
class SinceTest {
    private final Tidewater client;

    SinceTest(SharedCluster shared) {
        client = Tidewater.connect(shared.node.address());
    }

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void consecutiveReadsHoldEveryRowOnce() {
        String table = "since.rows";
        client.createTable(table, Schema.parse("id long"), 3, List.of("bucket(2, id)"));
        Receipt first = client.checkpoint(table);
        var receipts = new ArrayList<>(List.of(first));

        for (int run = 0; run < 24; run++) {
            append(table, run);
            if (run == 5) {
                client.addColumn(table, "late", Type.INT);
            }
            Receipt receipt = client.checkpoint(table);
            assertThat(ids(client.scanSince(receipt, receipts.getLast().position())))
                    .isEqualTo(idsOfRuns(run, run + 1));
            receipts.add(receipt);
        }

        Receipt last = client.checkpoint(table);
        assertThat(ids(client.scanSince(last, null))).isEqualTo(idsOfRuns(0, 24));
        assertThat(ids(client.scanSince(last, last.position()))).isEmpty();
        assertThat(ids(client.scanSince(receipts.get(9), receipts.get(4).position())))
                .isEqualTo(idsOfRuns(4, 9));
        var sinceThird = ScanRequest.all().withSince(receipts.get(3).position());
        assertThat(client.scan(last, sinceThird.withCount(true)).count()).isEqualTo(210);
        assertThat(ids(client.scan(last, sinceThird.withWhere("id < 40")))).isEqualTo(idsOfRuns(3, 4));
        assertThat(ids(client.scan(last, sinceThird.withLimit(7L)))).hasSize(7).allMatch(id -> id >= 30);
    }

    @Test
    void aPositionThatDoesNotLeadUpToTheReceiptIsRefused() {
        String table = "since.refusals";
        client.createTable(table, "id long");
        append(table, 0);
        Receipt dropped = client.checkpoint(table);
        client.dropTable(table);
        client.createTable(table, "id long");
        append(table, 0);
        Receipt earlier = client.checkpoint(table);
        append(table, 1);
        Receipt later = client.checkpoint(table);

        assertRefused(later, dropped.position(), "another table, or of a since.refusals that was dropped");
        assertRefused(earlier, later.position(), "later than this receipt");
        assertRefused(later, "9" + later.position(), "later than this receipt");
        for (int length = 0; length < later.position().length(); length++) {
            assertRefused(later, later.position().substring(0, length), "must be a receipt's position");
        }
        assertThatThrownBy(() -> client.scan(table, ScanRequest.all().withSince(Position.START)))
                .hasMessageContaining("since is for scanning a receipt");
    }

    private void assertRefused(Receipt receipt, String position, String reason) {
        assertThatThrownBy(() -> client.scanSince(receipt, position))
                .hasMessageContaining(reason)
                .extracting(thrown -> ((TidewaterException) thrown).code())
                .isEqualTo(ErrorCode.BAD_POSITION);
    }

    private void append(String table, int run) {
        try (var stream = client.stream(table, "job-" + run % 7)) {
            stream.append(
                    idsOfRuns(run, run + 1).stream().map(id -> Map.of("id", id)).toList());
        }
    }

    private static List<Long> idsOfRuns(int from, int to) {
        return LongStream.range(10L * from, 10L * to).boxed().toList();
    }

    private static List<Long> ids(Scan scan) {
        return scan.readAll().rows().stream()
                .map(row -> (Long) row.get("id"))
                .sorted()
                .toList();
    }
}
