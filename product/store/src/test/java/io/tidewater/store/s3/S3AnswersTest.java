package io.tidewater.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.store.Bucket;
import io.tidewater.store.ThrottledException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that AWS documents, and that neither the blob service nor MinIO gives on demand. */
class S3AnswersTest {
    private static final int HANG_UP = 0;

    private record Answer(int status, String body) {}

    private final Queue<Answer> script = new ConcurrentLinkedQueue<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private S3Store store;
    private Bucket bucket;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        store = S3Store.open(
                "s3://lake", "http://127.0.0.1:" + server.getAddress().getPort(), "id", "secret");
        bucket = store.stripes().getFirst();
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({
        "503, SlowDown, true",
        "429, TooManyRequests, true",
        "500, InternalError, false",
        "409, ConditionalRequestConflict, false",
        "404, NoSuchBucket, false",
        "400, RequestTimeout, false",
        HANG_UP + ", none, false"
    })
    void aRefusalIsAFailureThatTheSdkNeverRetries(int status, String code, boolean throttled) {
        List<Supplier<CompletableFuture<?>>> calls = List.of(
                () -> bucket.put("k", new byte[1]),
                () -> bucket.putIfAbsent("k", new byte[1]),
                () -> bucket.get("k"),
                () -> bucket.getRange("k", 1, 1),
                () -> bucket.list("", ""),
                () -> bucket.delete(List.of("k")));
        for (var call : calls) {
            script.add(new Answer(status, "<Error><Code>" + code + "</Code></Error>"));

            Throwable failure = catchThrowable(call.get()::join);

            assertThat(failure).isNotNull();
            assertThat(failure.getCause() instanceof ThrottledException).isEqualTo(throttled);
        }
        assertThat(requests).hasSameSizeAs(calls);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<html><body>Sign in</body></html>",
                "<Error><Code>InternalError</Code></Error>",
                "<ListBucketResult><Contents><Key>a</Key></Contents>",
                "<ListBucketResult><Contents><Key>a</Key></Contents></ListBucketResult>",
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
            })
    void aSuccessThatIsNoWholePageIsNeverTheEndOfAListing(String body) {
        script.add(new Answer(200, body));

        assertThat(catchThrowable(bucket.list("", "")::join)).isNotNull();
        assertThat(requests).hasSize(1);
    }

    @Test
    void aPageThatIsCutOffBeforeItsFirstKeyIsFollowed() {
        script.add(page("<IsTruncated>true</IsTruncated><NextContinuationToken>on</NextContinuationToken>"));
        script.add(page("<IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents>"));

        assertThat(bucket.list("", "").join()).isEqualTo(new Bucket.Page(List.of("a"), false));
        assertThat(requests.getLast()).contains("continuation-token=on");
    }

    @Test
    void aBulkDeleteFailsIfOneOfItsKeysDoes() {
        script.add(
                new Answer(200, "<DeleteResult><Error><Key>b</Key><Code>AccessDenied</Code></Error></DeleteResult>"));

        assertThat(catchThrowable(bucket.delete(List.of("a", "b"))::join)).hasMessageContaining("AccessDenied for b");
    }

    private static Answer page(String elements) {
        return new Answer(200, "<ListBucketResult>" + elements + "</ListBucketResult>");
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestURI().toString());
            Answer answer = script.remove();
            if (answer.status() != HANG_UP) {
                byte[] body = answer.body().getBytes(UTF_8);
                exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }
}
