package io.tidewater.store.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.bytes.Body;
import io.tidewater.store.Bucket;
import io.tidewater.store.Transfer;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What real sockets show of a store that the test plays by hand. */
@Timeout(120)
class SlowLinkTest {
    private static final Duration A_WHILE = Duration.ofSeconds(2);

    private ServerSocket server;

    @BeforeEach
    void listen() throws IOException {
        server = new ServerSocket();
        server.setReceiveBufferSize(4096);
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    }

    @AfterEach
    void stop() throws IOException {
        server.close();
    }

    @Test
    void anAnswerThatArrivesInPiecesShowsItsSizeAndThatItMoves() throws Exception {
        try (var store = open("http")) {
            var progress = progressOf(store.stripes().getFirst().get("k"));
            try (Socket peer = server.accept()) {
                peer.getInputStream().read();
                peer.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 5000000\r\n\r\n".getBytes(UTF_8));
                untilQuiet(progress);

                while (progress.quietFor().compareTo(A_WHILE) >= 0) {
                    peer.getOutputStream().write(0);
                    Thread.sleep(10);
                }

                assertThat(progress.announcedBytes()).isEqualTo(5_000_000);
            }
        }
    }

    /** The body is one slice, so the node has nothing more to write while the store reads it. */
    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void aBodyThatLeavesTheKernelSlowlyShowsThatItMoves() throws Exception {
        try (var store = open("http")) {
            var progress = progressOf(store.stripes().getFirst().put("k", new byte[Connection.SLICE_BYTES]));
            try (Socket peer = server.accept()) {
                peer.getInputStream().read();
                untilQuiet(progress);

                int read = 0;
                while (progress.quietFor().compareTo(A_WHILE) >= 0 && read < Connection.SLICE_BYTES) {
                    read += peer.getInputStream().readNBytes(1024).length;
                    Thread.sleep(100);
                }

                assertThat(read).isLessThan(Connection.SLICE_BYTES);
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theLinkIsFullWhileManyBodiesLieInTheirSocketsButNotWhileTheyOnlyAwaitAnswers() throws Exception {
        int size = 100_000;
        var peers = new ArrayList<Socket>();
        try (var store = open("http")) {
            Bucket bucket = store.stripes().getFirst();
            for (int i = 0; i < 12; i++) {
                var _ = bucket.put("k" + i, new byte[size]);
                peers.add(server.accept());
            }
            while (!bucket.isLinkFull()) {
                Thread.sleep(10);
            }

            for (Socket peer : peers) {
                peer.getInputStream().skipNBytes(size);
            }
            while (bucket.isLinkFull()) {
                Thread.sleep(10);
            }
            Thread.sleep(200);
            assertThat(bucket.isLinkFull()).isFalse();
        } finally {
            for (Socket peer : peers) {
                peer.close();
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theLinkStaysFullOnceLogWritesHaveOftenLainInTheirSockets() throws Exception {
        int size = 100_000;
        try (var store = open("http")) {
            Bucket bucket = store.stripes().getFirst();
            int writes = 0;
            while (!bucket.isLinkFull()) {
                var written = bucket.putIfAbsent("k" + writes++, new byte[size]);
                try (Socket peer = server.accept()) {
                    peer.getInputStream().read();
                    Thread.sleep(40);
                }
                assertThat(written).failsWithin(Duration.ofMinutes(1));
            }

            assertThat(writes).as("a few are not enough").isGreaterThan(30);
            Thread.sleep(200);
            assertThat(bucket.isLinkFull()).isTrue();
        }
    }

    @Test
    void aBodyThatIsReleasedHalfwayIsCutShort() throws Exception {
        var releasedAfterOneSlice = new Body() {
            @Override
            public int size() {
                return 2 * Connection.SLICE_BYTES;
            }

            @Override
            public int checksum() {
                return 0;
            }

            @Override
            public void copyTo(int from, ByteBuffer target) {
                target.put(from == 0 ? new byte[target.remaining()] : toArray());
            }

            @Override
            public byte[] toArray() {
                throw new IllegalStateException("released");
            }
        };
        try (var store = open("http")) {
            var put = store.stripes().getFirst().put("k", releasedAfterOneSlice);
            try (Socket peer = server.accept()) {
                assertThat(peer.getInputStream().readAllBytes().length).isLessThan(releasedAfterOneSlice.size());
            }
            assertThat(put.handle((_, failure) -> failure).join()).hasMessage("released");
        }
    }

    /** On loopback a body of this size is one segment, once the store has shown its window in the first round. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void theLinkIsNotFullWhileTheStoreOnlyDelaysItsAcknowledgements() throws Exception {
        int size = 40_000;
        byte[] stored = "HTTP/1.1 200 OK\r\nETag: \"e\"\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8);
        server.close();
        server = new ServerSocket();
        server.setReceiveBufferSize(1 << 20);
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
        var peers = new ArrayList<Socket>();
        try (var store = open("http")) {
            Bucket bucket = store.stripes().getFirst();
            for (int round = 0; round < 4; round++) {
                var puts = IntStream.range(0, 24)
                        .mapToObj(i -> bucket.put("k" + i, new byte[size]))
                        .toList();
                while (peers.size() < puts.size()) {
                    peers.add(server.accept());
                }
                for (Socket peer : peers) {
                    skipRequest(peer, size);
                }
                Thread.sleep(80);
                assertThat(round > 0 && bucket.isLinkFull()).isFalse();

                while (bucket.isLinkFull()) {
                    Thread.sleep(10);
                }
                for (Socket peer : peers) {
                    peer.getOutputStream().write(stored);
                    peer.setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
                }
                puts.forEach(CompletableFuture::join);
            }
        } finally {
            for (Socket peer : peers) {
                peer.close();
            }
        }
    }

    @Test
    void aStoreThatFinishesNoHandshakeIsOfferedOnlySoManyConnections() throws Exception {
        var taken = new ArrayList<Socket>();
        try (var store = open("https")) {
            Bucket bucket = store.stripes().getFirst();
            var requests =
                    IntStream.range(0, 500).mapToObj(i -> bucket.get("k" + i)).toList();
            while (taken.size() < ConnectionPool.MOST_OPENING) {
                taken.add(server.accept());
            }
            requests.forEach(request -> request.cancel(true));

            server.setSoTimeout(500);
            try {
                while (true) {
                    taken.add(server.accept());
                }
            } catch (SocketTimeoutException noMore) {
                assertThat(taken.size()).isLessThan(requests.size() / 2);
            }
        } finally {
            for (Socket socket : taken) {
                socket.close();
            }
        }
    }

    private CloudStore open(String scheme) {
        return CloudStore.open("s3://lake", scheme + "://127.0.0.1:" + server.getLocalPort(), "id", "secret");
    }

    /** The body is all zeros, and the head has none. */
    private static void skipRequest(Socket peer, int bodyBytes) throws IOException {
        while (peer.getInputStream().read() > 0) {
            // Still in the head.
        }
        peer.getInputStream().skipNBytes(bodyBytes - 1);
    }

    private static Transfer.Progress progressOf(CompletableFuture<?> reply) {
        return ((Transfer<?>) reply).progress();
    }

    private static void untilQuiet(Transfer.Progress progress) throws InterruptedException {
        while (progress.quietFor().compareTo(A_WHILE) < 0) {
            Thread.sleep(10);
        }
    }
}
