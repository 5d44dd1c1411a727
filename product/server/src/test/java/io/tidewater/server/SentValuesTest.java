package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** JSON that is sent to a stream or a transaction keeps its values, unless the request says how to read them. */
@ExtendWith(SharedCluster.Resolver.class)
class SentValuesTest {
    private static final String TOO_LONG = "{\"amount\": 1234567890123456.78}";
    private static final String COLUMNS = "at timestamptz, b binary, f float";
    private static final String ROW = quoted("{'at': '2026-05-03T20:15:00.123456789Z', 'b': '00ff10ab', 'f': 0.1}");
    private static final String STORED = quoted("{'at':'2026-05-03T20:15:00.123456Z','b':'AP8Qqw==','f':0.1}\n");
    private static final String ASKING = "cut_nanoseconds=true&binary=hex";

    private final Http http;
    private String path = "";

    SentValuesTest(SharedCluster shared) {
        http = new Http(shared.first.address());
    }

    @Test
    void aGainedDoubleRoundsNoRawCallOnAnyTablet() {
        String id = create("raw", "id long", 4);
        change("{'gain_columns': true}");
        http.post(path + "/rows", "{\"amount\": 0.5}").ok();

        for (int i = 0; i < 8; i++) {
            String stream = "s" + i;
            String handle = open("/streams/" + stream);
            String call = quoted(
                            "{'op': 'append', 'table': 'sent.raw', 'table_id': '%s', 'tablet': %d, 'stream': '%s',"
                                    + " 'token': %s, 'offset': 0, 'sequence': 1, 'schema_id': 1, 'format': 'jsonl', 'rows': '%s'}")
                    .formatted(
                            id,
                            HashSpace.tabletOf(stream, 4),
                            stream,
                            handle.substring(id.length() + 1).replaceFirst("\\D.*", ""),
                            Base64.getEncoder().encodeToString(TOO_LONG.getBytes(UTF_8)));

            assertThat(http.calls(call).getFirst().toString()).contains("would be rounded");
        }
        assertThat(http.count("sent.raw")).isOne();
    }

    @Test
    void aBatchThatWasRoundedBeforeTheTableGainedColumnsIsStillARepeat() {
        create("before", "id long", 1);
        change("{'add_column': 'amount', 'type': 'double'}");
        String append = path + "/streams/s/append?handle=" + open("/streams/s") + "&offset=";
        http.post(append + 0, TOO_LONG).ok();
        change("{'gain_columns': true}");

        for (String asking : new String[] {"", "&cut_nanoseconds=true"}) {
            http.post(append + 0 + asking, TOO_LONG).ok();
            assertThat(http.post(append + 1 + asking, TOO_LONG).text()).contains("would be rounded");
        }
        assertThat(http.count("sent.before")).isOne();
    }

    @Test
    void aStreamAsksHowItsValuesAreReadAndRepeatsAfterAColumnIsAdded() {
        create("stream", COLUMNS, 1);
        String append = path + "/streams/s/append?handle=" + open("/streams/s") + "&offset=0&";

        assertThat(http.post(append + "binary=hex", ROW).text()).contains("cut_nanoseconds");
        assertThat(http.post(append + "cut_nanoseconds=true", ROW).text()).contains("?binary=hex");
        http.post(append + ASKING, ROW).ok();
        assertThat(scan()).isEqualTo(STORED);
        change("{'add_column': 'late', 'type': 'long'}");
        http.post(append + ASKING, ROW).ok();

        assertThat(http.count("sent.stream")).isOne();
    }

    @Test
    void soDoCommitsPartsAndReplacements() {
        create("commit", COLUMNS, 1);
        String job = path + "/transactions/job";
        http.post(job + "/commit?handle=" + open("/transactions/job") + "&" + ASKING, ROW)
                .ok();
        String part = http.post(path + "/parts?" + ASKING, ROW).ok().get("part").asText();
        http.post(
                        job + "/commit-parts",
                        quoted("{'handle': '%s', 'parts': ['%s']}").formatted(open("/transactions/job"), part))
                .ok();
        assertThat(scan()).isEqualTo(STORED + STORED);

        String replace = job + "/commit?handle=" + open("/transactions/job") + "&cut_nanoseconds=true&replace=";
        // The refused request leaves its part staged, with the bytes that Base64 gives.
        assertThat(http.post(replace + "f%3C0&binary=base64", ROW).status()).isEqualTo(400);
        http.post(replace + "f%3E0&binary=hex", ROW).ok();
        http.post(replace + "f%3E0&binary=hex", ROW).ok();

        assertThat(scan()).isEqualTo(STORED);
    }

    private String create(String name, String columns, int tablets) {
        path = "/v1/tables/sent." + name;
        return http.post(
                        "/v1/tables",
                        quoted("{'table': 'sent.%s', 'columns': '%s', 'tablets': %d}")
                                .formatted(name, columns, tablets))
                .ok()
                .findValue("id")
                .asText();
    }

    private void change(String json) {
        http.send("PATCH", path, quoted(json)).ok();
    }

    private String open(String writer) {
        return http.post(path + writer + "/open", "").ok().get("handle").asText();
    }

    private String scan() {
        return http.post(path + "/scan", "{}").text();
    }
}
