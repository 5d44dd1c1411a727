package io.tidewater.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.Limits;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.RowFormats;
import io.tidewater.formats.batch.BatchWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.Resolver.class)
class PostedRowsTest {
    private static final String ARROW = "application/vnd.apache.arrow.stream";
    private static final String TWO_ROWS = Http.rows(0, 2);
    private static final String TWO_AS_CSV = "id,url\n0,/page/0\n1,/page/1\n";

    private final Http first;
    private final Http second;
    private final Http csv;
    private final String table;
    private final String path;

    PostedRowsTest(SharedCluster shared) {
        first = shared.first;
        second = shared.second;
        csv = first.with("Content-Type", "text/csv");
        table = "posts.t" + UUID.randomUUID().toString().replace("-", "");
        path = "/v1/tables/" + table + "/rows";
    }

    @AfterEach
    void drop() {
        first.send("DELETE", "/v1/tables/" + table, "").ok();
    }

    @Test
    void theSameRowsUnderOneKeyLandOnceInAnyFormatAtAnyNode() throws IOException {
        first.createTable(table, 4);
        Map<String, byte[]> bodies = Map.of(
                "application/x-ndjson",
                TWO_ROWS.getBytes(UTF_8),
                "application/x-www-form-urlencoded",
                TWO_ROWS.getBytes(UTF_8),
                "application/json",
                ("[" + TWO_ROWS.strip().replace('\n', ',') + "]").getBytes(UTF_8),
                "Text/CSV; charset=utf-8",
                TWO_AS_CSV.getBytes(UTF_8),
                "text/tab-separated-values",
                TWO_AS_CSV.replace(',', '\t').getBytes(UTF_16),
                ARROW,
                arrowOf(TWO_ROWS, Schema.parse("id long, url string")));

        var answers = new ArrayList<CompletableFuture<Http.Response>>();
        for (var body : bodies.entrySet()) {
            byte[] gzipped = gzip(body.getValue());
            UnaryOperator<Http> typed =
                    node -> node.with("Idempotency-Key", "one").with("Content-Type", body.getKey());
            answers.add(CompletableFuture.supplyAsync(
                    () -> post(typed.apply(first), body.getValue()), Thread::startVirtualThread));
            answers.add(CompletableFuture.supplyAsync(
                    () -> post(typed.apply(second).with("Content-Encoding", "gzip"), gzipped),
                    Thread::startVirtualThread));
        }

        assertThat(answers)
                .map(CompletableFuture::join)
                .map(answer -> answer.ok().toString())
                .containsOnly("{\"rows\":2}");
        for (String others : List.of(Http.rows(0, 1), Http.rows(1, 3), "[]")) {
            Http.Response refused = second.with("Idempotency-Key", "one").post(path, others);
            assertThat(refused.status()).isEqualTo(422);
            assertThat(refused.code()).isEqualTo("key_reused");
        }
        assertThat(first.count(table)).isEqualTo(2);
    }

    @Test
    void aLargePostLandsOnceFromItsOwnerAndAnotherNodeAtOnce() {
        first.createTable(table);
        String rows = Http.rows(0, 60_000);
        var answers = Stream.of(first, second, first, second)
                .map(node -> CompletableFuture.supplyAsync(
                        () -> node.with("Idempotency-Key", "large").post(path, rows), Thread::startVirtualThread))
                .toList();

        assertThat(answers)
                .map(answer -> answer.join().ok().path("rows").asInt())
                .containsOnly(60_000);
        assertThat(first.count(table)).isEqualTo(60_000);
    }

    @Test
    void withoutAKeyOrWithAnotherEveryRequestLands() {
        first.createTable(table, 2);
        for (Http node :
                List.of(first, first, second, first.with("Idempotency-Key", "a"), first.with("Idempotency-Key", "A"))) {
            node.post(path, TWO_ROWS).ok();
        }
        assertThat(first.count(table)).isEqualTo(10);
    }

    @Test
    void aRefusedRequestStoresNothingAndLeavesItsKeyFree() throws IOException {
        first.createTable(table);
        Http keyed = first.with("Idempotency-Key", "k");
        byte[] gzipped = gzip(Http.rows(0, 1000).getBytes(UTF_8));

        assertThat(keyed.post(path, TWO_ROWS + "{\"id\": \"x\"}").text())
                .contains("bad_rows", "line 3")
                .doesNotContain("Content-Type");
        assertThat(keyed.post(path, TWO_AS_CSV).text()).contains("Content-Type: text/csv");
        assertThat(keyed.post(path, "").text()).contains("the body is empty");
        assertThat(keyed.post(path + "?offset=0", TWO_ROWS).text()).contains("unknown parameter");
        assertThat(keyed.post(path + "?skip_lines=1", TWO_ROWS).text()).contains("does not apply");
        assertThat(post(keyed, Arrays.copyOf(gzipped, gzipped.length - 4)).text())
                .contains("cut short");
        assertThat(post(keyed, gzip(new byte[Limits.MAX_REQUEST_BYTES + 1])).text())
                .contains("limit_exceeded", "inflates");
        assertThat(keyed.with("Content-Encoding", "gzip").post(path, TWO_ROWS).text())
                .contains("not gzipped");
        assertThat(keyed.with("Content-Encoding", "br").post(path, TWO_ROWS).text())
                .contains("or with gzip");
        for (String key : List.of("", "k".repeat(Limits.MAX_KEY_LENGTH + 1))) {
            assertThat(first.with("Idempotency-Key", key).post(path, TWO_ROWS).text())
                    .contains("Idempotency-Key");
        }
        assertThat(keyed.post("/v1/tables/posts.typo/rows", TWO_ROWS).status()).isEqualTo(404);

        post(keyed, gzipped).ok();
        assertThat(first.count(table)).isEqualTo(1000);
    }

    @Test
    void csvAsSpreadsheetsSaveItGivesTheCleanRowsOrSaysWhatToAdd() {
        create("day date, price double, town string");
        Http keyed = csv.with("Idempotency-Key", "export");
        String saved = "Sales\r\nDay;Price;Town\r\n01/02/2024;1,5;Köln\r\n;;\r\n";

        assertThat(keyed.post(path, saved).text()).contains("?skip_lines=N");
        assertThat(keyed.post(path + "?skip_lines=1", saved).text()).contains("?date_order=dmy or mdy");
        assertThat(keyed.post(path + "?skip_lines=1&date_order=dmy&decimal_mark=comma", saved)
                        .ok()
                        .path("notes")
                        .toString())
                .contains("empty cells");

        String clean = "day,price,town\n2024-02-01,1.5,Köln\n";
        keyed.post(path, clean).ok();
        assertThat(post(keyed, clean.getBytes(ISO_8859_1)).text()).contains("?encoding=windows-1252");
        post(keyed.with("Content-Type", "text/csv; charset=ISO-8859-1"), clean.getBytes(ISO_8859_1))
                .ok();
        assertThat(keyed.post(path, clean.replace("\n", "")).text()).contains("--data-binary");
        assertThat(first.count(table)).isEqualTo(1);
    }

    @Test
    void aPostIsReadByTheColumnsAsTheyAreNow() {
        create("a double, b float");
        Http keyed = first.with("Idempotency-Key", "k");
        keyed.post(path, "{\"b\": 0.1}").ok();

        change("{'rename_column': 'a', 'to': 'c'}");
        assertThat(first.post(path, "{\"a\": 1}").code()).isEqualTo("bad_rows");
        assertThat(keyed.post(path, "{\"b\": 0.2}").code()).isEqualTo("key_reused");
        assertThat(keyed.post(path, "{\"b\": 0.1} {}").code()).isEqualTo("key_reused");
        change("{'widen_column': 'b', 'type': 'double'}");
        first.post(path, "{\"c\": 1}").ok();
        keyed.post(path, "{\"b\": 0.1}").ok();
        assertThat(first.count(table)).isEqualTo(2);

        drop();
        create("b float");
        keyed.post(path, "{\"b\": 0.1}").ok();
        assertThat(first.count(table)).isEqualTo(1);
    }

    @Test
    void aTableThatGainsColumnsGainsThoseOfRowsThatFit() {
        create("id long");
        assertThat(csv.post(path, "id,town\n1,Bonn\n").code()).isEqualTo("bad_rows");
        change("{'gain_columns': true}");

        csv.post(path, "id,town\n1,Bonn\n").ok();
        first.post(path, "{\"id\": 2, \"age\": 3}").ok();
        assertThat(first.post(path, "{\"id\": \"x\", \"junk\": 3}").code()).isEqualTo("bad_rows");
        assertThat(csv.post(path, "id,junk").code()).isEqualTo("bad_rows");

        assertThat(first.get("/v1/tables/" + table).text())
                .contains("town", "age")
                .doesNotContain("junk");
        assertThat(first.count(table)).isEqualTo(2);
    }

    @Test
    void aPostThatIsInDoubtNamesTheParameterThatSettlesIt() {
        create("name string, at timestamptz");
        change("{'gain_columns': true}");

        assertThat(csv.post(path, "ann,leeds\nbo,york\n").text()).contains("?header=false", "?header=true");
        assertThat(csv.post(path + "?header=false", "ann,2026-03-04T10:00:00.123456789Z\n")
                        .text())
                .contains("cut_nanoseconds");
        csv.post(path + "?header=false&cut_nanoseconds=true", "ann,2026-03-04T10:00:00.123456789Z\n")
                .ok();

        assertThat(first.count(table)).isEqualTo(1);
    }

    @Test
    void aGainedDoubleRoundsNeitherAPostNorAPart() {
        create("id long");
        change("{'gain_columns': true}");
        first.post(path, "{\"amount\": 0.5}").ok();

        for (String to : List.of(path, "/v1/tables/" + table + "/parts")) {
            assertThat(first.post(to, "{\"amount\": 1234567890123456.78}").text())
                    .contains("would be rounded");
        }
    }

    @Test
    void noBodyWithoutRowsReplacesAny() {
        create("id long");
        first.post(path, "{\"id\": 1}").ok();
        String job = "/v1/tables/" + table + "/transactions/job";
        String handle = first.post(job + "/open", "").ok().path("handle").asText();
        String commit = job + "/commit?replace=id%3D1&handle=" + handle;

        assertThat(first.post(commit, "[]").text()).contains("has no rows");
        assertThat(first.with("Content-Type", ARROW)
                        .send(
                                "POST",
                                commit,
                                arrowOf("", Schema.parse("id long")),
                                HttpResponse.BodyHandlers.ofString())
                        .body())
                .contains("has no rows");
        assertThat(first.count(table)).isEqualTo(1);
    }

    @Test
    void sparseRowsMayGrowToTheLimitAndNoFurther() {
        create(IntStream.range(0, 1000).mapToObj(i -> "c" + i + " long").collect(Collectors.joining(",")));
        assertThat(first.post(path, "{\"c1\":1}\n".repeat(500))
                        .ok()
                        .path("rows")
                        .asInt())
                .isEqualTo(500);
        assertThat(first.post(path, "{\"c1\":1}\n".repeat(20_000)).code()).isEqualTo("limit_exceeded");
    }

    @Test
    void aRepeatGetsTheSameAnswerWhateverHasBecomeOfItsColumns() {
        create("a long, b long, c long, gone long, f float");
        Http keyed = first.with("Idempotency-Key", "k");
        String row = "{\"a\": 1, \"b\": 2, \"c\": 3, \"gone\": 4, \"f\": 0.1}";
        keyed.post(path, row).ok();

        for (String change : List.of(
                "{'widen_column': 'f', 'type': 'double'}",
                "{'rename_column': 'a', 'to': 'z'}",
                "{'rename_column': 'b', 'to': 'a'}",
                "{'rename_column': 'z', 'to': 'b'}",
                "{'drop_column': 'gone'}",
                "{'gain_columns': true}")) {
            change(change);
            // The node then knows the new columns.
            first.post(path, "{\"c\": 0}").ok();

            assertThat(keyed.post(path, row).ok().toString()).as(change).isEqualTo("{\"rows\":1}");
            csv.with("Idempotency-Key", "k")
                    .post(path, "a,b,c,gone,f\n1,2,3,4,0.1\n")
                    .ok();
            for (String other : List.of(row.replace("0.1", "7.5"), row.replace('4', '5'), row + row)) {
                assertThat(keyed.post(path, other).code()).as(change + other).isEqualTo("key_reused");
            }
        }
        assertThat(first.count(table)).isEqualTo(7);
    }

    @Test
    void aPostThatAddedAColumnIsARepeatAtANodeThatHasNotSeenIt() {
        create("id long");
        change("{'gain_columns': true}");
        second.post(path, "{\"id\": 0}").ok();

        for (Http node : List.of(first, second)) {
            node.with("Idempotency-Key", "k").post(path, "{\"town\": \"Bonn\"}").ok();
        }

        assertThat(first.count(table)).isEqualTo(2);
    }

    @Test
    void aRefusedPostAddsNoColumn() {
        create("id long not null");
        change("{'gain_columns': true}");
        Http keyed = first.with("Idempotency-Key", "k");
        keyed.post(path, "{\"id\": 1}").ok();

        assertThat(keyed.post(path, "{\"id\": 1, \"junk\": 3}").code()).isEqualTo("key_reused");
        assertThat(first.with("Idempotency-Key", "k".repeat(Limits.MAX_KEY_LENGTH + 1))
                        .post(path, "{\"id\": 1, \"junk\": 3}")
                        .text())
                .contains("Idempotency-Key");
        assertThat(first.post(path, "{\"id\": 2} {\"junk\": 3}").code()).isEqualTo("bad_rows");
        Schema schema = Schema.parse("id long, junk long");
        assertThat(post(first.with("Content-Type", ARROW), arrowOf("{\"junk\": 3}", schema))
                        .code())
                .isEqualTo("bad_rows");

        assertThat(first.get("/v1/tables/" + table).text()).doesNotContain("junk");
    }

    @Test
    void anArrowStreamWhoseWriterDiedIsRefusedAndLeavesItsKeyFree() {
        first.createTable(table);
        Http keyed = first.with("Content-Type", ARROW).with("Idempotency-Key", "k");
        Schema schema = Schema.parse("id long, url string");
        byte[] start = arrowOf(TWO_ROWS, schema);

        assertThat(post(keyed, Arrays.copyOf(start, start.length - Long.BYTES)).text())
                .contains("bad_rows", "no end marker");

        post(keyed, arrowOf(Http.rows(0, 5), schema)).ok();
        assertThat(first.count(table)).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({
        "504b0304140000080800, a zip archive",
        "425a6839314159265359, compressed with bzip2",
        "fd377a585a000004e6d6, compressed with xz",
        "504152311504151e1520, a Parquet file"
    })
    void aBodyOfAnotherKindIsNamed(String start, String kind) {
        first.createTable(table);

        for (Http node : List.of(first, csv, first.with("Content-Type", ARROW))) {
            assertThat(post(node, HexFormat.of().parseHex(start)).text()).contains("bad_rows", " is " + kind);
        }
    }

    private static byte[] arrowOf(String jsonLines, Schema schema) {
        var bytes = new ByteArrayOutputStream();
        try {
            BatchWriter writer = FileFormat.ARROW.writer(bytes, schema);
            writer.write(RowFormats.decode(RowFormat.JSONL, jsonLines.getBytes(UTF_8), schema));
            writer.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private void create(String columns) {
        second.post("/v1/tables", Http.quoted("{'table': '" + table + "', 'columns': '" + columns + "'}"))
                .ok();
    }

    private void change(String change) {
        second.send("PATCH", "/v1/tables/" + table, Http.quoted(change)).ok();
    }

    private Http.Response post(Http node, byte[] body) {
        var response = node.send("POST", path, body, HttpResponse.BodyHandlers.ofString());
        return new Http.Response(response.statusCode(), response.body());
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(plain);
        }
        return bytes.toByteArray();
    }
}
