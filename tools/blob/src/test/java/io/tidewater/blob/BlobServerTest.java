package io.tidewater.blob;

import static io.tidewater.blob.Fixtures.FREE_PORT;
import static io.tidewater.blob.Fixtures.SECRET;
import static io.tidewater.blob.Fixtures.randomBytes;
import static io.tidewater.blob.StoreContract.all;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StoreProbe;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobServerTest {
    @TempDir
    Path directory;

    @Test
    void requestsAreCountedForEachAccessKey() {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.NONE, null);
                var node = connect(server, "node-0");
                var bench = connect(server, "bench")) {
            List.of("a", "b", "c")
                    .forEach(key ->
                            node.stripes().getFirst().put(key, new byte[10]).join());
            node.stripes().getFirst().delete(List.of("a", "b")).join();
            node.stripes().getFirst().list("", "").join();
            bench.stripes().getFirst().get("c").join();

            BlobStats stats = new BlobAdmin(server.endpoint(), null).stats();

            assertThat(stats.objects()).isOne();
            assertThat(stats.bytes()).isEqualTo(10);
            assertThat(stats.requests())
                    .containsEntry("node-0", new BlobStats.Requests(3, 0, 0, 1, 1, 0))
                    .containsEntry("bench", new BlobStats.Requests(0, 1, 0, 0, 0, 0));
        }
    }

    @Test
    void aCutClientGetsNoAnswerWhileOthersDo() {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.NONE, SECRET);
                var cutOff = connect(server, "node-0");
                var other = connect(server, "node-1")) {
            var admin = new BlobAdmin(server.endpoint(), SECRET);
            admin.cut("node-0");
            var unheard = cutOff.stripes().getFirst().put("a", new byte[1]);

            assertThatThrownBy(() -> unheard.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            assertThat(other.stripes().getFirst().get("a").join()).isEmpty();

            admin.heal("node-0");
            assertThat(cutOff.stripes().getFirst().putIfAbsent("b", new byte[1]).join())
                    .isTrue();
        }
    }

    @Test
    void theRetryingStoreHidesABadDay() {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.NONE, null);
                var node = connect(server, "node-0");
                var scheduler = new ThreadScheduler("store", Throwable::printStackTrace)) {
            new BlobAdmin(server.endpoint(), null).setProfile(Profile.S3_BAD);
            var store = new RetryingStore(node.stripes().getFirst(), scheduler);
            List<Integer> sizes = IntStream.range(0, 600).boxed().toList();

            assertThat(all(sizes.stream()
                            .map(size -> store.create("log/" + size, randomBytes(size)))
                            .toList()))
                    .allMatch(Optional::isEmpty);
            assertThat(all(sizes.stream().map(size -> store.get("log/" + size)).toList()))
                    .containsExactlyElementsOf(
                            sizes.stream().map(Fixtures::randomBytes).toList());
            assertThat(store.counts().failures()).isPositive();
        }
    }

    @Test
    void writesThatAreAnsweredWithAnErrorInA200AreMadeAgain() {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.FALSE_200, null);
                var node = connect(server, "node-0");
                var scheduler = new ThreadScheduler("store", Throwable::printStackTrace)) {
            var store = new RetryingStore(node.stripes().getFirst(), scheduler);
            List<String> keys = IntStream.range(100, 400).mapToObj(i -> "k" + i).toList();

            all(keys.stream()
                    .map(key -> store.create("log/" + key, new byte[1]))
                    .toList());
            all(keys.stream()
                    .map(key -> store.upload("file/" + key, new byte[1]))
                    .toList());

            assertThat(store.list("").join()).hasSize(2 * keys.size());
            assertThat(store.counts().failures()).isPositive();
        }
    }

    @Test
    void theProbeRefusesAGatewayThatLooksAndThenWrites() {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.NOT_ATOMIC, null);
                var node = connect(server, "node-0")) {
            var bucket = new BlockingBucket(node.stripes().getFirst());

            assertThatThrownBy(() -> StoreProbe.check(bucket, StoreProbe.placeOf(0, 1)))
                    .hasMessageContaining("is not atomic");
            assertThat(bucket.firstKeys("")).isEmpty();
        }
    }

    @Test
    void listeningBeyondLoopbackNeedsASecret() {
        assertThatThrownBy(() -> BlobServer.start(directory, new InetSocketAddress(0), Profile.NONE, null))
                .hasMessageContaining("needs a secret key");
    }

    @Test
    void theSecretAlsoGuardsTheAdminRoutes() {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.NONE, SECRET)) {
            assertThatThrownBy(() -> new BlobAdmin(server.endpoint(), null).stats())
                    .hasMessageContaining("AccessDenied");
            assertThatThrownBy(() -> new BlobAdmin(server.endpoint(), "wrong").cut("node-0"))
                    .hasMessageContaining("SignatureDoesNotMatch");
        }
    }

    @Test
    void webPagesAndBrokenBodiesAreRefused() throws IOException {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.NONE, null)) {
            String put = "PUT /lake/a HTTP/1.0\r\nContent-Length: 4\r\n%s\r\n\r\n9\r\nx";

            assertThat(send(server, put.formatted("Origin: null"))).contains("AccessDenied");
            assertThat(send(server, put.formatted("Host: page.invalid"))).contains("AccessDenied");
            assertThat(send(server, put.formatted("x-amz-content-sha256: 00"))).contains("XAmzContentSHA256Mismatch");
            assertThat(send(server, put.formatted("x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER")))
                    .contains("IncompleteBody");
            assertThat(send(server, put.formatted("Content-MD5: AAAA"))).contains("BadDigest");
            assertThat(send(server, put.formatted("x-amz-checksum-crc32c: AAAAAA==")))
                    .contains("BadDigest");
            assertThat(
                            send(
                                    server,
                                    "PUT /lake/b HTTP/1.0\r\nContent-Length: 9\r\nx-amz-checksum-crc32c: 4waSgw==\r\n\r\n123456789"))
                    .contains(" 200 ");
            assertThat(send(server, "PUT /lake/a HTTP/1.0\r\nContent-Length: 400\r\n\r\nhalf"))
                    .doesNotContain(" 200 ");
            assertThat(send(server, "GET /lake/a HTTP/1.0\r\n\r\n")).contains("NoSuchKey");
        }
    }

    @Test
    void theStrictProfileEndsAConnectionAfterAHundredRequestsOrASlowDown() throws IOException {
        try (var server = BlobServer.start(directory, FREE_PORT, Profile.S3_STRICT, null)) {
            String undelayed = "GET /_admin/stats HTTP/1.1\r\nHost: localhost\r\n\r\n";

            assertThat(send(server, undelayed.repeat(100)).split("HTTP/1.1 200", -1))
                    .hasSize(101)
                    .satisfies(answers -> assertThat(answers[99]).doesNotContain("Connection: close"))
                    .satisfies(answers -> assertThat(answers[100]).contains("Connection: close"));
        }
        assertThat(Profile.S3_STRICT.closesAfter(503, 1)).isTrue();
        assertThat(Profile.S3.closesAfter(503, 1000)).isFalse();
    }

    private static String send(BlobServer server, String request) throws IOException {
        try (var socket = new Socket(FREE_PORT.getAddress(), server.endpoint().getPort())) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static CloudStore connect(BlobServer server, String accessKeyId) {
        return CloudStore.open("s3://lake", server.endpoint().toString(), accessKeyId, SECRET);
    }
}
