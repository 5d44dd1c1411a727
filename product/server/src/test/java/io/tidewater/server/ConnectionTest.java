package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static io.tidewater.server.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.FrameCodec;
import io.tidewater.api.frame.FrameReader;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with a small budget, spoken to by the Java client and by a WebSocket that is written by hand. */
@Timeout(120)
class ConnectionTest {
    private static TestCluster cluster;
    private static Http http;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = new TestCluster(dir, Map.of("request-memory", "4MiB"));
        http = new Http(cluster.startNode().address());
        cluster.startNode();
        TestCluster.awaitSettled(http, 2);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aClientWrittenFromTheDocsAppendsJsonAndIsToldWhatItGetsWrong() throws InterruptedException {
        try (var job = new Job("web.by_hand")) {
            job.sendRaw(1, 5, "{\"op\": \"seal\"}");
            assertThat(job.failure().message()).contains("table");
            job.send(new Frame.Append(6, 9, 0, 1, null, new byte[0]));
            assertThat(job.failure().message()).isEqualTo("no stream has the number 9");
            job.sendRaw(2, 9, "{\"op\": \"" + "x".repeat(60_000) + "\"}");
            job.send(new Frame.Append(6, 9, 0, 1, null, new byte[0]));
            assertThat(job.failure().message()).startsWith("there is no op").hasSizeLessThan(1_000);

            job.send(new Frame.Append(7, 0, 0, 1, "first", Http.rows(0, 3).getBytes(UTF_8)));
            assertThat(job.next()).isEqualTo(new Frame.Answer(7, new Reply.Appended(3)));

            job.sendRaw(3, 8, "short");
            assertThat(job.ended).succeedsWithin(Duration.ofMinutes(1));
        }
        assertThat(http.count("web.by_hand")).isEqualTo(3);
    }

    @Test
    void writersThatHoldAllOfOneTablesCreditStarveNoOtherTable() throws InterruptedException {
        try (var greedy = new Job("web.greedy");
                var client = Tidewater.connect(http.address())) {
            for (int id = 10; id < 110; id++) {
                greedy.send(new Frame.Ask(id, 0, 512 << 10));
            }
            Http owner = new Http(greedy.address);
            eventually("half the budget is granted", () -> owner.metric("tidewater_request_bytes") == 2 << 20);

            for (int table = 0; table < 8; table++) {
                http.createTable("web.modest" + table);
                try (var writer = client.stream("web.modest" + table, "job")) {
                    writer.append(List.of(Map.of("id", 1, "url", "x".repeat(900_000))), null);
                }
                http.append("web.modest" + table, "curl", 0, 20_000);
            }
            greedy.abort();
            eventually("its credit is given back", () -> owner.metric("tidewater_request_bytes") == 0);
        }
    }

    @Test
    void aStreamOfMoreThanTheBudgetIsStoredInOrderWithoutARefusal() {
        http.createTable("web.large");
        double refusals = http.metric("tidewater_requests_refused_total");
        try (var client = Tidewater.connect(http.address());
                var writer = client.stream("web.large", "job")) {
            for (int id = 0; id < 60; id++) {
                writer.append(List.of(Map.of("id", id, "url", "x".repeat(id % 3 == 0 ? 10 : 500_000))), "at " + id);
            }
        }

        assertThat(http.count("web.large")).isEqualTo(60);
        assertThat(http.metric("tidewater_requests_refused_total")).isEqualTo(refusals);
    }

    @Test
    void aBurstOfDescribesOfMoreThanTheBudgetIsAnsweredInTurn() {
        String columns =
                IntStream.range(0, 2_000).mapToObj(i -> "column_" + i + " long").collect(Collectors.joining(", "));
        http.post("/v1/tables", quoted("{'table': 'web.wide', 'columns': '" + columns + "'}"))
                .ok();
        var describe = new Call.DescribeTable(TableName.parse("web.wide"));

        try (var client = Tidewater.connect(http.address())) {
            var replies = Futures.all(IntStream.range(0, 200)
                    .mapToObj(_ -> client.async().router().call(describe))
                    .toList());

            assertThat(replies.join())
                    .allMatch(table -> table.definition().schema().fields().size() == 2_000);
        }
        eventually("their bytes are given back", () -> http.metric("tidewater_request_bytes") == 0);
    }

    @Test
    void aReaderThatTakesNoRepliesHoldsPartOfTheBudgetAndNoMore() throws InterruptedException {
        try (var job = new Job("web.unread")) {
            http.append("web.unread", "curl", 0, 20_000);
            Http owner = new Http(job.address);
            job.reading = false;
            for (int id = 10; id < 310; id++) {
                job.send(new Frame.Request(id, new Call.ReadTablet(TableName.parse("web.unread"), null, 0, true)));
            }

            eventually("replies wait for room", () -> owner.metric("tidewater_request_bytes") > 1 << 20);
            assertThat(owner.metric("tidewater_request_bytes")).isLessThan(3 << 20);
            http.append("web.unread", "curl", 20_000, 20_010);
            assertThat(http.count("web.unread")).isEqualTo(20_010);

            job.abort();
            eventually("their bytes are given back", () -> owner.metric("tidewater_request_bytes") == 0);
        }
    }

    @Test
    void aRequestForMoreThanAnAnswerHoldsGetsItsFirstRepliesAndIsToldToAskAgain() {
        http.createTable("web.bulky");
        http.append("web.bulky", "curl", 0, 20_000);
        String read = "{'op': 'read_tablet', 'table': 'web.bulky', 'tablet': 0, 'with_rows': true}";

        var replies = http.post("/v1/calls", quoted("{'calls': " + Collections.nCopies(500, read) + "}"))
                .ok()
                .get("replies");

        assertThat(replies.get(0).get("result").asText()).isEqualTo("tablet");
        assertThat(replies.get(499).get("code").asText()).isEqualTo("busy");
    }

    @Test
    void framesInAnyOrderAndWithAnyValuesAreAnsweredAndLeaveNothingBehind() throws InterruptedException {
        for (int seed = 0; seed < Integer.getInteger("seeds", 4); seed++) {
            var table = TableName.parse("web.wild" + seed);
            try (var job = new Job(table.toString())) {
                http.append(table.toString(), "curl", 10, 20);
                var wild = new WildFrames(seed, table, job.tableId);
                for (int i = 0; i < 1_000; i++) {
                    job.send(wild.next());
                }
                job.send(new Frame.Request(-1, new Call.DescribeTable(table)));

                for (int answered = 0; answered != -1; ) {
                    if (job.next() instanceof Frame.Answer(int id, Reply reply)) {
                        answered = id;
                        if (reply instanceof Reply.Failure failure) {
                            assertThat(failure.code())
                                    .as("seed %d: %s", seed, failure)
                                    .isNotEqualTo(ErrorCode.INTERNAL);
                        }
                    }
                }
                job.abort();
                eventually("all is given back", () -> new Http(job.address).metric("tidewater_request_bytes") == 0);
            }
            http.post("/v1/tables/" + table + "/checkpoint", "").ok();
            assertThat(http.count(table.toString())).isGreaterThanOrEqualTo(10);
        }
    }

    /** A connection in JSON to the owner of a new table, with a stream of it bound to the number 0. */
    private static final class Job implements AutoCloseable {
        private static final FrameCodec JSON = FrameCodec.json();

        final CompletableFuture<Void> ended = new CompletableFuture<>();
        final String address;
        final String tableId;
        volatile boolean reading = true;
        private final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
        private final FrameReader reader = new FrameReader(JSON, false, frames::add);
        private final BareWebSocket socket;

        Job(String name) throws InterruptedException {
            var table = TableName.parse(name);
            tableId = http.createTable(name);
            address = http.get("/v1/tables/" + name + "/manifest")
                    .ok()
                    .findValue("owner")
                    .asText();
            socket = new BareWebSocket(new Http(address), "/v1/connect?encoding=json");
            Thread.ofPlatform().daemon().start(this::read);
            assertThat(((Frame.Hello) next()).node()).isEqualTo(address);
            send(new Frame.Request(1, new Call.OpenStream(table, tableId, 0, "job", "writer", 0)));
            long token =
                    ((Reply.Opened) ((Frame.Answer) next()).reply()).stream().token();
            send(new Frame.Bind(
                    0, new Call.Append(table, tableId, 0, "job", token, 0, 0, 0, null, RowFormat.JSONL, new byte[0])));
        }

        void send(Frame frame) {
            JSON.encode(frame, socket::send);
        }

        void sendRaw(int kind, int id, String body) {
            var frame = ByteBuffer.allocate(9 + body.length())
                    .putInt(body.length())
                    .put((byte) kind)
                    .putInt(id);
            socket.send(frame.put(body.getBytes(UTF_8)).array());
        }

        Frame next() throws InterruptedException {
            Frame frame = frames.poll(1, TimeUnit.MINUTES);
            assertThat(frame)
                    .as("a frame; the connection has ended: %s", ended.isDone())
                    .isNotNull();
            return frame instanceof Frame.Alive ? next() : frame;
        }

        Reply.Failure failure() throws InterruptedException {
            var failure = (Reply.Failure) ((Frame.Answer) next()).reply();
            assertThat(failure.code()).isEqualTo(ErrorCode.BAD_REQUEST);
            return failure;
        }

        void abort() {
            socket.abort();
        }

        private void read() {
            do {
                byte[] message = socket.receive();
                if (message == null) {
                    ended.complete(null);
                    return;
                }
                reader.feed(ByteBuffer.wrap(message));
            } while (reading);
        }

        @Override
        public void close() {
            abort();
        }
    }
}
