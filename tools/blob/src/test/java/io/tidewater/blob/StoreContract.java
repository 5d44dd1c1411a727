package io.tidewater.blob;

import static io.tidewater.blob.Fixtures.KEY_ID;
import static io.tidewater.blob.Fixtures.SECRET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import io.tidewater.store.RefusedException;
import io.tidewater.store.StoreProbe;
import io.tidewater.store.cloud.CloudStore;
import io.tidewater.store.cloud.Contract.Finding;
import io.tidewater.store.cloud.Contract.Verdict;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What Tidewater needs of a store: the checks of {@code tidewater bucket test}, and those that need a second key or bucket. */
abstract class StoreContract {
    static final String BUCKET = "contract";

    abstract URI endpoint();

    /** The URL of a bucket on this store, without a prefix. */
    String urlOf(String bucket) {
        return "s3://" + bucket;
    }

    String secret() {
        return SECRET;
    }

    /** Whether a client with the {@link #secret} signs URLs. */
    boolean signsUrls() {
        return true;
    }

    CloudStore connect(String bucket, String secret) {
        return CloudStore.open(
                urlOf(bucket) + "/" + UUID.randomUUID(), endpoint().toString(), KEY_ID, secret);
    }

    @Test
    void passesEveryCheckOfTheContractAndIsLeftEmpty() {
        try (CloudStore store = connect(BUCKET, secret())) {
            var findings = new ArrayList<Finding>();

            store.test(0, findings::add);

            assertThat(findings)
                    .hasSize(12)
                    .filteredOn(finding -> finding.verdict() != Verdict.PASSED)
                    .extracting(finding -> finding.verdict() == Verdict.SKIPPED ? finding.check() : finding.toString())
                    .isEqualTo(signsUrls() ? List.of() : List.of("signed URLs"));
            assertThat(new BlockingBucket(store.stripes().getFirst()).firstKeys(""))
                    .isEmpty();
        }
    }

    @Test
    void passesTheProbeOfEveryNode() {
        try (CloudStore store = connect(BUCKET, secret())) {
            Bucket bucket = store.stripes().getFirst();
            StoreProbe.check(new BlockingBucket(bucket), StoreProbe.placeOf(0, 1));

            assertThatNoException()
                    .isThrownBy(() -> StoreProbe.check(new BlockingBucket(bucket), StoreProbe.placeOf(0, 1)));
        }
    }

    @Test
    void putIfAbsentSaysWhetherItStoredAndLeavesAnExistingObjectAlone() {
        try (CloudStore store = connect(BUCKET, secret())) {
            // It retries, since Google throttles a key's second write, and MinIO drops the connection after a 412.
            var bucket = new BlockingBucket(store.stripes().getFirst());

            assertThat(bucket.putIfAbsent("log/0", new byte[] {1})).isTrue();
            assertThat(bucket.putIfAbsent("log/0", new byte[] {2})).isFalse();
            assertThat(bucket.get("log/0")).contains(new byte[] {1});
        }
    }

    @Test
    void aSignedUrlReadsOneObjectAndDoesNothingElse() throws Exception {
        try (CloudStore store = connect(BUCKET, secret())) {
            Bucket bucket = store.stripes().getFirst();
            bucket.put("a b/mine", new byte[] {0, 1, 2, 3, 4}).join();
            bucket.put("a b/other", new byte[] {5}).join();
            Optional<String> signed = store.urlToRead(bucket.locationOf("a b/mine"), Duration.ofMinutes(5));

            assertThat(store.urlToRead(urlOf(BUCKET) + "/elsewhere", Duration.ofMinutes(5)))
                    .isEmpty();
            assertThat(signed.isPresent()).isEqualTo(signsUrls()).isEqualTo(store.signsUrls());
            for (String url : signed.stream().toList()) {
                assertThat(ask("GET", url).body()).containsExactly(0, 1, 2);
                assertThat(ask("GET", url.replace("/mine", "/other")).statusCode())
                        .isEqualTo(403);
                assertThat(ask("GET", url.replace("Expires=300", "Expires=900").replace("se=20", "se=21"))
                                .statusCode())
                        .isEqualTo(403);
                assertThat(ask("DELETE", url).statusCode()).isEqualTo(403);
            }
        }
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
    void aWrongSecretIsARefusalAndNeverAMissingObject() {
        try (CloudStore stranger = connect(BUCKET, "d3Jvbmc=")) {
            assertThatThrownBy(
                            () -> stranger.stripes().getFirst().get("cluster").join())
                    .hasCauseInstanceOf(RefusedException.class)
                    .hasMessageMatching("(?s).*HTTP 40[13].*");
        }
    }

    static <T> List<T> all(List<CompletableFuture<T>> requests) {
        return requests.stream().map(CompletableFuture::join).toList();
    }
}
