package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.Tidewater;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.access.Gate;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Dispatch;
import io.tidewater.server.http.HttpListener;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with tokens and TLS, so every test also shows that they can reach each other that way. */
class TokensAndTlsTest {
    private static final String NODE = "node-0123456789abcdef";
    private static final String ADMIN = "admin-0123456789abcdef";
    private static final String WEB_WRITER = "writer-0123456789abcdef";
    private static final String WEB_READER = "reader-0123456789abcdef";

    private static final String CREATOR = "creator-0123456789abcdef";

    @TempDir
    static Path dir;

    private static TestCluster cluster;
    private static String peer;
    private static KeyStore keys;
    private static Http stranger;
    private static Http admin;
    private static Http reader;

    @BeforeAll
    static void start() throws Exception {
        keys = selfSigned();
        Path tokens = Files.writeString(
                dir.resolve("tokens"),
                String.join(
                        "\n",
                        "node * " + NODE,
                        "admin * " + ADMIN,
                        "write web " + WEB_WRITER,
                        "create results " + CREATOR,
                        "read web,docs " + WEB_READER));
        String certificate = pem("CERTIFICATE", keys.getCertificate("node").getEncoded());
        cluster = new TestCluster(
                dir,
                Map.of(
                        "tokens-file",
                        tokens.toString(),
                        "tls-cert",
                        certificate,
                        "tls-ca",
                        certificate,
                        "tls-key",
                        pem(
                                "PRIVATE KEY",
                                keys.getKey("node", "password".toCharArray()).getEncoded())));
        stranger = new Http(cluster.startNode().address(), Map.of(), trusting(keys));
        peer = cluster.startNode().address();
        admin = stranger.as(ADMIN);
        reader = stranger.as(WEB_READER);
        TestCluster.awaitSettled(admin, 2);
        admin.createTable("ads.secret");
        admin.createTable("docs.pages");
        admin.createTable("web.clicks", 4);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aNodeThatIsStartingAnswersItsPeersAndKeepsTlsClientsWaitingUntilItServes() throws Exception {
        var tls = new PemKeyCertOptions()
                .setCertPath(pem("CERTIFICATE", keys.getCertificate("node").getEncoded()))
                .setKeyPath(pem(
                        "PRIVATE KEY",
                        keys.getKey("node", "password".toCharArray()).getEncoded()));
        var loopback = InetAddress.getLoopbackAddress();
        try (var listener = new HttpListener(new InetSocketAddress(loopback, 0), tls, 1, new Connections(10));
                var socket = (SSLSocket)
                        trusting(keys).sslContext().getSocketFactory().createSocket(loopback, listener.port())) {
            socket.setSoTimeout(200);
            assertThatThrownBy(socket::startHandshake).isInstanceOf(SocketTimeoutException.class);

            var dispatch = new Dispatch(List.of(), Gate.forLoopback("https://127.0.0.1"), new Budget(1 << 20, 10));
            listener.servePeers(dispatch);
            try (var peer = new HttpTransport(HttpOptions.defaults().asPeerTrusting(Path.of(tls.getCertPath())))) {
                assertThat(peer.send("https://127.0.0.1:" + listener.port(), List.of(new Call.GetStatus())))
                        .failsWithin(Duration.ofMinutes(1))
                        .withThrowableThat()
                        .withMessageContaining("there is no GET");
            }
            assertThatThrownBy(socket::startHandshake).isInstanceOf(SocketTimeoutException.class);

            listener.serve(dispatch);
            socket.setSoTimeout(60_000);
            socket.startHandshake();
            assertThat(socket.getSession().getProtocol()).isEqualTo("TLSv1.3");
        }
    }

    @Test
    void aCreatorMakesAndFillsTablesInItsNamespaceButCannotDropOrChangeThem() {
        Http creator = stranger.as(CREATOR);
        String elsewhere = Http.quoted("{'table': 'web.mine', 'columns': 'id long'}");
        try (Tidewater job = clientBuilder().token(CREATOR).build()) {
            job.createTable("results.daily", "id long");

            assertThat(creator.post("/v1/tables/results.daily/rows", "{\"id\": 1}")
                            .status())
                    .isEqualTo(200);
            assertThatThrownBy(() -> job.dropTable("results.daily")).hasMessageContaining("admin role");
            assertThatThrownBy(() -> job.dropColumn("results.daily", "id")).hasMessageContaining("admin role");
            assertThatThrownBy(() -> job.delete("results.daily", "id = 1")).hasMessageContaining("admin role");
            assertThat(creator.post("/v1/tables", elsewhere).code()).isEqualTo("forbidden");
            assertThat(stranger.as(WEB_WRITER).post("/v1/tables", elsewhere).code())
                    .isEqualTo("forbidden");
        } finally {
            try (Tidewater owner = clientBuilder().token(ADMIN).build()) {
                owner.dropTable("results.daily");
            }
        }
    }

    @Test
    void aClientSendsTheTokenThatItsFileHoldsNow() throws IOException {
        Path file = Files.writeString(dir.resolve("job.token"), "a-token-that-was-removed\n");
        try (Tidewater job = clientBuilder().tokenFile(file).build()) {
            assertThatThrownBy(() -> job.describeTable("web.clicks")).hasMessageContaining("does not know the token");

            Files.writeString(file, WEB_READER + "\n");
            assertThat(job.describeTable("web.clicks").tablets()).isEqualTo(4);

            Files.writeString(file, "");
            assertThat(job.scan("web.clicks").count()).isNotNegative();
        }
    }

    private static Tidewater.Builder clientBuilder() {
        return Tidewater.builder(peer).caFile(dir.resolve("CERTIFICATE"));
    }

    @Test
    void onlyAnAdminDeletesAndAWriterReplacesOnlyWhereAllowed() throws Exception {
        String id = admin.createTable("web.days");
        String job = "/v1/tables/web.days/transactions/job/";
        String allow = "{'op': 'change_table', 'table': 'web.days', 'table_id': '" + id
                + "', 'from_schema_id': 0, 'from_revision': %d, 'change': {'kind': 'allow_replace', 'allowed': %b}}";
        Function<Http, Integer> replace = sender -> sender.post(
                        job + "commit?replace=id%3E0&handle="
                                + sender.post(job + "open", "")
                                        .ok()
                                        .get("handle")
                                        .asText(),
                        Http.rows(1, 2))
                .status();
        int revision = 0;
        for (Http node : List.of(stranger, new Http(peer, Map.of(), trusting(keys)))) {
            Http writer = node.as(WEB_WRITER);
            assertThat(writer.post("/v1/tables/web.days/delete", Http.quoted("{'where': 'id > 0'}"))
                            .status())
                    .isEqualTo(403);
            assertThat(replace.apply(writer)).isEqualTo(403);
            assertThat(replace.apply(node.as(ADMIN))).isEqualTo(200);

            admin.calls(allow.formatted(revision++, true));
            assertThat(replace.apply(writer)).isEqualTo(200);
            admin.calls(allow.formatted(revision++, false));
        }
        admin.send("DELETE", "/v1/tables/web.days", "").ok();
    }

    @Test
    void withoutAKnownTokenOnlyHealthAndStaticFilesAreServed() {
        for (String path : List.of(
                "/v1/tables",
                "/v1/status",
                "/v1/history",
                "/metrics",
                "/iceberg/v1/config",
                "/iceberg/v1/namespaces")) {
            assertThat(stranger.get(path).status()).as(path).isEqualTo(401);
            assertThat(stranger.as(ADMIN + "x").get(path).status()).as(path).isEqualTo(401);
        }
        assertThat(stranger.post("/v1/calls", "{}").code()).isEqualTo("unauthenticated");
        for (String path : List.of("/healthz", "/readyz", "/")) {
            assertThat(stranger.get(path).status()).as(path).isEqualTo(200);
        }
    }

    @Test
    void onlyAWriterOfTheNamespaceMayPostOrLearnWhatIsWrongWithItsRows() {
        admin.createTable("web.hooks");
        String hooks = "/v1/tables/web.hooks/rows";
        stranger.as(WEB_WRITER).post(hooks, Http.rows(0, 1)).ok();

        for (String body : List.of(Http.rows(1, 2), "{}")) {
            assertThat(stranger.post(hooks, body).status()).isEqualTo(401);
            assertThat(reader.post(hooks, body).status()).isEqualTo(403);
            assertThat(stranger.as(WEB_WRITER)
                            .post("/v1/tables/ads.secret/rows", body)
                            .status())
                    .isEqualTo(403);
        }
        assertThat(admin.count("web.hooks")).isEqualTo(1);
        admin.send("DELETE", "/v1/tables/web.hooks", "").ok();
    }

    @Test
    void figuresAreOnlyOfWhatTheTokenMayRead() {
        admin.append("ads.secret", "figures", 0, 1);
        TestCluster.eventually(
                "an admin sees the table", () -> admin.get("/v1/top").text().contains("ads.secret"));

        assertThat(reader.get("/v1/top").ok().toString()).doesNotContain("ads");
        for (String path : List.of("/v1/usage", "/metrics/usage")) {
            assertThat(admin.get(path).text()).contains("\"ads\"", "(shared)");
            assertThat(reader.get(path).status()).isEqualTo(200);
            assertThat(reader.get(path).text()).doesNotContain("\"ads\"", "(shared)");
        }
        for (String path : List.of(
                "/v1/usage?namespace=ads",
                "/metrics/usage?namespace=ads",
                "/v1/top?namespace=ads",
                "/v1/tables/ads.secret/stats",
                "/metrics/tables?tables=ads.secret")) {
            assertThat(reader.get(path).code()).as(path).isEqualTo("forbidden");
        }
    }

    @Test
    void namespacesHaveTheirRoutes() {
        String path = "/v1/namespaces/docs";
        assertThat(reader.send("PUT", path + "/limit", quoted("{'rows_per_second': 5}"))
                        .code())
                .isEqualTo("forbidden");
        assertThat(reader.get("/v1/namespaces/ads").code()).isEqualTo("forbidden");
        assertThat(admin.send("PUT", path + "/limit", "{}").text()).contains("at least 1");
        assertThat(admin.get("/v1/namespaces/docs.pages").text()).contains("is not a namespace");
        admin.send("PUT", path + "/limit", quoted("{'rows_per_second': 5}")).ok();
        assertThat(reader.get(path).ok().at("/limit/rows_per_second").asInt()).isEqualTo(5);
        assertThat(admin.send("DELETE", path + "/limit", "").ok().has("limit")).isFalse();

        assertThat(reader.post(path + "/checkpoint", "").ok().findValuesAsText("table"))
                .contains("docs.pages");
        assertThat(reader.post("/v1/namespaces/ads/checkpoint", "").code()).isEqualTo("forbidden");
        assertThat(admin.post(
                                "/v1/tables",
                                quoted("{'table': 'docs.pages', 'columns': 'a int', 'if_not_exists': true}"))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void eachRoleDoesOnlyItsOwnWork() {
        Http writer = stranger.as(WEB_WRITER);
        writer.append("web.clicks", "s", 0, 2);
        reader.post("/v1/tables/web.clicks/checkpoint", "").ok();

        assertThat(reader.count("web.clicks")).isEqualTo(2);
        assertThat(reader.post("/v1/tables/web.clicks/streams/s/open", "").code())
                .isEqualTo("forbidden");
        assertThat(reader.send("DELETE", "/v1/tables/web.clicks/streams/s", "").code())
                .isEqualTo("forbidden");
        assertThat(writer.send("DELETE", "/v1/tables/web.clicks", "").code()).isEqualTo("forbidden");
        assertThat(writer.calls("{'op': 'split_shard', 'position': 0, 'shard': '000'}")
                        .getFirst()
                        .path("code")
                        .asText())
                .isEqualTo("forbidden");
    }

    @Test
    void aJobNeedsToWriteInItsOwnNamespaceAndInEachOutput() {
        Http writer = stranger.as(WEB_WRITER);
        String none = quoted("{'inputs': []}");
        assertThat(reader.post("/v1/jobs/web.mine/open", none).code()).isEqualTo("forbidden");
        assertThat(writer.post("/v1/jobs/docs.mine/open", none).code()).isEqualTo("forbidden");
        String handle =
                writer.post("/v1/jobs/web.mine/open", none).ok().path("handle").asText();
        String part = admin.post("/v1/tables/docs.pages/parts", Http.rows(0, 1))
                .ok()
                .path("part")
                .asText();
        String commit = quoted("{'handle': '" + handle + "', 'outputs': {'docs.pages': ['" + part + "']}}");

        assertThat(writer.post("/v1/jobs/web.mine/commit", commit).code()).isEqualTo("forbidden");
        assertThat(reader.get("/v1/jobs/web.mine").ok().path("commits").asLong())
                .isZero();
        assertThat(reader.send("DELETE", "/v1/jobs/web.mine", "").code()).isEqualTo("forbidden");
        assertThat(writer.get("/v1/jobs?namespace=docs").code()).isEqualTo("forbidden");
        admin.send("DELETE", "/v1/tables/_jobs.web", "").ok();
    }

    @Test
    void aTransactionNeedsTheRightsOfAnAppend() {
        String pages = "/v1/tables/docs.pages";
        String handle = admin.post(pages + "/transactions/job/open", "")
                .ok()
                .path("handle")
                .asText();
        String part =
                admin.post(pages + "/parts", Http.rows(0, 1)).ok().path("part").asText();
        for (Http other : List.of(reader, stranger.as(WEB_WRITER))) {
            assertThat(List.of(
                            other.post(pages + "/transactions/job/open", ""),
                            other.post(pages + "/transactions/job/commit?handle=" + handle, Http.rows(0, 1)),
                            other.post(pages + "/parts", Http.rows(0, 1)),
                            other.post(
                                    pages + "/transactions/job/commit-parts",
                                    quoted("{'handle': '%s', 'parts': ['%s']}".formatted(handle, part))),
                            other.send("DELETE", pages + "/transactions/job", "")))
                    .extracting(Http.Response::code)
                    .containsOnly("forbidden");
        }
        assertThat(reader.get(pages + "/transactions")
                        .ok()
                        .at("/transactions/0/commits")
                        .asText())
                .isEqualTo("0");

        Http writer = stranger.as(WEB_WRITER);
        String job = "/v1/tables/web.clicks/transactions/job";
        String own = writer.post(job + "/open", "").ok().path("handle").asText();
        writer.post("/v1/tables/web.clicks/parts", Http.rows(0, 1)).ok();
        assertThat(writer.post(job + "/commit-parts", quoted("{'handle': '%s', 'parts': ['%s']}".formatted(own, part)))
                        .code())
                .isEqualTo("no_such_part");
        writer.post(job + "/commit?cursor=a&handle=" + own, "").ok();
        writer.send("DELETE", job, "").ok();
    }

    @Test
    void aTokenSeesNothingOfOtherNamespaces() {
        assertThat(reader.get("/v1/tables").ok().path("tables").toString())
                .isEqualTo(quoted("['docs.pages','web.clicks']"));
        assertThat(reader.get("/iceberg/v1/namespaces").text()).contains("web").doesNotContain("ads");
        assertThat(reader.post("/v1/tables/ads.secret/scan", "").status()).isEqualTo(403);
        String scan = quoted("{'calls': [{'op': 'scan_table', 'table': 'TABLE', 'request': {}}]}");
        assertThat(reader.post("/v1/calls", scan.replace("TABLE", "ads.secret")).text())
                .contains("forbidden");
        assertThat(reader.post("/v1/calls", scan.replace("TABLE", "web.clicks")).text())
                .contains("scanned");
        for (String path : List.of(
                "/v1/tables/ads.secret",
                "/v1/tables/ads.absent",
                "/v1/tables?namespace=ads",
                "/iceberg/v1/namespaces/ads",
                "/iceberg/v1/fresh/namespaces/ads/tables/secret",
                "/metrics")) {
            assertThat(reader.get(path).status()).as(path).isEqualTo(403);
        }
    }

    @Test
    void anotherNamespacesTableIdOpensNothing() {
        String secretId =
                admin.get("/v1/tables/ads.secret").ok().at("/definition/id").asText();

        List<JsonNode> replies = reader.calls(IntStream.range(0, 40)
                .mapToObj(i -> "{'op': 'read_tablet', 'table': 'web.t%d', 'table_id': '%s', 'tablet': 0}"
                        .formatted(i, secretId))
                .toArray(String[]::new));

        assertThat(replies).extracting(reply -> reply.path("code").asText()).containsOnly("no_such_table");
    }

    @Test
    void callsBetweenNodesNeedTheNodeToken() {
        String relay = "{'op': 'relay', 'address': '" + peer + "', 'call': {'op': 'status'}}";

        assertThat(admin.calls(relay).getFirst().path("code").asText()).isEqualTo("forbidden");
        assertThat(stranger.as(NODE).calls(relay).getFirst().path("result").asText())
                .isEqualTo("status");
    }

    /** One of the two nodes relays these calls, under a token of its own that may do anything. */
    @Test
    void aRelayLendsNobodyItsOwnRights() throws Exception {
        admin.createTable("web.relayed");
        var table = TableName.parse("web.relayed");
        String id =
                admin.get("/v1/tables/web.relayed").ok().at("/definition/id").asText();
        var options = HttpOptions.defaults()
                .withCaFile(
                        Path.of(pem("CERTIFICATE", keys.getCertificate("node").getEncoded())));
        try (var mayWrite = new HttpTransport(options.withToken(WEB_WRITER));
                var mayRead = new HttpTransport(options.withToken(WEB_READER))) {
            for (JsonNode each : admin.get("/v1/status").ok().path("nodes")) {
                String node = each.path("address").asText();
                var open = new Call.OpenStream(
                        table, id, 0, "job-" + URI.create(node).getPort(), "writer", 0, null);
                var opened =
                        (Reply.Opened) mayWrite.send(node, List.of(open)).join().getFirst();
                byte[] row = "{\"id\": 1}".getBytes(StandardCharsets.UTF_8);
                var append = new Call.Append(
                        table, id, 0, open.stream(), opened.stream().token(), 0, 1, 0, null, RowFormat.JSONL, row);

                assertThat(mayRead.send(node, List.of(append, open)).join())
                        .extracting(reply -> ((Reply.Failure) reply).code())
                        .containsExactly(ErrorCode.FORBIDDEN, ErrorCode.FORBIDDEN);
                assertThat(mayWrite.send(node, List.of(append)).join()).containsExactly(new Reply.Appended(1));
            }
        } finally {
            admin.send("DELETE", "/v1/tables/web.relayed", "").ok();
        }
    }

    @Test
    void aRequestThroughALoadBalancerMustNameOneOfTheClustersRuns() throws Exception {
        String run = admin.get("/v1/status").ok().at("/nodes/0/run").asText();

        assertThat(statusGiven("gone," + run)).isEqualTo(200);
        assertThat(statusGiven("gone,foreign")).isEqualTo(503);
    }

    private static int statusGiven(String runs) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(peer + "/v1/status"))
                .headers("Authorization", "Bearer " + ADMIN, HttpTransport.RUNS_HEADER, runs);
        return trusting(keys)
                .send(request.build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    @Test
    void theJavaClientWorksWithAScopedToken() {
        try (var client = Tidewater.builder(admin.address())
                .token(WEB_READER)
                .caFile(dir.resolve("CERTIFICATE"))
                .build()) {
            assertThat(client.listTables()).extracting(Object::toString).containsExactly("docs.pages", "web.clicks");
            assertThat(client.checkpoint("docs.pages").snapshotId()).isNull();
        }
    }

    @Test
    void aSessionIsResumedOnlyAtTheNodeThatBeganIt() throws Exception {
        SSLContext tls = trusting(keys).sslContext();
        long first = askOver(tls, "TLSv1.3", admin.address()).getCreationTime();
        TestCluster.eventually("the clock has moved", () -> System.currentTimeMillis() > first);

        assertThat(askOver(tls, "TLSv1.3", admin.address()).getCreationTime()).isEqualTo(first);
        assertThat(askOver(tls, "TLSv1.3", peer).getCreationTime()).isGreaterThan(first);
    }

    @Test
    void theOlderVersionOfTlsIsServedAndPlainHttpIsNot() throws Exception {
        assertThat(askOver(trusting(keys).sslContext(), "TLSv1.2", peer).getProtocol())
                .isEqualTo("TLSv1.2");

        try (Socket plain = stranger.open("GET /healthz HTTP/1.1", "Host: localhost")) {
            assertThat(plain.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aStormOfHandshakesCostsNoNodeAShard() throws Exception {
        SSLEngine engine = trusting(keys).sslContext().createSSLEngine();
        engine.setUseClientMode(true);
        var hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), hello);
        var epochs = admin.get("/v1/status").ok().findValues("epoch");

        var storm = new ArrayList<Socket>();
        for (int i = 0; i < 3_000; i++) {
            storm.add(new Socket(
                    InetAddress.getLoopbackAddress(),
                    URI.create(i % 2 == 0 ? peer : admin.address()).getPort()));
            storm.getLast().getOutputStream().write(hello.array(), 0, hello.position());
        }
        for (Socket socket : storm) {
            try (socket) {
                assertThat(socket.getInputStream().read())
                        .as("the start of a handshake record")
                        .isEqualTo(22);
            }
        }

        assertThat(admin.get("/v1/status").ok().findValues("epoch"))
                .isNotEmpty()
                .isEqualTo(epochs);
    }

    /** Every node is called by one name and port, as it is behind a load balancer. */
    private static SSLSession askOver(SSLContext tls, String version, String address) throws IOException {
        var plain =
                new Socket(InetAddress.getLoopbackAddress(), URI.create(address).getPort()) {
                    @Override
                    public int getPort() {
                        return 443;
                    }
                };
        try (var socket = (SSLSocket) tls.getSocketFactory().createSocket(plain, "127.0.0.1", 443, true)) {
            socket.setEnabledProtocols(new String[] {version});
            assertThat(Http.statusOn(BarePort.send(socket, "GET", "/healthz"))).isEqualTo(200);
            return socket.getSession();
        }
    }

    private static KeyStore selfSigned() throws IOException, InterruptedException, GeneralSecurityException {
        Path file = dir.resolve("keys.p12");
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", file.toString()));
        command.addAll(
                List.of("-genkeypair -alias node -keyalg EC -dname CN=node -ext san=ip:127.0.0.1 -storepass password"
                        .split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), "password".toCharArray());
    }

    private static String pem(String label, byte[] der) throws IOException {
        String text = "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(der));
        return Files.writeString(dir.resolve(label), text).toString();
    }

    private static HttpClient trusting(KeyStore keys) throws GeneralSecurityException {
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(keys);
        var tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return HttpClient.newBuilder().sslContext(tls).build();
    }
}
