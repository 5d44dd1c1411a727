package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static io.tidewater.server.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleTest {
    private static final String TOKEN = "0123456789abcdef";

    @Test
    void anOperatorSignsInSearchesAndOpensATable(@TempDir Path dir) throws IOException {
        Path tokens = Files.writeString(dir.resolve("tokens"), "node * node-" + TOKEN + "\nadmin * " + TOKEN);
        try (var browser = new Browser(dir.resolve("profile"));
                var cluster = new TestCluster(dir, Map.of("tokens-file", tokens.toString()))) {
            Http http = new Http(cluster.startNode().address()).as(TOKEN);
            IntStream.range(0, 120).parallel().forEach(i -> http.createTable("ads.t%03d".formatted(i)));
            http.createTable("web.clicks");
            http.send("PATCH", "/v1/tables/web.clicks", quoted("{'add_column': '<b>bold</b>', 'type': 'int'}"))
                    .ok();
            http.append("web.clicks", "s", 0, 10);
            http.post("/v1/tables/web.clicks/checkpoint", "").ok();
            http.append("web.clicks", "s", 10, 1244);

            browser.open(http.address());
            browser.awaitText("#verdict", "needs a token");
            browser.type("#token", TOKEN);
            browser.click("#sign-in button");
            browser.awaitText("#verdict", "Healthy: 4 shards on 1 node");
            browser.awaitText("#plots", "Checkpoint waits");
            assertThat(browser.text("#nodes")).contains(http.address(), "003@");

            browser.awaitText("#more", "Show more");
            assertThat(browser.text("#tables a").lines()).hasSize(100);
            browser.click("#more");
            browser.awaitText("#tables", "web.clicks");
            browser.type("#search", "click");
            eventually(
                    "only one table is listed", () -> browser.text("#tables a").equals("web.clicks"));

            browser.click("#tables a");
            browser.awaitText("#table", "Tablet 0");
            assertThat(browser.text("#table")).contains("2\topen\t1,234", "1\tin the base table", "<b>bold</b> int");
            assertThat(browser.text("#table")).contains("Freshness", "1,244\t", " behind");
            browser.awaitText("#top a", "web.clicks");
        }
    }
}
