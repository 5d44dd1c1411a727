package io.tidewater.store.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsServer;
import io.tidewater.store.Bucket;
import io.tidewater.store.s3.S3Bucket;
import io.tidewater.store.s3.S3Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** A store behind one name and four addresses, over TLS. Only Linux has more than one address on loopback. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrontEndsTest {
    private static final String NAME = "store.test";
    private static final byte[] BODY = {1};

    private static Path certificate;
    private static SSLContext serverTls;

    private final NameServer names = new NameServer();
    private final List<HttpServer> frontEnds = new ArrayList<>();
    private final BlockingQueue<HttpExchange> arrived = new LinkedBlockingQueue<>();
    private ObjectTransport transport;
    private Bucket bucket;

    @BeforeAll
    static void makeCertificate(@TempDir Path folder) throws Exception {
        Path keys = folder.resolve("keys.p12");
        var command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", keys.toString()));
        command.addAll(List.of("-genkeypair -keyalg EC -alias a -storepass secret -dname CN=a -ext san=dns:%s"
                .formatted(NAME)
                .split(" ", -1)));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        var store = KeyStore.getInstance(keys.toFile(), "secret".toCharArray());
        var managers = KeyManagerFactory.getInstance("PKIX");
        managers.init(store, "secret".toCharArray());
        serverTls = SSLContext.getInstance("TLS");
        serverTls.init(managers.getKeyManagers(), null, null);
        certificate = Files.writeString(
                folder.resolve("ca.pem"),
                "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                        .formatted(Base64.getMimeEncoder()
                                .encodeToString(store.getCertificate("a").getEncoded())));
    }

    @BeforeEach
    void start() throws IOException {
        for (int i = 0; i < 4; i++) {
            int port =
                    frontEnds.isEmpty() ? 0 : frontEnds.getFirst().getAddress().getPort();
            var address = InetAddress.getByAddress(new byte[] {127, 0, 7, (byte) (i + 1)});
            var server = HttpsServer.create(new InetSocketAddress(address, port), 0, "/", exchange -> {
                exchange.getRequestBody().readAllBytes();
                arrived.add(exchange);
            });
            server.setHttpsConfigurator(new HttpsConfigurator(serverTls));
            server.start();
            frontEnds.add(server);
        }
        names.answer = addresses(0, 1);
        transport = new ObjectTransport(certificate, names.address());
        bucket = bucketAt(NAME);
    }

    @AfterEach
    void stop() {
        transport.close();
        names.close();
        frontEnds.forEach(server -> server.stop(0));
    }

    @Test
    void requestsSpreadOverEveryAddressOfTheName() throws Exception {
        names.answer = addresses(0, 1, 2, 3);

        assertThat(putTogether(8)).hasSameElementsAs(names.answer);
    }

    @Test
    void anAddressThatStopsListeningCostsNoRequest() throws Exception {
        frontEnds.get(0).stop(0);

        assertThat(putTogether(4)).hasSameElementsAs(addresses(1));
    }

    @Test
    void whenEveryAddressIsRetiredTheNameIsLookedUpAgain() throws Exception {
        putTogether(2);
        names.answer = addresses(2, 3);
        frontEnds.subList(0, 2).forEach(server -> server.stop(0));

        while (arrived.isEmpty()) {
            bucket.put("k", BODY);
            Thread.sleep(100);
        }

        assertThat(addressOf(arrived.take())).isIn(names.answer);
    }

    @Test
    void aHedgeGoesToAnotherAddressThoughConnectionsToTheSameOneAreFree() throws Exception {
        for (int round = 0; round < 4; round++) {
            var puts = IntStream.range(0, 6)
                    .mapToObj(i -> bucket.putIfAbsent("k" + i, BODY))
                    .toList();
            List<HttpExchange> held = take(puts.size());
            held.sort((a, b) -> addressOf(a).toString().compareTo(addressOf(b).toString()));
            for (HttpExchange exchange : held) {
                answer(exchange, 200);
            }
            puts.forEach(CompletableFuture::join);

            bucket.putIfAbsent("slow" + round, BODY);
            bucket.putIfAbsent("slow" + round, BODY);

            assertThat(take(2)).map(FrontEndsTest::addressOf).doesNotHaveDuplicates();
        }
    }

    @Test
    void anAddressThatSwallowsRequestsIsSetAside() throws Exception {
        var puts = IntStream.range(0, 6)
                .mapToObj(i -> bucket.putIfAbsent("k" + i, BODY))
                .toList();
        for (HttpExchange exchange : take(puts.size())) {
            var put =
                    puts.get(Integer.parseInt(exchange.getRequestURI().getPath().replaceAll("\\D", "")));
            if (addresses(0).contains(addressOf(exchange))) {
                put.cancel(true);
            }
        }

        IntStream.range(0, 4).forEach(i -> bucket.putIfAbsent("later" + i, BODY));

        assertThat(take(4)).map(FrontEndsTest::addressOf).hasSameElementsAs(addresses(1));
    }

    @Test
    void theLoserOfARaceKeepsItsConnectionIfItIsSoonAnswered() throws Exception {
        names.answer = addresses(0);
        var used = new ArrayList<InetSocketAddress>();

        // A busy machine may answer a round too late, so any connection that serves twice will do.
        while (used.size() < 50 && Set.copyOf(used).size() == used.size()) {
            var loser = bucket.putIfAbsent("k" + used.size(), BODY);
            HttpExchange exchange = arrived.take();
            used.add(exchange.getRemoteAddress());
            loser.cancel(true);
            transport.promptLoop().submit(() -> {}).sync();
            try {
                answer(exchange, 200);
            } catch (IOException _) {
                // The connection has been closed.
            }
        }

        assertThat(Set.copyOf(used)).hasSizeLessThan(used.size());
    }

    @Test
    void aConnectionThatARefusalClosesIsReplacedWithoutAFullHandshake() throws Exception {
        var refused = bucket.put("k", BODY);
        var first = (HttpsExchange) arrived.take();
        long began = first.getSSLSession().getCreationTime();
        first.getResponseHeaders().add("Connection", "close");
        answer(first, 503);
        assertThatThrownBy(refused::join).hasMessageContaining("slow down");

        bucket.put("k", BODY);

        var second = (HttpsExchange) arrived.take();
        assertThat(second.getRemoteAddress()).isNotEqualTo(first.getRemoteAddress());
        assertThat(second.getSSLSession().getCreationTime()).isEqualTo(began);
    }

    @Test
    void aNodeOpensConnectionsAheadOfABurstAndTouchesThemWhileTheyAreIdle() throws Exception {
        transport.keepWarm();
        bucket.putIfAbsent("k", BODY);

        var touched = new ArrayList<InetSocketAddress>();
        for (boolean again = false; !again; ) {
            HttpExchange exchange = arrived.take();
            if (exchange.getRequestMethod().equals("HEAD")) {
                assertThat(exchange.getRequestHeaders()).doesNotContainKey("Authorization");
                again = touched.contains(exchange.getRemoteAddress());
                touched.add(exchange.getRemoteAddress());
            }
            answer(exchange, 200);
        }

        assertThat(touched).hasSizeGreaterThan(2);
    }

    @Test
    @ExpectedToFail(value = "A request that the store allows is billed", withExceptions = MultipleFailuresError.class)
    void keepingConnectionsReadySendsNothingThatTheStoreDenies() throws Exception {
        transport.keepWarm();
        bucket.putIfAbsent("k", BODY);

        HttpExchange exchange;
        do {
            exchange = arrived.take();
            answer(exchange, 200);
        } while (exchange.getRequestMethod().equals("PUT"));

        boolean signed = exchange.getRequestHeaders().containsKey("Authorization");
        assertSoftly(fault -> fault.assertThat(signed).isTrue());
    }

    @Test
    void aLogsCheckTakesTheConnectionOfItsWritesAndALargerReadDoesNot() throws Exception {
        CompletableFuture<Boolean> written = bucket.putIfAbsent("k", BODY);
        HttpExchange write = arrived.take();
        answer(write, 200);
        written.join();

        bucket.getRange("k", 0, 1000);
        assertThat(arrived.take().getRemoteAddress()).isNotEqualTo(write.getRemoteAddress());

        bucket.getRange("earlier", 0, 16);
        assertThat(arrived.take().getRemoteAddress()).isEqualTo(write.getRemoteAddress());
    }

    @Test
    void aCertificateForAnotherNameIsRefused() {
        assertThatThrownBy(bucketAt("other.test").get("k")::join)
                .hasMessageContainingAll("certificate is not accepted", "other.test");
        assertThat(arrived).isEmpty();
    }

    @Test
    void aBundleOfCertificatesDoesNotHideTheJvmsTrustStore(@TempDir Path folder) throws Exception {
        var before = (Properties) System.getProperties().clone();
        System.setProperty(
                "javax.net.ssl.trustStore",
                certificate.resolveSibling("keys.p12").toString());
        System.setProperty("javax.net.ssl.trustStorePassword", "secret");
        try {
            transport.close();
            transport = new ObjectTransport(Files.createFile(folder.resolve("none.pem")), names.address());
            bucket = bucketAt(NAME);
        } finally {
            System.setProperties(before);
        }

        assertThat(putTogether(1)).hasSize(1);
    }

    @Test
    void aProxyForHttpsIsAskedForATunnel() throws Exception {
        var before = (Properties) System.getProperties().clone();
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            System.setProperty("https.proxyHost", "127.0.0.1");
            System.setProperty("https.proxyPort", Integer.toString(proxy.getLocalPort()));
            transport.close();
            transport = new ObjectTransport(certificate, names.address());
            var put = bucketAt(NAME).put("k", BODY);

            InetSocketAddress store = frontEnds.get(3).getAddress();
            try (Socket near = proxy.accept();
                    var far = new Socket(store.getAddress(), store.getPort())) {
                var asked = new StringBuilder();
                while (asked.indexOf("\r\n\r\n") < 0) {
                    asked.append((char) near.getInputStream().read());
                }
                assertThat(asked).startsWith("CONNECT " + urlOf(NAME).getAuthority());
                near.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
                Thread.startVirtualThread(
                        new FutureTask<>(() -> near.getInputStream().transferTo(far.getOutputStream())));
                Thread.startVirtualThread(
                        new FutureTask<>(() -> far.getInputStream().transferTo(near.getOutputStream())));

                answer(arrived.take(), 200);
                put.join();
            }
        } finally {
            System.setProperties(before);
        }
    }

    @Test
    void aLogWriteDoesNotWaitForTheLoopsThatCarryUploads() throws Exception {
        var release = new CompletableFuture<Void>();
        var host = transport.hostOf(urlOf(NAME));
        IntStream.range(0, 64)
                .forEach(i -> host.sendInBulk(
                        "k" + i,
                        () -> {
                            release.join();
                            throw new IllegalStateException("only there to hold the loop");
                        },
                        BODY));

        var write = bucket.putIfAbsent("log", BODY);
        answer(arrived.take(), 200);

        assertThat(write.join()).isTrue();
        release.complete(null);
    }

    private Bucket bucketAt(String name) {
        var credentials = new FreshCredentials<AwsCredentials>(
                () -> AwsBasicCredentials.create("id", "secret"), Duration.ofHours(1));
        return new S3Bucket(S3Endpoint.of(urlOf(name)), StoreUrl.parse("s3://lake"), credentials, transport);
    }

    private URI urlOf(String name) {
        return URI.create(
                "https://" + name + ":" + frontEnds.getLast().getAddress().getPort());
    }

    /** Gives the addresses that they went to. */
    private List<InetAddress> putTogether(int count) throws Exception {
        var puts = IntStream.range(0, count)
                .mapToObj(i -> bucket.put("k" + i, BODY))
                .toList();
        var reached = new ArrayList<InetAddress>();
        for (HttpExchange exchange : take(count)) {
            reached.add(addressOf(exchange));
            answer(exchange, 200);
        }
        puts.forEach(CompletableFuture::join);
        return reached;
    }

    private List<HttpExchange> take(int count) throws InterruptedException {
        var taken = new ArrayList<HttpExchange>();
        while (taken.size() < count) {
            taken.add(arrived.take());
        }
        return taken;
    }

    private List<InetAddress> addresses(int... numbers) {
        return IntStream.of(numbers)
                .mapToObj(i -> frontEnds.get(i).getAddress().getAddress())
                .toList();
    }

    private static InetAddress addressOf(HttpExchange exchange) {
        return exchange.getLocalAddress().getAddress();
    }

    private static void answer(HttpExchange exchange, int status) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().add("ETag", "\"1\"");
            exchange.sendResponseHeaders(status, -1);
        }
    }
}
