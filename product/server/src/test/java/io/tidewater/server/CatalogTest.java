package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Answers are read with Iceberg's own parsers where it has public ones. */
@ExtendWith(SharedCluster.Resolver.class)
class CatalogTest {
    private static final String ROOT = "/iceberg/v1";

    private final SharedCluster shared;
    private final Http http;

    CatalogTest(SharedCluster shared) {
        this.shared = shared;
        this.http = shared.first;
    }

    @Test
    void configGivesReadersTheStoreButNotItsSecret() {
        String text = http.get(ROOT + "/config").text();
        var config = ConfigResponseParser.fromJson(text);

        assertThat(config.defaults())
                .containsEntry("s3.endpoint", shared.cluster.endpoint())
                .containsEntry("s3.path-style-access", "true");
        assertThat(config.endpoints()).contains(Endpoint.V1_LOAD_TABLE, Endpoint.V1_TABLE_EXISTS);
        assertThat(text).doesNotContain(System.getProperty("aws.secretAccessKey"));
        assertThat(http.get(ROOT + "/config?warehouse=fersh").status()).isEqualTo(404);
    }

    @Test
    void onlyAPlainReadOfTheTablesOwnFilesIsSigned() {
        String own = urlOfAFileOf("signed.own");
        String other = urlOfAFileOf("signed.other");
        String folder = own.substring(0, own.lastIndexOf('/') + 1);
        String sideways = other.substring(other.indexOf("/tables/") + "/tables/".length());

        assertThat(statusOfSigning("GET", own, Map.of("Range", List.of("bytes=0-9"))))
                .isEqualTo(200);
        assertThat(statusOfSigning("HEAD", own, Map.of("X-Amz-Te", List.of("append-md5"))))
                .isEqualTo(200);
        for (String method : List.of("PUT", "POST", "DELETE", "get")) {
            assertThat(statusOfSigning(method, own, Map.of())).as(method).isEqualTo(403);
        }
        for (String url : List.of(
                other,
                folder,
                own + "?acl",
                own + "?versionId=1",
                other + "?" + own,
                other + "#" + own,
                folder + "../../" + sideways,
                folder + "%2e%2e/%2e%2e/" + sideways,
                folder + "/file",
                own.replaceFirst("-0/", "-9999/"),
                own.replace("127.0.0.1", "localhost"),
                own.substring(0, own.indexOf("objects/")) + "cluster")) {
            assertThat(statusOfSigning("GET", url, Map.of())).as(url).isEqualTo(403);
        }
        assertThat(statusOfSigning("GET", own, Map.of("x-amz-copy-source", List.of("a"))))
                .isEqualTo(403);
        assertThat(statusOfSigning("GET", own, Map.of("x-amz-te", List.of("a\nx-amz-z:b"))))
                .isEqualTo(403);
    }

    private String urlOfAFileOf(String table) {
        http.createTable(table);
        http.append(table, "s", 0, 1);
        return http.post("/v1/tables/" + table + "/checkpoint", "")
                .ok()
                .path("metadata_location")
                .asText()
                .replace("s3:/", shared.cluster.endpoint());
    }

    private int statusOfSigning(String method, String url, Map<String, List<String>> headers) {
        var request = Map.of("region", "us-east-1", "method", method, "uri", url, "headers", headers);
        return http.post(
                        ROOT + "/namespaces/signed/tables/own/sign",
                        Wire.JSON.valueToTree(request).toString())
                .status();
    }

    @Test
    void theFreshWarehouseCheckpointsFirst() {
        http.createTable("warehouses.t");
        http.append("warehouses.t", "s", 0, 7);
        String prefix = http.get(ROOT + "/config?warehouse=fresh")
                .ok()
                .at("/overrides/prefix")
                .asText();

        assertThat(rowsIn(ROOT + "/namespaces/warehouses/tables/t")).isZero();
        assertThat(rowsIn(ROOT + "/" + prefix + "/namespaces/warehouses/tables/t"))
                .isEqualTo(7);
    }

    @Test
    void aPinnedNameKeepsItsReceiptsRowsAndOpensNoOtherTable() throws IOException {
        http.createTable("pinned.t");
        http.createTable("pinned.other");
        http.append("pinned.t", "s", 0, 3);
        Receipt receipt = Wire.JSON.readValue(
                http.post("/v1/tables/pinned.t/checkpoint", "").text(), Receipt.class);
        http.append("pinned.t", "s", 3, 9);
        http.post("/v1/tables/pinned.t/checkpoint", "").ok();
        String tables = ROOT + "/namespaces/pinned/tables/";
        String pin = PinnedName.of(receipt).substring("pinned.t".length());

        assertThat(rowsIn(tables + "t")).isEqualTo(9);
        assertThat(rowsIn(tables + "t" + pin)).isEqualTo(3);
        assertThat(http.get(tables + "t" + pin).ok().path("metadata-location").asText())
                .isEqualTo(receipt.metadataLocation());
        assertThat(http.count("pinned.t" + pin)).isEqualTo(3);
        assertThat(http.post("/v1/tables/pinned.other" + pin + "/scan", "").code())
                .isEqualTo("no_such_table");
        for (String name : List.of("other" + pin, "t" + pin + "0", "t@..~..~cluster", "t@")) {
            assertThat(http.get(tables + name).status()).as(name).isEqualTo(404);
        }
    }

    @Test
    void aLoadMayAskForOnlyTheSnapshotsThatRefsName() {
        http.createTable("refs.t");
        for (int offset = 0; offset < 2; offset++) {
            http.append("refs.t", "s", offset, offset + 1);
            http.post("/v1/tables/refs.t/checkpoint", "").ok();
        }
        String load = ROOT + "/namespaces/refs/tables/t?snapshots=";

        assertThat(http.get(load + "all").ok().at("/metadata/snapshots")).hasSize(2);
        assertThat(http.get(load + "refs").ok().at("/metadata/snapshots")).hasSize(1);
        // Java's client fetches the other snapshots when it needs them, but not the log, by which it travels in time.
        assertThat(LoadTableResponseParser.fromJson(http.get(load + "refs").ok())
                        .tableMetadata()
                        .snapshotLog())
                .hasSize(2);
        assertThat(rowsIn(load + "refs")).isEqualTo(2);
        assertThat(http.get(load + "some").status()).isEqualTo(400);
    }

    @Test
    void aHistoryTooLongForOneChunkComesWhole() {
        int commits = 640;
        http.createTable("long.t");
        for (int offset = 0; offset < commits; offset++) {
            http.append("long.t", "s", offset, offset + 1);
            http.post("/v1/tables/long.t/checkpoint", "").ok();
        }

        String answer = http.get(ROOT + "/namespaces/long/tables/t").text();

        assertThat(answer.length()).isGreaterThan(256 << 10);
        assertThat(LoadTableResponseParser.fromJson(answer).tableMetadata().snapshots())
                .filteredOn(snapshot -> snapshot.operation().equals("append"))
                .hasSize(commits);
    }

    @Test
    void listingsComeWholeUnlessAPageTokenIsGiven() {
        Stream.of("a", "b", "c").forEach(name -> http.createTable("listed." + name));
        http.createTable("listed2.a");
        String tables = ROOT + "/namespaces/listed/tables?pageSize=2";

        assertThat(http.get(tables).ok().findValuesAsText("name")).containsExactly("a", "b", "c");
        assertThat(pages(tables, "identifiers"))
                .extracting(table -> table.path("name").asText())
                .containsExactly("a", "b", "c");
        assertThat(pages(ROOT + "/namespaces?pageSize=1", "namespaces"))
                .extracting(namespace -> namespace.get(0).asText())
                .doesNotHaveDuplicates()
                .containsSequence("listed", "listed2");
        assertThat(http.get(ROOT + "/namespaces?parent=listed").ok().path("namespaces"))
                .isEmpty();
    }

    @Test
    void whatDoesNotExistIsNotFoundInTheSpecificationsWords() {
        http.createTable("found.t");

        assertThat(http.send("HEAD", ROOT + "/namespaces/found", "").status()).isEqualTo(204);
        assertThat(http.send("HEAD", ROOT + "/namespaces/found/tables/t", "").status())
                .isEqualTo(204);
        assertThat(http.send("HEAD", ROOT + "/namespaces/found/tables/u", "").status())
                .isEqualTo(404);
        assertThat(errorType("/namespaces/lost/tables")).isEqualTo("NoSuchNamespaceException");
        for (String path : List.of(
                "/namespaces/found%1Ft",
                "/namespaces/found%1Ft/tables",
                "/namespaces?parent=found%1Ft",
                "/namespaces/a.b/tables?pageToken=t",
                "/namespaces/lost/tables?pageToken=t")) {
            assertThat(errorType(path)).as(path).isEqualTo("NoSuchNamespaceException");
        }
        assertThat(errorType("/namespaces/found%1Ft/tables/snapshots")).isEqualTo("NoSuchTableException");
    }

    @Test
    void writesAreRefusedWithTheReason() {
        var response = http.send("DELETE", ROOT + "/namespaces/any/tables/t", "");

        assertThat(response.status()).isEqualTo(403);
        assertThat(response.json().at("/error/message").asText()).contains("read-only");
    }

    private long rowsIn(String path) {
        var snapshot = LoadTableResponseParser.fromJson(http.get(path).ok())
                .tableMetadata()
                .currentSnapshot();
        return snapshot == null ? 0 : Long.parseLong(snapshot.summary().get("total-records"));
    }

    private String errorType(String path) {
        return http.get(ROOT + path).json().at("/error/type").asText();
    }

    private List<JsonNode> pages(String path, String field) {
        var items = new ArrayList<JsonNode>();
        for (String token = ""; token != null; ) {
            JsonNode page = http.get(path + "&pageToken=" + token).ok();
            page.path(field).forEach(items::add);
            token = page.required("next-page-token").textValue();
        }
        return items;
    }
}
