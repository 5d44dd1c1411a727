package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Deletion;
import io.tidewater.client.Tidewater;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deletes and replacements on real nodes, from Java and over HTTP. */
@ExtendWith(SharedCluster.Resolver.class)
class DeletesTest {
    private final Http node;

    @AutoClose
    private final Tidewater tidewater;

    DeletesTest(SharedCluster shared) {
        this.node = shared.first;
        this.tidewater = Tidewater.connect(node.address());
    }

    @Test
    void aDeleteTakesItsClientsQueuedRowsAndLeavesTheStreamAlone() {
        node.createTable("gone.java", 3);
        try (var writer = tidewater.stream("gone.java", "site")) {
            writer.append(rows(0, 10), "first");

            Deletion done = tidewater.delete("gone.java", "id < 4");
            writer.append(rows(0, 1), "second");

            assertThat(done.rows()).isEqualTo(4);
        }
        assertThat(node.count("gone.java")).isEqualTo(7);
        assertThat(tidewater.listStreams("gone.java").getFirst().nextOffset()).isEqualTo(11);
    }

    @Test
    void overHttpADryRunCountsAndBadInputRemovesNothing() {
        node.createTable("gone.http");
        node.append("gone.http", "site", 0, 10);
        String path = "/v1/tables/gone.http/delete";

        assertThat(node.post(path, Http.quoted("{'where': 'id > 6', 'dry_run': true}"))
                        .ok()
                        .toString())
                .isEqualTo("{\"rows\":3}");
        for (String bad : List.of(
                "{}",
                "{'where': ''}",
                "{'where': 'di > 6'}",
                "{'where': 'id >'}",
                "{'where': 'id > 6', 'dryrun': true}")) {
            assertThat(node.post(path, Http.quoted(bad)).code()).as(bad).isEqualTo("bad_request");
        }
        assertThat(node.post(path, Http.quoted("{'where': 'id > 6'}"))
                        .ok()
                        .get("rows")
                        .asInt())
                .isEqualTo(3);
        assertThat(node.count("gone.http")).isEqualTo(7);
    }

    @Test
    void anEmptyTableTakesADeleteAndAReplacement() {
        node.createTable("gone.empty", 2);
        assertThat(tidewater.delete("gone.empty", "id = 1").rows()).isZero();
        try (var out = tidewater.transaction("gone.empty", "job")) {
            out.commit("none", List.of(), "id = 1");
            out.append(rows(1, 2));
            out.commit("one", List.of(), "id = 1");
        }
        assertThat(node.count("gone.empty")).isEqualTo(1);
    }

    @Test
    void aFollowerIsToldOfAReplacementAndNotOfADelete() {
        node.createTable("gone.followed", 2);
        node.append("gone.followed", "site", 0, 10);
        ScanRequest since = ScanRequest.all()
                .withSince(tidewater.checkpoint("gone.followed").position());
        node.append("gone.followed", "other", 10, 20);
        tidewater.delete("gone.followed", "id in (1, 11)");
        Receipt before = tidewater.checkpoint("gone.followed");

        try (var out = tidewater.transaction("gone.followed", "job")) {
            out.append(rows(0, 2));
            out.commit(null, List.of(), "id < 5");
        }

        Receipt after = tidewater.checkpoint("gone.followed");
        assertThat(tidewater.count(before, since)).isEqualTo(9);
        assertThatThrownBy(() -> tidewater.scan(after, since).readAll())
                .hasMessageContaining("`id < 5`")
                .extracting("code")
                .isEqualTo(ErrorCode.ROWS_REPLACED);
        assertThat(tidewater.count(after, since.withIncludeReplacements(true))).isEqualTo(11);
        assertThat(tidewater.count(after, since.withSince(after.position()))).isZero();
        assertThat(tidewater.count(after, since.withSince("start"))).isEqualTo(16);
    }

    @Test
    void aFollowerIsToldTheFiltersByTheNamesThatItsReceiptHas() {
        String table = "gone.swapped";
        node.post("/v1/tables", Http.quoted("{'table': 'gone.swapped', 'columns': 'a string, b string, c long'}"))
                .ok();
        try (var writer = tidewater.stream(table, "site")) {
            writer.append(List.of(Map.of("a", "b")));
        }
        ScanRequest since =
                ScanRequest.all().withSince(tidewater.checkpoint(table).position());
        Runnable replace = () -> {
            try (var out = tidewater.transaction(table, "job")) {
                out.commit(null, List.of(), "a = 'b' or C = 1");
            }
        };
        replace.run();
        Receipt before = tidewater.checkpoint(table);

        tidewater.renameColumn(table, "a", "not");
        tidewater.renameColumn(table, "b", "a");
        tidewater.dropColumn(table, "c");
        tidewater.addColumn(table, "c", Type.LONG);
        replace.run();

        assertThatThrownBy(() -> tidewater.count(tidewater.checkpoint(table), since))
                .hasMessageContaining(
                        "where `\"not\" = 'b' or \"c (since dropped)\" = 1`, and where `a = 'b' or C = 1`.");
        assertThatThrownBy(() -> tidewater.count(before, since)).hasMessageContaining("where `a = 'b' or C = 1`.");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "equal | score = 0.1",
                "listed | score in (0.1,'0.7' , 2)",
                "ranged | score between 0.1 and 0.3",
                "above | not score > 0.1 or score >= 0.7",
                "inexact | score < 0.100000002"
            })
    void aFollowersFilterPassesTheReplacedRowsAfterAFloatIsWidened(String name, String filter) {
        String table = "gone.widened_" + name;
        tidewater.createTable(table, "score float");
        String rows = Http.quoted("{'score': 0.1}\n{'score': 0.3}\n{'score': 0.7}\n{'score': 2}");
        node.append(table, "site", rows);
        String follower = table + "_copy";
        tidewater.createTable(follower, "score float");
        node.append(follower, "site", rows);
        ScanRequest since =
                ScanRequest.all().withSince(tidewater.checkpoint(table).position());
        try (var out = tidewater.transaction(table, "job")) {
            out.commit(null, List.of(), filter);
        }
        tidewater.widenColumn(table, "score", Type.DOUBLE);
        tidewater.widenColumn(follower, "score", Type.DOUBLE);

        Throwable told = catchThrowable(() -> tidewater.count(tidewater.checkpoint(table), since));
        tidewater.delete(follower, String.valueOf(told.getMessage()).split("`", -1)[1]);

        assertThat(node.count(follower)).isEqualTo(node.count(table));
    }

    @Test
    void aReplacementOverHttpCanBeSentAgainAndRefusesRowsOutsideItsFilter() {
        node.createTable("gone.again");
        node.append("gone.again", "site", 0, 10);
        String job = "/v1/tables/gone.again/transactions/job/";
        String commit = job + "commit?handle="
                + node.post(job + "open", "").ok().get("handle").asText() + "&replace=";

        assertThat(node.post(commit + "id%3C5", Http.rows(3, 7)).text())
                .contains("bad_rows", "2 of the commit's 4 rows");
        assertThat(node.post(commit, Http.rows(0, 2)).code()).isEqualTo("bad_request");
        assertThat(node.count("gone.again")).isEqualTo(10);
        node.post(commit + "id%3C5", Http.rows(0, 2)).ok();
        node.append("gone.again", "late", 0, 1);
        node.post(commit + "id%3C5", Http.rows(0, 2)).ok();

        assertThat(node.post(commit + "id%3C6", Http.rows(0, 2)).code()).isEqualTo("commit_conflict");
        assertThat(node.count("gone.again")).isEqualTo(8);
    }

    @Test
    void aReplacementByTwoFiltersIsRefused() {
        node.createTable("gone.twice");
        node.append("gone.twice", "site", 0, 10);
        String job = "/v1/tables/gone.twice/transactions/job/";
        String commit = job + "commit?handle="
                + node.post(job + "open", "").ok().get("handle").asText();

        assertThat(node.post(commit + "&replace=id%3C5&replace=id%3C2", Http.rows(0, 2))
                        .code())
                .isEqualTo("bad_request");
        assertThat(node.count("gone.twice")).isEqualTo(10);
    }

    @Test
    void aDropThatAsksForADryRunIsRefused() {
        node.createTable("gone.tried");
        node.append("gone.tried", "site", 0, 1);

        assertThat(node.send("DELETE", "/v1/tables/gone.tried", Http.quoted("{'dry_run': true}"))
                        .code())
                .isEqualTo("bad_request");
        assertThat(node.count("gone.tried")).isOne();
        node.send("DELETE", "/v1/tables/gone.tried", "{}").ok();
    }

    @Test
    void aFilterDoesNotPassToAColumnThatHasTakenItsName() {
        tidewater.createTable("gone.renamed", "id long, other long");
        node.append("gone.renamed", "site", Http.quoted("{'id': 1, 'other': 2}"));
        try (var out = tidewater.transaction("gone.renamed", "job")) {
            tidewater.renameColumn("gone.renamed", "id", "old");
            tidewater.renameColumn("gone.renamed", "other", "id");

            assertThatThrownBy(() -> out.commit(null, List.of(), "id = 2"))
                    .hasMessageContaining("Open the transaction again")
                    .extracting("code")
                    .isEqualTo(ErrorCode.SCHEMA_CONFLICT);
        }
        assertThat(node.count("gone.renamed")).isEqualTo(1);

        try (var out = tidewater.transaction("gone.renamed", "job")) {
            out.commit(null, List.of(), "id = 2");
        }
        assertThat(node.count("gone.renamed")).isZero();
    }

    @Test
    void aReplacementFollowsItsColumnThroughARename() {
        node.createTable("gone.followed_name", 1);
        node.append("gone.followed_name", "site", 0, 10);
        try (var out = tidewater.transaction("gone.followed_name", "job")) {
            out.append(rows(0, 2));
            tidewater.renameColumn("gone.followed_name", "id", "key");

            out.commit(null, List.of(), "id < 5");
        }
        assertThat(node.count("gone.followed_name")).isEqualTo(7);
    }

    @Test
    void aReplacementWithRowsConflictsIfItsColumnWasDropped() {
        tidewater.createTable("gone.moved", "id long, other long");
        try (var out = tidewater.transaction("gone.moved", "job")) {
            out.append(rows(0, 2));
            tidewater.dropColumn("gone.moved", "id");

            assertThatThrownBy(() -> out.commit(null, List.of(), "id < 5"))
                    .extracting("code")
                    .isEqualTo(ErrorCode.SCHEMA_CONFLICT);
        }
        assertThat(node.count("gone.moved")).isZero();
    }

    @Test
    void aFollowerIsToldThirtyTwoLongFiltersInFull() {
        node.createTable("gone.often", 1);
        node.append("gone.often", "site", 0, 1);
        ScanRequest since =
                ScanRequest.all().withSince(tidewater.checkpoint("gone.often").position());
        String[] filters = LongStream.rangeClosed(1, 32)
                .mapToObj(last -> "id in (" + "1000000, ".repeat(400) + last + ")")
                .toArray(String[]::new);
        try (var out = tidewater.transaction("gone.often", "job")) {
            for (String filter : filters) {
                out.commit(null, List.of(), filter);
            }
        }
        Receipt after = tidewater.checkpoint("gone.often");

        assertThatThrownBy(() -> tidewater.scan(after, since).readAll())
                .hasMessageContainingAll(filters)
                .hasMessageNotContaining("no longer kept");
    }

    @Test
    void replacingNothingWithNothingLeavesATableWithoutASnapshot() {
        node.createTable("gone.never", 2);
        try (var out = tidewater.transaction("gone.never", "job")) {
            out.commit("none", List.of(), "id = 0");
            Receipt empty = tidewater.checkpoint("gone.never");
            out.append(rows(1, 2));
            out.commit("one", List.of(), "id = 1");

            assertThat(empty.snapshotId()).isNull();
            assertThat(tidewater.count(
                            tidewater.checkpoint("gone.never"),
                            ScanRequest.all().withSince(empty.position())))
                    .isOne();
        }
    }

    private static List<Map<String, Long>> rows(long from, long to) {
        return LongStream.range(from, to).mapToObj(id -> Map.of("id", id)).toList();
    }
}
