package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URLEncoder;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a request carries is stored as it was sent, or refused with a code. */
@ExtendWith(SharedCluster.Resolver.class)
class SentAsIsTest {
    private final Http http;

    SentAsIsTest(SharedCluster shared) {
        this.http = shared.first;
    }

    @Test
    void aCursorWithABlankBodyNeedsASequence() {
        String append = appendTo("sent.blank");
        http.post(append + "&cursor=first&sequence=1", "").ok();

        assertThat(http.post(append + "&cursor=second", "\n").code()).isEqualTo("bad_request");
        http.post(append + "&cursor=second&sequence=2", "\n").ok();
        assertThat(cursorOf("sent.blank")).isEqualTo("second");
    }

    @Test
    void unescapedLettersAreKeptAndOtherBytesAreRefused() throws IOException {
        String line = "POST " + appendTo("sent.letters") + "&sequence=1&cursor=données/%C3%A9té HTTP/1.1";
        try (Socket socket = http.open(line, "Host: localhost", "Content-Length: 0")) {
            assertThat(Http.statusOn(socket)).isEqualTo(200);
        }

        assertThat(cursorOf("sent.letters")).isEqualTo("données/été");
        assertThat(http.post("/v1/tables/sent.letters/streams/%FF/open", "").code())
                .isEqualTo("bad_request");
    }

    @Test
    void theLongestCursorFitsAndALongerUrlGetsACode() {
        String append = appendTo("sent.longest") + "&sequence=1&cursor=";
        String cursor = "é".repeat(8192);

        http.post(append + URLEncoder.encode(cursor, UTF_8), "").ok();
        assertThat(cursorOf("sent.longest")).isEqualTo(cursor);
        assertThat(http.post(append + "x".repeat(65_536), "").code()).isEqualTo("limit_exceeded");
    }

    @Test
    void aRefusalThatEndsTheConnectionSaysSo() {
        var refusal = http.send("POST", "/v1/" + "x".repeat(65_536), new byte[0], BodyHandlers.discarding());

        assertThat(refusal.headers().firstValue("Connection")).hasValue("close");
    }

    @Test
    void cutOffBase64SpoilsOnlyItsOwnCall() {
        var replies = http.calls("{'op': 'append', 'rows': 'AAAAA', 'table': 'sent.none'}", "{'op': 'status'}");

        assertThat(replies.getFirst().path("code").asText()).isEqualTo("bad_request");
        assertThat(replies.getLast().path("result").asText()).isEqualTo("status");
    }

    private String appendTo(String table) {
        http.createTable(table);
        String stream = "/v1/tables/" + table + "/streams/s";
        return stream + "/append?offset=0&handle="
                + http.post(stream + "/open", "").ok().path("handle").asText();
    }

    private String cursorOf(String table) {
        return http.post("/v1/tables/" + table + "/streams/s/open", "")
                .ok()
                .path("cursor")
                .asText();
    }
}
