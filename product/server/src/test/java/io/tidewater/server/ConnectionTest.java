package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static io.tidewater.server.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.FrameReader;
import io.tidewater.protocol.frame.ProtocolVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes with a small budget, spoken to by the Java client and by the JDK's own WebSocket. */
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

            job.send(new Frame.Append(6, 0, -1, 1, null, new byte[0]));
            assertThat(job.failure().message()).isEqualTo("offset is -1, and must be at least 0");
            job.send(new Frame.Append(6, 0, 0, 1, "x".repeat(Limits.MAX_CURSOR_BYTES + 1), new byte[0]));
            assertThat(((Frame.Answer) job.next()).reply())
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure -> assertThat(failure.message()).startsWith("cursor is longer than the limit"));

            job.send(new Frame.Append(7, 0, 0, 1, "first", Http.rows(0, 3).getBytes(UTF_8)));
            assertThat(job.next()).isEqualTo(new Frame.Answer(7, new Reply.Appended(3)));

            job.send(new Frame.Append(10, 0, 0, 2, null, Http.rows(3, 6).getBytes(UTF_8)));
            assertThat(((Frame.Answer) job.next()).reply())
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure -> assertThat(failure.message()).contains("already has other rows"));

            job.sendRaw(3, 8, "short");
            assertThat(job.ended).succeedsWithin(Duration.ofMinutes(1));
        }
        assertThat(http.count("web.by_hand")).isEqualTo(3);
    }

    @Test
    void aLargeCallIsNotOvertakenByTheAppendBehindIt() throws InterruptedException {
        try (var job = new Job("web.in_order")) {
            var table = TableName.parse("web.in_order");
            String id =
                    http.get("/v1/tables/" + table).ok().at("/definition/id").asText();
            long token = http.get("/v1/tables/" + table + "/streams")
                    .ok()
                    .findValue("token")
                    .asLong();
            byte[] rows = Http.rows(0, 5_000).getBytes(UTF_8);

            job.sendTogether(
                    new Frame.Request(
                            2, new Call.Append(table, id, 0, "job", token, 0, 1, 0, null, RowFormat.JSONL, rows)),
                    new Frame.Append(3, 0, 5_000, 2, null, Http.rows(0, 1).getBytes(UTF_8)));

            assertThat(List.of(job.next(), job.next()))
                    .containsExactlyInAnyOrder(
                            new Frame.Answer(2, new Reply.Appended(5_000)),
                            new Frame.Answer(3, new Reply.Appended(5_001)));
        }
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

    /** The owner remembers its last 8,192 batches, so it cannot compare the one that comes last. */
    @ParameterizedTest
    @ValueSource(strings = {"", "3"})
    void otherRowsAtAUsedOffsetAreNotAcknowledgedFromVersionTwo(String version) throws InterruptedException {
        try (var job = new Job("web.version" + version, version)) {
            for (int first = 0; first < 9_000; first += 1_000) {
                for (int at = first; at < first + 1_000; at++) {
                    job.send(new Frame.Append(
                            at + 2, 0, at, at + 1, null, Http.rows(at, at + 1).getBytes(StandardCharsets.UTF_8)));
                }
                for (int answers = 0; answers < 1_000; ) {
                    answers += job.next() instanceof Frame.Answer ? 1 : 0;
                }
            }

            job.send(new Frame.Append(1, 0, 3, 9_001, null, Http.rows(103, 104).getBytes(StandardCharsets.UTF_8)));

            Reply reply = ((Frame.Answer) job.next()).reply();
            var unverified = new Reply.Appended(4, true, null);
            assertThat(reply).isEqualTo(version.isEmpty() ? unverified : unverified.asFailure());
            assertThat(job.hello.protocol()).isEqualTo(version.isEmpty() ? null : 2);
            assertThat(ProtocolVersion.fromNode(reply)).isEqualTo(unverified);
        }
    }

    @Test
    void aPartsNativeBatchIsStagedOnlyIfItNamesItsSchemasHash() throws InterruptedException {
        try (var job = new Job("web.hashed")) {
            var table = TableName.parse("web.hashed");
            job.send(new Frame.Request(2, new Call.DescribeTable(table)));
            TableDefinition read = ((Reply.Table) ((Frame.Answer) job.next()).reply()).definition();
            long hash = http.get("/v1/tables/" + table).ok().path("schema_hash").asLong();
            byte[] rows = BatchCodec.encode(RowBatch.empty(read.schema()));
            var outcomes = new ArrayList<Object>();

            for (Long named :
                    Arrays.asList(null, Schema.parse("id long, email string").hash(), hash)) {
                var part = new AppendKind.PartBatch(read.id(), 0, 0, named);
                job.send(
                        new Frame.Bind(1, Call.Append.of(table, read.id(), 0, part, 0, RowFormat.NATIVE, new byte[0])));
                job.send(new Frame.Append(3, 1, 0, 0, null, rows));
                Reply reply = ((Frame.Answer) job.next()).reply();
                outcomes.add(reply instanceof Reply.Failure refused ? refused.code() : reply);
            }

            assertThat(outcomes)
                    .containsExactly(ErrorCode.BAD_REQUEST, ErrorCode.SCHEMA_CONFLICT, new Reply.Appended(0));
            assertThat(Schema.parse("id long not null, tags list<string>").hash())
                    .as("the same in every release")
                    .isEqualTo(1188424213L);
        }
    }

    /** A connection in JSON to the owner of a new table, with a stream of it bound to the number 0. */
    private static final class Job implements WebSocket.Listener, AutoCloseable {
        private static final FrameCodec JSON = FrameCodec.json();

        final CompletableFuture<Void> ended = new CompletableFuture<>();
        final String address;
        private final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
        private final FrameReader reader = new FrameReader(JSON, false, frames::add);
        private final WebSocket socket;

        final Frame.Hello hello;

        Job(String name) throws InterruptedException {
            this(name, "2");
        }

        /** @param version empty for a client of release 0.4, which names none */
        Job(String name, String version) throws InterruptedException {
            var table = TableName.parse(name);
            String id = http.createTable(name);
            address = http.get("/v1/tables/" + name + "/manifest")
                    .ok()
                    .findValue("owner")
                    .asText();
            WebSocket.Builder upgrade = http.client().newWebSocketBuilder();
            socket = (version.isEmpty() ? upgrade : upgrade.header(ProtocolVersion.HEADER, version))
                    .buildAsync(URI.create(address.replace("http", "ws") + "/v1/connect?encoding=json"), this)
                    .join();
            hello = (Frame.Hello) next();
            assertThat(hello.node()).isEqualTo(address);
            send(new Frame.Request(1, new Call.OpenStream(table, id, 0, "job", "writer", 0)));
            long token =
                    ((Reply.Opened) ((Frame.Answer) next()).reply()).stream().token();
            send(new Frame.Bind(
                    0, new Call.Append(table, id, 0, "job", token, 0, 0, 0, null, RowFormat.JSONL, new byte[0])));
        }

        void send(Frame frame) {
            JSON.encode(
                    frame,
                    bytes -> socket.sendBinary(ByteBuffer.wrap(bytes), true).join());
        }

        void sendTogether(Frame first, Frame second) {
            var both = new ByteArrayOutputStream();
            JSON.encode(first, both::writeBytes);
            JSON.encode(second, both::writeBytes);
            socket.sendBinary(ByteBuffer.wrap(both.toByteArray()), true).join();
        }

        void sendRaw(int kind, int id, String body) {
            var frame = ByteBuffer.allocate(9 + body.length())
                    .putInt(body.length())
                    .put((byte) kind)
                    .putInt(id);
            socket.sendBinary(frame.put(body.getBytes(UTF_8)).flip(), true).join();
        }

        Frame next() throws InterruptedException {
            Frame frame = frames.take();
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

        @Override
        public CompletionStage<?> onBinary(WebSocket from, ByteBuffer bytes, boolean last) {
            reader.feed(bytes);
            return WebSocket.Listener.super.onBinary(from, bytes, last);
        }

        @Override
        public CompletionStage<?> onClose(WebSocket from, int status, String reason) {
            ended.complete(null);
            return ended;
        }

        @Override
        public void onError(WebSocket from, Throwable error) {
            ended.complete(null);
        }

        @Override
        public void close() {
            abort();
        }
    }
}
