package io.tidewater.blob;

import static io.tidewater.blob.Fixtures.KEY_ID;
import static io.tidewater.blob.Fixtures.SECRET;
import static io.tidewater.blob.Fixtures.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StoreProbe;
import io.tidewater.store.cloud.CloudStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Tidewater needs of a store, asked through the nodes' own S3 code. The blob service and MinIO must agree. */
abstract class StoreContract {
    static final String BUCKET = "contract";

    private final ThreadScheduler scheduler = new ThreadScheduler("store", Throwable::printStackTrace);
    private CloudStore s3;
    private Bucket bucket;
    private RetryingStore store;

    abstract URI endpoint();

    @BeforeEach
    void connect() {
        s3 = CloudStore.open(
                "s3://" + BUCKET + "/" + UUID.randomUUID(), endpoint().toString(), KEY_ID, SECRET);
        bucket = s3.stripes().getFirst();
        store = new RetryingStore(bucket, scheduler);
    }

    @AfterEach
    void disconnect() {
        scheduler.close();
        s3.close();
    }

    @Test
    void passesTheProbeOfEveryNode() {
        StoreProbe.check(new BlockingBucket(bucket), StoreProbe.placeOf(0, 1));
        assertThatNoException()
                .isThrownBy(() -> StoreProbe.check(new BlockingBucket(bucket), StoreProbe.placeOf(0, 1)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 70_000, 1 << 20, 9_000_001})
    void givesBackWhatWasStored(int size) {
        bucket.put("object", randomBytes(size)).join();

        assertThat(Arrays.mismatch(bucket.get("object").join().orElseThrow(), randomBytes(size)))
                .isEqualTo(-1);
    }

    @Test
    void aSignedUrlReadsOneObjectAndDoesNothingElse() throws Exception {
        bucket.put("a b/mine", new byte[] {0, 1, 2, 3, 4}).join();
        bucket.put("a b/other", new byte[] {5}).join();
        String url = s3.urlToRead(bucket.locationOf("a b/mine"), Duration.ofMinutes(5))
                .orElseThrow();

        assertThat(ask("GET", url).body()).containsExactly(0, 1, 2);
        assertThat(ask("GET", url.replace("/mine", "/other")).statusCode()).isEqualTo(403);
        assertThat(ask("GET", url.replace("Expires=300", "Expires=900")).statusCode())
                .isEqualTo(403);
        assertThat(ask("DELETE", url).statusCode()).isEqualTo(403);
        assertThat(s3.urlToRead("s3://" + BUCKET + "/elsewhere", Duration.ofMinutes(5)))
                .isEmpty();
    }

    private static HttpResponse<byte[]> ask(String method, String url) throws Exception {
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var request = HttpRequest.newBuilder(URI.create(url))
                    .header("Range", "bytes=0-2")
                    .method(method, HttpRequest.BodyPublishers.noBody());
            return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        }
    }

    @Test
    void readsRanges() {
        bucket.put("pack", new byte[] {0, 1, 2, 3, 4}).join();

        assertThat(bucket.getRange("pack", 1, 3).join()).contains(new byte[] {1, 2, 3});
        assertThat(bucket.getRange("pack", 4, 3).join()).contains(new byte[] {4});
        assertThat(bucket.getRange("pack", 5, 3).join()).contains(new byte[0]);
        assertThat(bucket.getRange("missing", 0, 3).join()).isEmpty();
    }

    @Test
    void putIfAbsentLeavesAnExistingObjectAlone() {
        assertThat(bucket.putIfAbsent("log/0", new byte[] {1}).join()).isTrue();
        assertThat(bucket.putIfAbsent("log/0", new byte[] {2}).join()).isFalse();
        // MinIO drops the connection after a 412 without saying so, and the next request may need its retry.
        assertThat(store.get("log/0").join()).containsExactly(1);
    }

    @Test
    void everyRaceToCreateHasOneWinnerThatAllAgreeOn() {
        for (int position = 0; position < 30; position++) {
            String key = "log/" + position;
            List<Optional<byte[]>> rivals = all(IntStream.range(0, 8)
                    .mapToObj(i -> store.create(key, new byte[] {(byte) i}))
                    .toList());

            byte[] stored = store.get(key).join();
            assertThat(rivals.get(stored[0])).isEmpty();
            assertThat(rivals.stream().flatMap(Optional::stream)).hasSize(7).containsOnly(stored);
        }
    }

    @Test
    void listsInOrderAcrossPagesAndDeletesInBulk() {
        List<String> keys =
                IntStream.range(0, 1100).mapToObj("log/%05d"::formatted).toList();
        all(keys.stream().map(key -> store.upload(key, new byte[1])).toList());
        store.upload("logs", new byte[1]).join();

        assertThat(store.list("log/").join()).isEqualTo(keys);
        assertThat(store.list("log/", "log/01097", 5).join()).containsExactly("log/01098", "log/01099");

        store.delete(keys).join();
        store.delete(List.of("never-existed")).join();
        assertThat(store.list("").join()).containsExactly("logs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nodes/127.0.0.1:7400", "day=2024-01-01/a b+c", "<&>\"'", "50%2F?x=1#y;z", "naïve-日本"})
    void keysStayText(String key) {
        store.upload(key, new byte[] {7}).join();

        assertThat(store.get(key).join()).containsExactly(7);
        assertThat(store.list(key).join()).containsExactly(key);
        store.delete(List.of(key)).join();
        assertThat(store.find(key).join()).isEmpty();
    }

    @Test
    void aWrongSecretIsAFailureAndNeverAMissingObject() {
        try (var stranger = CloudStore.open("s3://" + BUCKET, endpoint().toString(), KEY_ID, "wrong")) {
            assertThatThrownBy(
                            () -> stranger.stripes().getFirst().get("cluster").join())
                    .hasMessageContaining("403");
        }
    }

    static <T> List<T> all(List<CompletableFuture<T>> requests) {
        return requests.stream().map(CompletableFuture::join).toList();
    }
}
