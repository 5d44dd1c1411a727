package io.tidewater.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.bench.report.Report;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each check must be able to fail. Six tables each get one append of 100 rows and then checkpoints, through a server
 * that wrongs five of them, each in its own way.
 */
class BrokenServerTest {
    private static final Schema SCHEMA =
            Schema.parse("row_id long not null, due_at timestamptz not null, note string not null");

    private static final String LOSES = "events_0";
    private static final String DOUBLES = "events_1";
    private static final String ALTERS = "events_2";
    private static final String LIES = "events_3";
    private static final String STALLS = "events_4";
    private static final String SOUND = "events_5";

    private static Report report;

    @BeforeAll
    static void runAgainstABrokenServer(@TempDir Path dir) throws IOException {
        String json = Workloads.json("""
                'nodes': 1, 'duration_s': 5, 'drain_s': 3, 'rows_per_s': 3000,
                'rate_changes': [{'at_s': 0.2, 'for_s': 5, 'factor': 0}],
                'checkpoints': [{'at_s': 0.9, 'every_s': 1, 'count': 6, 'pick': 'distinct'}]""", "'tables': 6, 'jobs': {'count': 6, 'flush_ms': 200, 'aligned': true}");
        try (var cluster = new LocalCluster(
                        ClusterOptions.in(dir.resolve("cluster")).withNodes(1));
                var node = new FaultyNode(
                        cluster.node(0).url(), BrokenServerTest::changeCall, BrokenServerTest::changeReply)) {
            cluster.node(0).set("advertise", node.url());
            cluster.start();
            var options = BenchOptions.builder(Files.writeString(dir.resolve("workload.json"), json))
                    .url(node.url())
                    .keep(dir.resolve("run"))
                    .stores(bucket -> CloudStore.open(bucket, cluster.blob().url(), "test", "unused"));
            report = Bench.run(options.build(), _ -> {});
        }
    }

    @Test
    void aLostRowIsCaught() {
        assertThat(report.rowsLost()).isEqualTo(1);
        assertThat(problemsOf(LOSES)).contains("the final read lacks 1 acknowledged rows, from row 99 of stream 0");
    }

    @Test
    void aDoubledRowIsCaught() {
        assertThat(report.rowsDuplicated()).isPositive();
        assertThat(problemsOf(DOUBLES)).contains("the final read repeats 1 rows");
    }

    @Test
    void aWrongValueIsCaught() {
        assertThat(report.rowsWrong()).isEqualTo(1);
        assertThat(problemsOf(ALTERS)).singleElement().asString().contains("row 0 of stream 2, whose note is forged");
    }

    @Test
    void aFalseCheckpointIsCaughtThoughNoRowIsLost() {
        assertThat(report.falseCheckpoints()).isPositive();
        assertThat(problemsOf(LIES))
                .isNotEmpty()
                .allMatch(problem -> problem.matches("the receipt of the checkpoint .* lacks 100 acknowledged rows.*"));
    }

    @Test
    void anAppendThatIsNeverAcknowledgedIsUnfinished() {
        assertThat(report.problems()).contains("1 appends were never acknowledged");
        assertThat(report.rowsOffered() - report.rowsAcknowledged()).isEqualTo(100);
    }

    @Test
    void theRunFailsButTheSoundTableIsNotBlamed() {
        assertThat(report.passed()).isFalse();
        assertThat(problemsOf(SOUND)).isEmpty();
    }

    private static List<String> problemsOf(String table) {
        return report.problems().stream()
                .filter(problem -> problem.startsWith(table + ": "))
                .map(problem -> problem.substring(table.length() + 2))
                .toList();
    }

    private static Call<?> changeCall(Call<?> call) {
        if (!(call instanceof Call.Append append)) {
            return call;
        }
        return switch (append.table().name()) {
            case LOSES -> withRows(append, rows -> rows.slice(0, 99));
            case DOUBLES -> withRows(append, rows -> RowBatch.concat(List.of(rows, rows.slice(40, 41))));
            case ALTERS -> withRows(append, BrokenServerTest::forgeFirstNote);
            default -> call;
        };
    }

    private static Reply changeReply(Call<?> call, Reply reply) {
        if (call instanceof Call.Append append && reply instanceof Reply.Appended) {
            return append.table().name().equals(STALLS)
                    ? Reply.Failure.of(ErrorCode.BUSY, "for ever")
                    : new Reply.Appended(100);
        }
        if (call instanceof Call.Seal seal
                && seal.table().name().equals(LIES)
                && reply instanceof Reply.Sealed sealed) {
            // "Nothing to seal", as a stale owner would say, which an empty base table covers.
            return new Reply.Sealed(sealed.tableId(), sealed.tablets(), 0, empty(sealed.receipt()));
        }
        return reply;
    }

    private static RowBatch forgeFirstNote(RowBatch rows) {
        var forged = new HashMap<>(rows.row(0));
        forged.put("note", "forged");
        var first = RowBatch.builder(SCHEMA);
        first.addRow(forged);
        return RowBatch.concat(List.of(first.build(), rows.slice(1, 100)));
    }

    private static Receipt empty(Receipt receipt) {
        return new Receipt(
                receipt.table(),
                receipt.tableId(),
                receipt.metadataLocation(),
                null,
                receipt.readableUntilMillis(),
                List.of(0L),
                receipt.position());
    }

    private static Call.Append withRows(Call.Append call, UnaryOperator<RowBatch> change) {
        return new Call.Append(
                call.table(),
                call.tableId(),
                call.tablet(),
                call.stream(),
                call.token(),
                call.offset(),
                call.sequence(),
                call.schemaId(),
                call.cursor(),
                call.format(),
                BatchCodec.encode(change.apply(BatchCodec.decode(SCHEMA, call.rows()))));
    }
}
