package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.server.settings.ServerSettings;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.Resolver.class)
class SafeDefaultsTest {
    private final Http http;

    SafeDefaultsTest(SharedCluster shared) {
        this.http = shared.first;
    }

    @Test
    void aPageOfAnotherSiteCannotDriveATokenlessNode() {
        String create = quoted("{'table': 'pages.planted', 'columns': 'id long'}");

        assertThat(http.with("Origin", "https://shop.example")
                        .post("/v1/tables", create)
                        .code())
                .isEqualTo("forbidden");
        assertThat(http.with("Origin", "http://127.0.0.1:1")
                        .post("/v1/tables", create)
                        .code())
                .isEqualTo("forbidden");
        assertThat(http.with("Sec-Fetch-Site", "cross-site").get("/v1/tables").code())
                .isEqualTo("forbidden");
        assertThat(http.with("Origin", http.address())
                        .get("/v1/tables/pages.planted")
                        .code())
                .isEqualTo("no_such_table");
    }

    @Test
    void aNameThatMerelyPointsAtLoopbackIsRefused() throws IOException {
        var statuses =
                Map.of("shop.example", 403, "127.0.0.1.shop.example:80", 403, "LocalHost:7400", 200, "[::1]:7400", 200);
        for (var host : statuses.entrySet()) {
            try (Socket socket = http.open("GET /v1/status HTTP/1.1", "Host: " + host.getKey())) {
                assertThat(Http.statusOn(socket)).as(host.getKey()).isEqualTo(host.getValue());
            }
        }
    }

    @Test
    void unsafeSettingsAreRefusedBeforeAnythingIsBound(@TempDir Path dir) throws IOException {
        String tokens = Files.writeString(dir.resolve("tokens"), "node * 0123456789abcdef")
                .toString();

        assertRefused(Map.of("listen", "0.0.0.0:0"), "needs --tokens-file");
        assertRefused(Map.of("listen", "0.0.0.0:0", "tokens-file", tokens), "needs --advertise");
        assertRefused(Map.of("tls-cert", tokens), "set --tls-key");
        assertRefused(Map.of("advertise", "http://node/path"), "without a path");
        assertRefused(Map.of("advertise", "127.0.0.1:99999"), "at most 65535");
        assertRefused(Map.of("advertise", "tidewater_node_1:7400"), "letters, digits, hyphens and dots");
    }

    /** An {@link Exposure} only judges settings, so no port is opened here. */
    @Test
    void listeningBeyondLoopbackWithoutTlsMustBeAskedFor(@TempDir Path dir) throws IOException {
        String tokens = Files.writeString(dir.resolve("tokens"), "node * 0123456789abcdef")
                .toString();
        var open = Map.of("listen", "0.0.0.0:0", "tokens-file", tokens, "advertise", "127.0.0.1:1");

        assertRefused(open, "add --plaintext");
        assertThat(new Exposure(ServerSettings.resolve(open, Map.of("TIDEWATER_PLAINTEXT", "true")))
                        .sendsTokensInClear())
                .isTrue();
    }

    private static void assertRefused(Map<String, String> flags, String cause) {
        assertThatThrownBy(() -> new Exposure(ServerSettings.resolve(flags, Map.of())))
                .isInstanceOf(TidewaterException.class)
                .hasMessageContaining(cause);
    }
}
