package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.client.Tidewater;
import java.net.http.HttpResponse;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.Resolver.class)
class TableRoutesTest {
    private final Http http;
    private final Http other;

    TableRoutesTest(SharedCluster shared) {
        this.http = shared.first;
        this.other = shared.second;
    }

    @Test
    void aScanJoinsTheBaseTableAndTheLogOnAnyNode() {
        http.createTable("routes.joined", 4);
        for (int job = 0; job < 6; job++) {
            http.append("routes.joined", "job-" + job, job * 10L, job * 10L + 10);
        }
        JsonNode receipt = other.post("/v1/tables/routes.joined/checkpoint", "").ok();
        http.append("routes.joined", "job-0", 60, 75);

        assertThat(receipt.path("published")).hasSize(4);
        assertThat(scan(other, "routes.joined", "").lines())
                .containsExactlyInAnyOrderElementsOf(Http.rows(0, 75).lines().toList());
        assertThat(scan(http, "routes.joined", "{'base_only': true, 'count': true}"))
                .isEqualTo("{\"count\":60}");
        assertThat(scan(http, "routes.joined", "{'where': 'id >= 58 and id < 63', 'count': true}"))
                .isEqualTo("{\"count\":5}");
        assertThat(scan(http, "routes.joined", "{'limit': 65}").lines()).hasSize(65);
        assertThat(scan(http, "routes.joined", "{'limit': 0}")).isEmpty();
        assertThat(scan(http, "routes.joined", "{'columns': ['url'], 'where': 'id in (59, 60)', 'format': 'csv'}")
                        .lines())
                .containsExactly("url", "/page/59", "/page/60");
    }

    @Test
    void theJavaClientsLimitCountsRowsThatPassTheFilter() {
        http.createTable("routes.limited");
        http.append("routes.limited", "s", 0, 20);
        ScanRequest lastTen = ScanRequest.all().withWhere("id >= 10");

        try (var client = Tidewater.connect(http.address())) {
            assertThat(client.scan("routes.limited", lastTen.withLimit(3L))
                            .readAll()
                            .rowCount())
                    .isEqualTo(3);
            assertThat(client.scan("routes.limited", lastTen.withLimit(15L))
                            .readAll()
                            .rowCount())
                    .isEqualTo(10);
        }
    }

    @Test
    void aLargeArrowScanCanBeAppendedToAnotherTable() {
        http.createTable("routes.source");
        http.createTable("routes.copy");
        http.append("routes.source", "s", 0, 50_000);
        byte[] arrow = http.send(
                        "POST",
                        "/v1/tables/routes.source/scan",
                        quoted("{'format': 'arrow'}").getBytes(UTF_8),
                        HttpResponse.BodyHandlers.ofByteArray())
                .body();

        String stream = "/v1/tables/routes.copy/streams/s";
        String handle = http.post(stream + "/open", "").ok().path("handle").asText();
        http.with("Content-Type", "application/vnd.apache.arrow.stream")
                .send(
                        "POST",
                        stream + "/append?offset=0&handle=" + handle,
                        arrow,
                        HttpResponse.BodyHandlers.discarding());

        assertThat(scan(other, "routes.copy", "").equals(Http.rows(0, 50_000))).isTrue();
    }

    @Test
    void aStreamResumesFromItsCursorAndFencesItsOldWriter() {
        http.createTable("routes.resumed");
        String stream = "/v1/tables/routes.resumed/streams/" + "logs%2F2027+a%20b";
        String old = http.post(stream + "/open", "").ok().path("handle").asText();
        http.post(stream + "/append?offset=0&cursor=p%3D1;o%3D7&handle=" + old, Http.rows(0, 2))
                .ok();

        JsonNode reopened = other.post(stream + "/open", "").ok();

        assertThat(reopened.path("next_offset").asLong()).isEqualTo(2);
        assertThat(reopened.path("cursor").asText()).isEqualTo("p=1;o=7");
        assertThat(http.post(stream + "/append?offset=2&handle=" + old, Http.rows(2, 3))
                        .code())
                .isEqualTo("stream_fenced");
        assertThat(http.get("/v1/tables/routes.resumed/streams").ok().findValuesAsText("name"))
                .containsExactly("logs/2027+a b");

        http.send("DELETE", stream, "").ok();
        assertThat(http.get("/v1/tables/routes.resumed/streams").ok().path("streams"))
                .isEmpty();
    }

    @Test
    void aWriterOfADroppedTableCannotWriteToItsNamesake() {
        String stream = "/v1/tables/routes.reborn/streams/s";
        http.createTable("routes.reborn");
        String old = http.post(stream + "/open", "").ok().path("handle").asText();
        http.send("DELETE", "/v1/tables/routes.reborn", "").ok();
        http.createTable("routes.reborn");
        http.post(stream + "/open", "").ok();

        assertThat(http.post(stream + "/append?offset=0&handle=" + old, Http.rows(0, 1))
                        .code())
                .isEqualTo("no_such_table");
    }

    @Test
    void aWriterOfADroppedTableIsNotToldThatItsRowsAreBad() {
        String table = "/v1/tables/routes.remade";
        http.createTable("routes.remade");
        http.send("PATCH", table, "{\"add_column\": \"late\", \"type\": \"int\"}")
                .ok();
        String old =
                http.post(table + "/streams/s/open", "").ok().path("handle").asText();
        http.send("DELETE", table, "").ok();
        http.createTable("routes.remade");

        assertThat(http.post(table + "/streams/s/append?offset=0&handle=" + old, "{\"id\": 1, \"late\": 2}")
                        .code())
                .isEqualTo("no_such_table");
    }

    @Test
    void aTicketIsFinishedThroughAnotherNode() {
        http.createTable("routes.ticket");
        http.append("routes.ticket", "s", 0, 3);
        String ticket = http.post("/v1/tables/routes.ticket/seal", "").text();
        assertThat(http.post("/v1/tables/routes.ticket/compact", "").ok().path("tablets"))
                .hasSize(1);

        other.post("/v1/tables/routes.ticket/checkpoint", ticket).ok();

        assertThat(http.get("/v1/tables/routes.ticket/manifest")
                        .ok()
                        .at("/tablets/0/retired_through")
                        .asLong())
                .isEqualTo(1);
        assertThat(http.post("/v1/tables/routes.other/checkpoint", ticket).code())
                .isEqualTo("bad_ticket");
    }

    @Test
    void anAddedColumnIsNullInOlderRows() {
        http.createTable("routes.altered");
        http.append("routes.altered", "s", 0, 1);

        http.send("PATCH", "/v1/tables/routes.altered", quoted("{'add_column': 'score', 'type': 'int'}"))
                .ok();

        assertThat(scan(http, "routes.altered", "{'where': 'score is null', 'count': true}"))
                .isEqualTo("{\"count\":1}");
    }

    @Test
    void aDottedNameAddsAFieldToAStruct() {
        String table = "/v1/tables/routes.nested";
        http.post("/v1/tables", quoted("{'table': 'routes.nested', 'columns': 'context struct<n int>'}"))
                .ok();

        http.send("PATCH", table, quoted("{'add_column': 'context.locale', 'type': 'string'}"))
                .ok();

        String row = quoted("{'context':{'n':1,'locale':'nb'}}");
        http.append("routes.nested", "s", row);
        assertThat(scan(http, "routes.nested", "{}").strip()).isEqualTo(row);
    }

    @Test
    void aTransactionOutlastsARenameAndADrop() {
        String table = "/v1/tables/routes.renamed";
        http.post("/v1/tables", quoted("{'table': 'routes.renamed', 'columns': 'a int, s struct<b int, c int>'}"))
                .ok();
        String job = table + "/transactions/job";
        String handle = http.post(job + "/open", "").ok().path("handle").asText();

        Stream.of(
                        "{'rename_column': 's.b', 'to': 'x'}",
                        "{'drop_column': 's.c'}",
                        "{'drop_column': 'a', 'dry_run': true}")
                .forEach(change -> http.send("PATCH", table, quoted(change)).ok());
        http.post(job + "/commit?handle=" + handle, quoted("{'a': 1, 's': {'b': 2, 'c': 3}}"))
                .ok();

        assertThat(scan(http, "routes.renamed", "{}").strip()).isEqualTo(quoted("{'a':1,'s':{'x':2}}"));
        assertThat(Stream.of(
                        "{}",
                        "{'rename_column': 'a'}",
                        "{'rename_column': 'a', 'to': 'S'}",
                        "{'add_column': 'n', 'type': 'int', 'dry_run': true}",
                        "{'drop_column': 'a', 'to': 'b'}"))
                .map(change -> http.send("PATCH", table, quoted(change)).code())
                .containsOnly("bad_request");
    }

    @Test
    void listingsArePagedAndSearched() {
        Stream.of("ant", "bee", "beetle").forEach(name -> http.createTable("paged." + name));

        JsonNode page = http.get("/v1/tables?namespace=paged&limit=2").ok();
        JsonNode last = http.get("/v1/tables?namespace=paged&limit=2&after="
                        + page.path("next").asText())
                .ok();

        assertThat(page.path("tables").toString()).isEqualTo(quoted("['paged.ant','paged.bee']"));
        assertThat(last.toString()).isEqualTo(quoted("{'tables':['paged.beetle']}"));
        assertThat(http.get("/v1/tables?containing=paged.bee").ok().path("tables"))
                .hasSize(2);
    }

    @Test
    void mistakesAreNamed() {
        http.createTable("routes.strict");
        String scan = "/v1/tables/routes.strict/scan";

        assertThat(http.post(scan, quoted("{'wher': 'id > 1'}")).text()).contains("bad_request", "wher");
        assertThat(http.post(scan + "?limit=1", "").text()).contains("bad_request", "limit");
        assertThat(http.post(scan, quoted("{'columns': ['uri']}")).text()).contains("bad_request", "uri");
        assertThat(http.post("/v1/tables/routes.absent/scan", "").status()).isEqualTo(404);
        assertThat(http.get(scan).status()).isEqualTo(405);
        assertThat(http.get("/v2").status()).isEqualTo(404);
    }

    @Test
    void metricsCountAppendsAndWaitsWithoutASeriesForEachTable() {
        double before = http.metric("tidewater_append_seconds_count");
        http.createTable("routes.measured");
        http.append("routes.measured", "s", 0, 1);
        http.post("/v1/tables/routes.measured/checkpoint", "").ok();

        assertThat(http.metric("tidewater_append_seconds_count")).isGreaterThan(before);
        assertThat(http.metric("tidewater_checkpoint_wait_seconds_count")).isPositive();
        assertThat(http.metric("tidewater_live_nodes")).isEqualTo(2);
        assertThat(http.get("/metrics").text().lines())
                .filteredOn(line -> line.contains("routes.measured"))
                .allMatch(line -> line.startsWith("tidewater_top_table_"));
        assertThat(http.get("/readyz").status()).isEqualTo(200);
    }

    @Test
    void onlyAFewTablesHaveSeriesUnlessTheyAreAskedFor() {
        IntStream.range(0, 70).parallel().forEach(i -> {
            http.createTable("series.t" + i);
            http.append("series.t" + i, "s", 0, 1 + i);
        });

        assertThat(Stream.of(http, other)
                        .flatMap(node -> node.get("/metrics").text().lines()))
                .filteredOn(line -> line.startsWith("tidewater_top_table_pending_rows"))
                .hasSizeLessThanOrEqualTo(60);
        TestCluster.eventually(
                "the chosen table has its series",
                () -> http.get("/metrics/tables?tables=series.t4,series.missing")
                        .text()
                        .contains("tidewater_table_rows{table=\"series.t4\"} 5.0"));
        assertThat(other.get("/v1/tables/series.t4/stats").ok().path("rows").asLong())
                .isEqualTo(5);
        assertThat(http.get("/metrics/tables").code()).isEqualTo("bad_request");
        assertThat(http.get("/v1/top?limit=101").code()).isEqualTo("bad_request");
    }

    private static String scan(Http node, String table, String request) {
        var response = node.post("/v1/tables/" + table + "/scan", quoted(request));
        assertThat(response.status()).as(response.text()).isEqualTo(200);
        return response.text();
    }
}
