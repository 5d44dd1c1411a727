package io.tidewater.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.ThrottledException;
import io.tidewater.store.cloud.CloudStore;
import io.tidewater.store.http.Answer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that AWS documents, and that neither the blob service nor MinIO gives on demand. */
class S3AnswersTest {
    private static final int HANG_UP = 0;
    private static final Map<String, String> TAGGED = Map.of("ETag", "\"1\"");
    private static final String ERROR = "<?xml version=\"1.0\"?>\n<Error><Code>InternalError</Code></Error>";

    record Answer(int status, String body, Map<String, String> headers) {
        Answer(int status, String body) {
            this(status, body, Map.of());
        }
    }

    private final Queue<Answer> script = new ConcurrentLinkedQueue<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private volatile Headers lastHeaders;
    private HttpServer server;
    private CloudStore store;
    private Bucket bucket;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        store = CloudStore.open(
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
        "200, InternalError, false",
        "200, NoSuchKey, false",
        "200, SlowDown, true",
        "206, InternalError, false",
        "416, InternalError, false",
        HANG_UP + ", none, false"
    })
    void aRefusalIsAFailureThatTheSdkNeverRetries(int status, String code, boolean throttled) {
        List<Supplier<CompletableFuture<?>>> calls = List.of(
                () -> bucket.put("k", new byte[1]),
                () -> bucket.overwrite("k", new byte[1]),
                () -> bucket.putIfAbsent("k", new byte[1]),
                () -> bucket.get("k"),
                () -> bucket.getRange("k", 0, 1000),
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
                "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents>",
                "<ListBucketResult><IsTruncated>false</IsTruncated><Contents></Contents></ListBucketResult>",
                "<ListBucketResult><IsTruncated>false</IsTruncated><Error><Code>X</Code></Error></ListBucketResult>",
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
            })
    void aSuccessThatIsNoWholePageIsNeverTheEndOfAListing(String body) {
        script.add(new Answer(200, body));

        assertThat(catchThrowable(bucket.list("", "")::join)).isNotNull();
        assertThat(requests).hasSize(1);
    }

    static List<Answer> successesThatProveNoWrite() {
        return List.of(
                new Answer(200, ""),
                new Answer(200, "<html><body>Sign in</body></html>"),
                new Answer(200, "   " + ERROR, TAGGED),
                new Answer(200, "<Err", TAGGED),
                new Answer(200, "", Map.of("ETag", "\"1\"", "x-amz-checksum-crc32c", "AAAAAA==")),
                new Answer(202, "", TAGGED));
    }

    @ParameterizedTest
    @MethodSource("successesThatProveNoWrite")
    void aWriteThatIsNotProvenIsMadeAgain(Answer unproven) {
        var stored = new Answer(200, "", TAGGED);
        script.addAll(List.of(unproven, stored));
        script.addAll(List.of(unproven, new Answer(404, "<Error><Code>NoSuchKey</Code></Error>"), stored));

        try (var scheduler = new ThreadScheduler("test", Throwable::printStackTrace)) {
            var retrying = new RetryingStore(bucket, withoutHedges(scheduler));

            retrying.upload("file", new byte[1]).join();
            assertThat(retrying.create("log", new byte[1]).join()).isEmpty();
        }
        assertThat(requests).containsExactly("/lake/file", "/lake/file", "/lake/log", "/lake/log", "/lake/log");
    }

    @ParameterizedTest
    @CsvSource({
        "bytes 2-5/9, 2345, true",
        "bytes 2-5/*, 2345, true",
        "bytes 2-3/4, 23, true",
        "bytes 2-3/9, 23, false",
        "bytes 2-5/9, 23, false",
        "bytes 0-3/9, 0123, false",
        "bytes 2-8/9, 2345678, false",
        "'', 2345, false"
    })
    void aRangeCountsOnlyIfItIsTheOneAskedFor(String range, String body, boolean counts) {
        script.add(new Answer(206, body, Map.of("ETag", "\"1\"", "Content-Range", range)));

        assertThat(catchThrowable(bucket.getRange("k", 2, 4)::join) == null).isEqualTo(counts);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<DeleteResult>", "<DeleteResult><Error><Key>a</Key>"})
    void aDeleteWhoseAnswerIsCutShortHasNotSucceeded(String body) {
        script.add(new Answer(200, body));

        assertThat(catchThrowable(bucket.delete(List.of("a"))::join)).isNotNull();
    }

    @Test
    void aListingThatFailsAmongDeleteMarkersCarriesOnFromItsLastPage() {
        script.add(page("<IsTruncated>true</IsTruncated><NextContinuationToken>a+/=</NextContinuationToken>"));
        script.add(page("<IsTruncated>true</IsTruncated><NextContinuationToken>b</NextContinuationToken>"));
        script.add(new Answer(500, ""));
        script.add(page("<IsTruncated>false</IsTruncated><Contents><Key>k&amp;1</Key></Contents>"));

        try (var scheduler = new ThreadScheduler("test", Throwable::printStackTrace)) {
            var retrying = new RetryingStore(bucket, withoutHedges(scheduler));

            assertThat(retrying.list("k").join()).containsExactly("k&1");
            assertThat(retrying.counts().list()).isEqualTo(4);
        }
        assertThat(requests)
                .map(target -> target.replaceFirst(".*(token=[^&]*).*|.*", "$1"))
                .containsExactly("", "token=a%2B%2F%3D", "token=b", "token=b");
    }

    @Test
    void everyPutCarriesASignedChecksum() {
        byte[] body = "123456789".getBytes(UTF_8);
        List<Supplier<CompletableFuture<?>>> puts = List.of(
                () -> bucket.put("k", body), () -> bucket.overwrite("k", body), () -> bucket.putIfAbsent("k", body));
        for (var put : puts) {
            script.add(new Answer(200, "", TAGGED));

            put.get().join();

            // CRC-32C's check value, E3069283.
            assertThat(lastHeaders.getFirst("x-amz-checksum-crc32c")).isEqualTo("4waSgw==");
            assertThat(lastHeaders.getFirst("Authorization")).contains("x-amz-checksum-crc32c");
        }
    }

    @Test
    void aWrongRegionIsToldWithTheRightOneAndTheRequestsIds() {
        script.add(new Answer(
                301,
                "<Error><Code>PermanentRedirect</Code></Error>",
                Map.of("x-amz-bucket-region", "eu-west-2", "x-amz-request-id", "R1", "x-amz-id-2", "H2")));

        assertThat(catchThrowable(bucket.get("k")::join)).hasMessageContainingAll("AWS_REGION=eu-west-2", "R1", "H2");
    }

    @Test
    void aBulkDeleteFailsIfOneOfItsKeysDoes() {
        script.add(
                new Answer(200, "<DeleteResult><Error><Key>b</Key><Code>AccessDenied</Code></Error></DeleteResult>"));

        assertThat(catchThrowable(bucket.delete(List.of("a", "b"))::join)).hasMessageContaining("AccessDenied for b");
    }

    /** A hedge on a slow machine would take an answer out of the script. Only the short waits of retries run. */
    private static Scheduler withoutHedges(Scheduler real) {
        return (Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, arguments) ->
                        method.getName().equals("schedule") && ((Duration) arguments[0]).toMillis() > 50
                                ? (Scheduler.Timer) () -> {}
                                : method.invoke(real, arguments));
    }

    private static Answer page(String elements) {
        return new Answer(200, "<ListBucketResult>" + elements + "</ListBucketResult>");
    }

    @ParameterizedTest
    @CsvSource({
        "400, XMinioAdminBucketQuotaExceeded, true",
        "403, QuotaExceeded, true",
        "403, AllAccessDisabled, true",
        "403, AccessDenied, false"
    })
    void aNodeStartsWithoutABucketThatIsFullOrShutForEveryone(int status, String code, boolean isOutage) {
        script.addAll(Collections.nCopies(8, new Answer(status, ERROR.replace("InternalError", code))));

        assertThatThrownBy(() -> new BlockingBucket(bucket).get("k"))
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        failure -> assertThat(BlockingBucket.isOutage(failure)).isEqualTo(isOutage));
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestURI().toString());
            lastHeaders = exchange.getRequestHeaders();
            Answer answer = script.remove();
            answer.headers().forEach(exchange.getResponseHeaders()::add);
            if (answer.status() != HANG_UP) {
                byte[] body = answer.body().getBytes(UTF_8);
                exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }
}
