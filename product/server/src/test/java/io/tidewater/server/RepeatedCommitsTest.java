package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Base64;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit's handle, or a place in a part, is used a second time. */
@ExtendWith(SharedCluster.Resolver.class)
class RepeatedCommitsTest {
    private static final String STORED = "stored";
    private static final String ROW = "{'id': 1, 'score': 0.1, 'note': 'a'}";
    private static final String REPLACING = "&replace=id%3E0";
    private static int tables;

    private final Http http;
    private final String table;
    private final String tableId;
    private final String path;
    private String handle;

    RepeatedCommitsTest(SharedCluster shared) {
        http = shared.first;
        table = shared.nameOnSecond("recommits" + tables++);
        path = "/v1/tables/" + table;
        String body = Http.quoted("{'table': '" + table + "', 'columns': 'id long, score float, note string'}");
        tableId = http.post("/v1/tables", body).ok().at("/definition/id").asText();
        open();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'add_column': 'unit', 'type': 'string'", "'widen_column': 'score', 'type': 'double'"})
    void otherFloatsAreToldFromARepeatAfterTheColumnsChange(String change) {
        assertThat(commit("", ROW)).isEqualTo(STORED);
        alter(change);

        assertThat(commit("", ROW.replace("0.1", "99"))).isEqualTo("commit_conflict");
        assertThat(commit("", ROW)).isEqualTo(STORED);
        assertThat(http.count(table)).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", REPLACING})
    void aStoredCommitSucceedsAgainThroughAMigration(String how) {
        assertThat(commit(how, ROW)).isEqualTo(STORED);
        alter("'widen_column': 'score', 'type': 'double'", "'drop_column': 'note'");
        assertThat(commit(how, ROW)).isEqualTo(STORED);
        alter("'add_column': 'note', 'type': 'int'");

        assertThat(commit(how, ROW)).isEqualTo(STORED);
        assertThat(commit(how, ROW.replace("1,", "2,"))).isNotEqualTo(STORED);
        assertThat(http.count(table)).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", REPLACING})
    void aStoredCommitSucceedsAgainThoughTheColumnThatItBroughtHasGone(String how) {
        alter("'gain_columns': true", "'drop_column': 'note'");
        assertThat(commit(how, "{'id': 1, 'brought': 5}")).isEqualTo(STORED);
        alter("'drop_column': 'brought'");

        assertThat(commit(how, "{'id': 1, 'brought': 5}")).isEqualTo(STORED);
        assertThat(http.count(table)).isOne();
    }

    @Test
    void aLargeCommitAndItsRepeatReachTheBaseTableUnasked() {
        String rows = ("{'id': 1, 'note': '" + "a".repeat(1 << 20) + "'}\n").repeat(9);

        for (int copy = 0; copy < 2; copy++) {
            assertThat(commit("", rows)).isEqualTo(STORED);
            TestCluster.eventually(
                    "the base table to have them",
                    () -> http.post(path + "/scan", Http.quoted("{'base_only': true, 'columns': ['id']}"))
                                    .text()
                                    .lines()
                                    .count()
                            == 9);
        }
    }

    @Test
    void aRepeatInASchemaThatTheTableNeverHadIsABadRequest() {
        alter("'add_column': 'unit', 'type': 'string'");
        assertThat(commit("", ROW)).isEqualTo(STORED);

        JsonNode reply = http.calls("""
                {'op': 'append', 'purpose': 'commit', 'table': '%s', 'table_id': '%s', 'tablet': 0, 'stream': 'job',
                 'token': %s, 'offset': 0, 'sequence': 1, 'schema_id': 99, 'format': 'jsonl', 'rows': ''}""".formatted(table, tableId, handle.split("\\.", -1)[1]))
                .getFirst();

        assertThat(reply.path("code").asText()).isEqualTo("bad_request");
    }

    @Test
    void rowsOfNullsCount() {
        assertThat(commit("", ROW + "\n{}")).isEqualTo(STORED);
        assertThat(commit("", ROW + "\n{}")).isEqualTo(STORED);
        assertThat(commit("", ROW)).isEqualTo("commit_conflict");
        assertThat(commit("", ROW + "\n{}\n{}")).isEqualTo("commit_conflict");
        open();
        assertThat(commit("", "")).isEqualTo(STORED);
        assertThat(commit("", "{}")).isEqualTo("commit_conflict");
    }

    @Test
    void otherRowsAtAPartsUsedIndexAreRefused() {
        var part = UUID.randomUUID();
        assertThat(stage(part, "0", ROW)).isEqualTo(STORED);
        assertThat(stage(part, "0", ROW + "\n" + ROW)).isEqualTo("offset_overlap");
        alter(
                "'widen_column': 'score', 'type': 'double'",
                "'drop_column': 'note'",
                "'add_column': 'note', 'type': 'int'");

        assertThat(stage(part, "0", ROW.replace("0.1", "0.2"))).isEqualTo("offset_overlap");
        assertThat(stage(part, "0", ROW)).isEqualTo(STORED);
    }

    @Test
    void aLateCopyDoesNotBringACommittedPartBack() {
        var part = UUID.randomUUID();
        stage(part, "0", ROW);
        assertThat(commit(part)).isEqualTo(STORED);
        assertThat(stage(part, "0", ROW)).isEqualTo(STORED);
        open();

        assertThat(commit(part)).isEqualTo("no_such_part");
        assertThat(stage(part, "0", "{'id': 2}")).isEqualTo("commit_forgotten");
        assertThat(http.count(table)).isOne();
    }

    /** A library stages a commit's own rows under its token, and with an id that it draws afresh on each run. */
    @Test
    void aCommitsOwnRowsAreKnownUnderAnyId() {
        String token = handle.split("\\.", -1)[1];
        var first = UUID.randomUUID();
        var again = UUID.randomUUID();
        var other = UUID.randomUUID();
        stage(first, token, ROW);
        assertThat(commit(first)).isEqualTo(STORED);
        alter("'add_column': 'unit', 'type': 'string'");
        stage(again, token, ROW);
        stage(other, token, ROW.replace("0.1", "0.2"));

        assertThat(commit(again)).isEqualTo(STORED);
        assertThat(commit(other)).isEqualTo("commit_conflict");
        assertThat(commit(UUID.randomUUID())).isEqualTo("commit_forgotten");
        assertThat(http.count(table)).isOne();
    }

    private void open() {
        handle = http.post(path + "/transactions/job/open", "")
                .ok()
                .path("handle")
                .asText();
    }

    private void alter(String... changes) {
        for (String change : changes) {
            http.send("PATCH", path, Http.quoted("{" + change + "}")).ok();
        }
    }

    private String commit(String how, String rows) {
        return outcomeOf(http.post(path + "/transactions/job/commit?handle=" + handle + how, Http.quoted(rows))
                .json());
    }

    private String commit(UUID part) {
        String body = Http.quoted("{'handle': '" + handle + "', 'parts': ['" + part + ".1']}");
        return outcomeOf(
                http.post(path + "/transactions/job/commit-parts", body).json());
    }

    private String stage(UUID part, String token, String rows) {
        String encoded = Base64.getEncoder().encodeToString(Http.quoted(rows).getBytes(UTF_8));
        return outcomeOf(
                http.calls("""
                {'op': 'append', 'purpose': 'part', 'table': '%s', 'table_id': '%s', 'tablet': 0, 'stream': '%s',
                 'token': %s, 'offset': 0, 'sequence': 0, 'schema_id': 0, 'format': 'jsonl', 'rows': '%s'}""".formatted(table, tableId, part, token, encoded)).getFirst());
    }

    private static String outcomeOf(JsonNode reply) {
        return reply.path("code").asText(STORED);
    }
}
