package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions on real nodes, from Java and over HTTP. */
@ExtendWith(SharedCluster.Resolver.class)
class TransactionsTest {
    private static final String COLUMNS = "id long, score float, note string";

    /** With their notes, more than a small commit takes. */
    private static final int MANY = 20_000;

    private final SharedCluster shared;

    @AutoClose
    private final Tidewater tidewater;

    TransactionsTest(SharedCluster shared) {
        this.shared = shared;
        this.tidewater = Tidewater.connect(shared.first.address());
    }

    @Test
    void theManualsJobTakesEachRowOnce() {
        tidewater.createTable("job.clicks", COLUMNS);
        tidewater.createTable("job.visits", Schema.parse(COLUMNS), 2, List.of("bucket(2, id)"));
        long stored = 0;
        for (int more : List.of(0, 3, 0, MANY, 2)) {
            try (var clicks = tidewater.stream("job.clicks", "site")) {
                clicks.append(rows(stored, stored + more));
            }
            stored += more;

            try (var out = tidewater.transaction("job.visits", "sessionize")) {
                Receipt receipt = tidewater.checkpoint("job.clicks");
                try (var clicks = tidewater.scan(receipt, ScanRequest.all().withSince(out.cursor()))) {
                    for (RowBatch batch : clicks) {
                        out.append(batch);
                    }
                }
                out.commit(receipt.position());
            }

            assertThat(ids("job.visits"))
                    .isEqualTo(LongStream.range(0, stored).boxed().toList());
        }
        assertThat(tidewater.listTransactions("job.visits"))
                .extracting(TransactionState::commits)
                .containsExactly(5L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MANY})
    void rowsThatAreLeftOrFencedAreNotStored(int count) {
        String table = tidewater.createTable("job.left" + count, COLUMNS).name().toString();
        Transaction left = tidewater.transaction(table, "job");
        left.append(rows(0, count));
        assertThatThrownBy(left::close).hasMessageContaining("not committed");

        try (var fenced = tidewater.transaction(table, "job")) {
            fenced.append(rows(0, count));
            tidewater.transaction(table, "job").close();
            assertThatThrownBy(() -> fenced.commit("a")).hasMessageContaining("another holder");
            assertThatThrownBy(() -> fenced.commit("a")).hasMessageContaining("has not succeeded");
        }
        assertThat(ids(table)).isEmpty();
    }

    @Test
    void aBadRowEndsTheTransactionOnlyIfOthersOfItsAppendWereTaken() {
        tidewater.createTable("job.bad", COLUMNS);
        var many = new ArrayList<>(rows(0, MANY));
        many.add(Map.of("id", "x"));
        try (var out = tidewater.transaction("job.bad", "job")) {
            assertThatThrownBy(() -> out.append(many.subList(MANY - 1, MANY + 1)))
                    .hasMessageContaining("row 2");
            out.append(rows(0, 1));
            out.commit("a");
            assertThatThrownBy(() -> out.append(many)).hasMessageContaining("row " + (MANY + 1));
            assertThatThrownBy(() -> out.commit("b")).hasMessageContaining("cannot be used");
        }
        assertThat(ids("job.bad")).containsExactly(0L);
    }

    @Test
    void oneBatchPastTheLimitOfAnAppendIsStagedAndOnlyNamedPartsCount() {
        tidewater.createTable("job.parts", COLUMNS);
        String kept;
        try (var part = tidewater.stage("job.parts");
                var retried = tidewater.stage("job.parts")) {
            RowBatchBuilder large = RowBatch.builder(part.schema());
            rows(0, 2 * MANY).forEach(large::addRow);
            part.append(large.build());
            kept = part.finish();
            retried.append(rows(0, 1));
            retried.finish();
        }
        try (var out = tidewater.transaction("job.parts", "job")) {
            out.commit("a", List.of(kept));
        }
        assertThat(ids("job.parts"))
                .isEqualTo(LongStream.range(0, 2 * MANY).boxed().toList());
    }

    @Test
    void joinedAppendsKeepTheDigitsOfAFloatThatIsWidenedMeanwhile() {
        tidewater.createTable("job.floats", COLUMNS);
        try (var out = tidewater.transaction("job.floats", "job")) {
            out.append(List.of(Map.of("score", 0.5f)));
            out.append(List.of(Map.of("score", 0.1)));
            tidewater.widenColumn("job.floats", "score", Type.DOUBLE);
            out.commit(null);
        }
        assertThat(tidewater.scan("job.floats").readAll().rows())
                .extracting(row -> row.get("score"))
                .containsExactlyInAnyOrder(0.5, 0.1);
    }

    @Test
    void overHttpACommitMayBeRepeatedThroughAnyNodeButNotChanged() {
        String table = shared.nameOnSecond("curl");
        Http http = shared.first;
        http.createTable(table);
        String job = "/v1/tables/" + table + "/transactions/a%2Fb";
        String first = job + "/commit?cursor=a&handle="
                + http.post(job + "/open", "").ok().path("handle").asText();

        assertThat(http.post(first, "{\"id\": \"x\"}").code()).isEqualTo("bad_rows");
        String next = http.post(first, Http.rows(0, 2)).ok().path("handle").asText();
        shared.second.post(first, Http.rows(0, 2)).ok();
        assertThat(http.post(first, Http.rows(2, 4)).code()).isEqualTo("commit_conflict");

        List<String> parts = Stream.of(Http.rows(2, 4), "", Http.rows(4, 6))
                .map(rows -> http.post("/v1/tables/" + table + "/parts", rows)
                        .ok()
                        .path("part")
                        .toString())
                .toList();
        Function<List<String>, Http.Response> commit =
                some -> http.post(job + "/commit-parts", "{\"handle\": \"" + next + "\", \"parts\": " + some + "}");
        assertThat(commit.apply(List.of("null")).code()).isEqualTo("bad_request");
        commit.apply(parts.subList(0, 2)).ok();
        assertThat(http.post(job + "/open", "").ok().path("cursor").asText()).isEqualTo("a");
        commit.apply(parts.subList(0, 2)).ok();
        assertThat(commit.apply(parts.subList(2, 3)).code()).isEqualTo("commit_conflict");
        assertThat(http.post(job + "/commit?handle=1", "").code()).isEqualTo("bad_request");
        assertThat(http.count(table)).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"receipt", "live", "checkpoint"})
    void aReplacementIsCheckedAgainstWhatTheClientHasRead(String way) {
        String table = "reread." + way;
        tidewater.createTable(table, COLUMNS);
        send(table, 0, 6);
        for (boolean late : List.of(true, false)) {
            try (var out = tidewater.transaction(table, "dedupe")) {
                switch (way) {
                    case "receipt" -> tidewater.count(tidewater.checkpoint(table), ScanRequest.all());
                    case "live" -> tidewater.count(table, ScanRequest.all());
                    default -> tidewater.checkpoint(table);
                }
                out.append(rows(0, 1));
                send(table, late ? 2 : 10, late ? 3 : 11);
                if (late) {
                    assertThatThrownBy(() -> out.commit("c", List.of(), "id < 3"))
                            .hasMessageContaining("have been added since the job read them (3 then, 4 now)");
                } else {
                    out.commit("c", List.of(), "id < 3");
                }
            }
        }
        assertThat(ids(table)).containsExactly(0L, 3L, 4L, 5L, 10L);
    }

    @Test
    void aLaterLookAtTheTableDoesNotPassForWhatTheJobRead() {
        String table = "reread.look";
        tidewater.createTable(table, COLUMNS);
        send(table, 0, 2);
        var old = tidewater.checkpoint(table);
        send(table, 2, 3);
        try (var out = tidewater.transaction(table, "days")) {
            tidewater.checkpoint(table);
            tidewater.scan(old, ScanRequest.all()).readAll();
            out.commit("first", List.of(), "id < 1");
            tidewater.count(table, ScanRequest.all());
            assertThatThrownBy(() -> out.commit("second", List.of(), "id >= 1"))
                    .hasMessageContaining("(1 then, 2 now)");
        }
        try (var out = tidewater.transaction(table, "days")) {
            for (int round = 0; round < 3; round++) {
                tidewater.count(table, ScanRequest.all());
                out.append(rows(2, 3));
                out.commit("again", List.of(), "id >= 1");
            }
        }
        assertThat(ids(table)).containsExactly(2L);
    }

    @Test
    void overHttpAReplacementNamesTheReceiptThatItRead() {
        String table = shared.nameOnSecond("reread");
        Http http = shared.first;
        http.createTable(table);
        http.append(table, "s", 0, 4);
        String path = "/v1/tables/" + table;
        Supplier<String> checkpoint = () ->
                http.post(path + "/checkpoint", "").ok().path("pinned_name").asText();
        String commit = path + "/transactions/job/commit?replace=id%3C2&handle="
                + http.post(path + "/transactions/job/open", "")
                        .ok()
                        .path("handle")
                        .asText() + "&read=";
        String before = checkpoint.get();
        tidewater.delete(table, "id = 1");

        assertThat(http.post(commit + before, Http.rows(0, 2)).code()).isEqualTo("rows_changed");
        assertThat(http.post(commit + before + "x", Http.rows(0, 2)).code()).isEqualTo("bad_position");
        assertThat(http.post(commit + "other" + before, Http.rows(0, 2)).code()).isEqualTo("bad_position");
        String after = checkpoint.get();
        http.post(commit + after, Http.rows(0, 1)).ok();
        shared.second.post(commit + after, Http.rows(0, 1)).ok();
        assertThat(ids(table)).containsExactly(0L, 2L, 3L);
    }

    private void send(String table, long from, long to) {
        try (var late = tidewater.stream(table, "producer")) {
            late.append(rows(from, to));
        }
    }

    private static List<Map<String, ?>> rows(long from, long to) {
        String note = "x".repeat(1000);
        return LongStream.range(from, to)
                .<Map<String, ?>>mapToObj(id -> Map.of("id", id, "note", note))
                .toList();
    }

    private List<Long> ids(String table) {
        return tidewater.scan(table).readAll().rows().stream()
                .map(row -> (Long) row.get("id"))
                .sorted()
                .toList();
    }
}
