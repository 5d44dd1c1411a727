package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Type;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.Tidewater;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows come at offsets that a stream has used, through a node that is not their owner. */
@ExtendWith(SharedCluster.Resolver.class)
class RepeatsTest {
    private static int tables;

    private final Http http;
    private final String table;
    private String handle;

    RepeatsTest(SharedCluster shared) {
        http = shared.first;
        table = shared.nameOnSecond("repeats" + tables++);
        http.post(
                        "/v1/tables",
                        Http.quoted("{'table': '" + table + "', 'columns': 'id long, url string, ratio float'}"))
                .ok();
        handle = open();
    }

    /** The stream's last batch has rows 2 to 5. The same numbers are offsets and ids, unless the ids are shifted. */
    @ParameterizedTest
    @CsvSource({
        "2, 6, true",
        "2, 4, false",
        "2, 3, true",
        "4, 6, false",
        "5, 6, true",
        "0, 6, false",
        "0, 3, false",
        "0, 2, true",
        "0, 1, true"
    })
    void otherRowsAreRefusedAndTheSameAreConfirmedOrUnknownHoweverTheyAreCut(int from, int to, boolean provable) {
        append(0, Http.rows(0, 2)).ok();
        append(2, Http.rows(2, 6)).ok();

        Http.Response other = append(from, Http.rows(from + 100, to + 100));

        assertThat(other.code()).isEqualTo("offset_overlap");
        assertThat(other.text()).contains("already has other rows", "Send new rows at offset 6");
        Http.Response same = append(from, Http.rows(from, to));
        if (provable) {
            assertThat(same.ok().path("next_offset").asInt()).isEqualTo(to);
        } else {
            assertThat(same.code()).isEqualTo("commit_forgotten");
        }
        assertThat(http.count(table)).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "1, 2"})
    void rowsThatCannotBeComparedAreNotConfirmedAsStored(int from, int to) {
        assertThat(append(0, Http.rows(0, 2)).ok().has("unverified")).isFalse();
        append(2, Http.rows(2, 6)).ok();

        assertThat(append(from, Http.rows(from + 100, to + 100)).code()).isEqualTo("commit_forgotten");
        assertThat(append(2, Http.rows(2, 3) + Http.rows(103, 104)).code()).isEqualTo("commit_forgotten");
        assertThat(append(2, Http.rows(2, 6)).ok().has("unverified")).isFalse();
        assertThat(call("jsonl", (Http.rows(0, 1) + Http.rows(101, 102)).getBytes(UTF_8))
                        .path("code")
                        .asText())
                .isEqualTo("commit_forgotten");
        assertThat(http.count(table)).isEqualTo(6);
    }

    @Test
    void aWriterThatStartsOverAfterADropIsNotAcknowledged() {
        append(0, Http.rows(0, 2)).ok();
        append(2, Http.rows(2, 4)).ok();
        http.send("PATCH", "/v1/tables/" + table, Http.quoted("{'drop_column': 'url'}"))
                .ok();
        append(0, Http.rows(0, 2)).ok();
        handle = open();

        assertThat(append(0, Http.quoted("{'id': 7}\n{'id': 8}")).code()).isEqualTo("commit_forgotten");
        assertThat(append(2, Http.quoted("{'id': 7}\n{'id': 8}")).code()).isEqualTo("commit_forgotten");
    }

    @Test
    void otherFloatsAreRefusedAfterAWidening() {
        append(0, Http.quoted("{'ratio': 0.1}")).ok();
        http.send("PATCH", "/v1/tables/" + table, Http.quoted("{'widen_column': 'ratio', 'type': 'double'}"))
                .ok();

        assertThat(append(0, Http.quoted("{'ratio': 0.2}")).code()).isEqualTo("offset_overlap");
        append(0, Http.quoted("{'ratio': 0.1}")).ok();
    }

    @Test
    void aCursorAtAnOutdatedOffsetIsAcknowledgedOnlyIfItWasSaved() {
        String append = path() + "/append?handle=" + handle + "&offset=0";
        http.post(append + "&sequence=1&cursor=early", "").ok();
        http.post(append + "&sequence=2&cursor=kept", Http.rows(0, 2)).ok();

        http.post(append + "&sequence=1&cursor=early", "").ok();
        assertThat(http.post(append + "&sequence=3&cursor=lost", "").code()).isEqualTo("commit_forgotten");
        assertThat(http.post(append + "&sequence=3&cursor=lost", Http.rows(0, 2))
                        .code())
                .isEqualTo("commit_forgotten");
        assertThat(http.post(path() + "/open", "").ok().path("cursor").asText()).isEqualTo("kept");
    }

    @Test
    void oneChangedRowInALargeBatchIsRefused() {
        String rows = Http.rows(0, 80_000);
        append(0, rows).ok();

        assertThat(append(0, rows.replace("/page/40000", "/page/other")).code()).isEqualTo("offset_overlap");
        append(0, rows).ok();
    }

    @Test
    void theBatchIsKnownAfterACursorAloneAndToTheNextWriter() {
        append(0, Http.rows(0, 1)).ok();
        http.post(path() + "/append?offset=1&sequence=1&cursor=c&handle=" + handle, "")
                .ok();
        handle = open();

        assertThat(append(0, Http.rows(1, 2)).code()).isEqualTo("offset_overlap");
        append(0, Http.rows(0, 1)).ok();
    }

    @Test
    void aRepeatMayComeInAnotherFormatAndAfterTheSchemaHasChanged() {
        String row = Http.quoted("{'id': 1, 'ratio': 0.1}");
        append(0, row).ok();
        assertThat(append(0, row.replace("0.1", "0.2")).code()).isEqualTo("offset_overlap");
        byte[] arrow = http.send(
                        "POST",
                        "/v1/tables/" + table + "/scan",
                        Http.quoted("{'format': 'arrow'}").getBytes(UTF_8),
                        HttpResponse.BodyHandlers.ofByteArray())
                .body();
        assertThat(call("arrow", arrow).path("result").asText()).isEqualTo("appended");

        try (var client = Tidewater.connect(http.address())) {
            client.widenColumn(table, "ratio", Type.parse("double"));
            client.addColumn(table, "more", Type.parse("string"));
        }

        append(0, Http.quoted("{'ratio': 0.1, 'more': null, 'id': 1}")).ok();
        assertThat(call("arrow", arrow).path("result").asText()).isEqualTo("appended");
        assertThat(append(0, row.replace("1,", "2,")).code()).isEqualTo("offset_overlap");
        assertThat(http.count(table)).isEqualTo(1);
    }

    @Test
    void aHandleKeepsItsNamesAndItsRepeatsUntilADroppedNameIsUsedAgain() {
        String row = Http.quoted("{'id': 1, 'url': '/', 'ratio': 0.5}");
        append(0, row).ok();

        try (var client = Tidewater.connect(http.address())) {
            client.renameColumn(table, "ratio", "share");
            client.dropColumn(table, "url");
            client.widenColumn(table, "share", Type.DOUBLE);
            append(0, row).ok();
            append(1, row.replace("0.5", "0.1234567890123")).ok();
            assertThat(client.count(table, ScanRequest.all().withWhere("share = 0.1234567890123")))
                    .isOne();
            client.addColumn(table, "url", Type.STRING);
        }

        append(0, row).ok();
        assertThat(append(2, row).code()).isEqualTo("schema_conflict");
        handle = open();
        append(2, row.replace("ratio", "share")).ok();
        assertThat(http.count(table)).isEqualTo(3);
    }

    @Test
    void aHandleThatNamesNoSchemaIsRefused() {
        handle = handle.replaceAll("\\.s\\d+$", "");

        assertThat(append(0, Http.rows(0, 1)).text()).contains("bad_request", "not a whole handle");
        assertThat(http.count(table)).isZero();
    }

    @Test
    void aPartIsCommittedOnlyUnderTheStampOfItsStaging() {
        try (var client = Tidewater.connect(http.address());
                var task = client.stage(table)) {
            task.append(List.of(Map.of("id", 1)));
            String posted = http.post("/v1/tables/" + table + "/parts", Http.rows(2, 3))
                    .ok()
                    .path("part")
                    .asText();
            for (String name : List.of(task.finish(), posted)) {
                Part part = Part.parse(name);
                assertThat(part).isNotEqualTo(part.unstamped());
                assertThatThrownBy(() -> client.transaction(table, "job")
                                .commit(null, List.of(part.stamped(1).toString())))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.NO_SUCH_PART);
                client.transaction(table, "job").commit(null, List.of(name));
            }
        }
        assertThat(http.count(table)).isEqualTo(2);
    }

    @Test
    void javaWritersBringColumns() {
        try (var client = Tidewater.connect(http.address());
                var stream = client.stream(table, "job");
                var out = client.transaction(table, "job")) {
            client.gainColumns(table, true);
            stream.append(List.of(
                    Map.of("id", 1, "ratio", 0.5), Map.of("id", 2, "price", 10), Map.of("id", 3, "price", 10.5)));
            out.append(List.of(Map.of("id", 4, "ratio", 0.1)));
            out.append(List.of(Map.of("id", 5, "price", 11, "tags", List.of("a"))));
            out.commit(null);

            assertThat(client.describeTable(table).schema().toString()).endsWith("price double, tags list<string>");
            assertThat(client.count(table, ScanRequest.all().withWhere("price >= 10 or ratio > 0")))
                    .isEqualTo(5);
        }
    }

    @Test
    void aCallIsJudgedAsTheRouteIs() {
        append(0, Http.rows(0, 3)).ok();

        assertThat(call("jsonl", Http.rows(3, 6).getBytes(UTF_8)).path("code").asText())
                .isEqualTo("offset_overlap");
    }

    private JsonNode call(String format, byte[] rows) {
        String[] idAndToken = handle.split("\\.", 3);
        return http.calls("""
                        {'op': 'append', 'table': '%s', 'table_id': '%s', 'tablet': 0, 'stream': 'hook', 'token': %s,
                         'offset': 0, 'sequence': 0, 'schema_id': 0, 'format': '%s', 'rows': '%s'}""".formatted(
                                table,
                                idAndToken[0],
                                idAndToken[1],
                                format,
                                Base64.getEncoder().encodeToString(rows)))
                .getFirst();
    }

    private Http.Response append(long offset, String rows) {
        return http.post(path() + "/append?offset=" + offset + "&handle=" + handle, rows);
    }

    private String open() {
        return http.post(path() + "/open", "").ok().path("handle").asText();
    }

    private String path() {
        return "/v1/tables/" + table + "/streams/hook";
    }
}
