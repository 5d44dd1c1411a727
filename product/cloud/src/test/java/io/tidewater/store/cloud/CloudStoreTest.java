package io.tidewater.store.cloud;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.time.Futures;
import io.tidewater.store.http.StoreUrl;
import io.tidewater.store.s3.S3Endpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What needs no store. The blob module runs the rest against the blob service and MinIO. */
class CloudStoreTest {
    @ParameterizedTest
    @CsvSource({
        "s3://lake,s3://lake/k",
        "s3://lake/,s3://lake/k",
        "s3://lake/a/b,s3://lake/a/b/k",
        "s3://lake/a/,s3://lake/a/k",
        "gs://my_lake/a,gs://my_lake/a/k",
        "abfss://lake@acct.dfs.core.windows.net/a,abfss://lake@acct.dfs.core.windows.net/a/k"
    })
    void keysLieUnderThePrefix(String url, String location) {
        assertThat(StoreUrl.parse(url).locationOf("k")).isEqualTo(location);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "lake", "s3://", "s3://Lake", "ftp://lake", "s3://lake//a", "s3://lake/a/..", "s3://lake/a?b"
            })
    void otherUrlsAreRefused(String url) {
        assertThatThrownBy(() -> StoreUrl.parse(url)).hasMessageContaining("s3://BUCKET/PREFIX");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "abfss://lake/a",
                "abfss://lake@acct.blob.core.windows.net",
                "abfss://lake@acct.dfs.core.windows.net?sig=hush",
                "az://lake"
            })
    void aWrongUrlForAzureIsRefusedWithTheRightForm(String url) {
        assertThatThrownBy(() -> StoreUrl.parse(url))
                .hasMessageContaining("abfss://CONTAINER@ACCOUNT.dfs.core.windows.net/PREFIX")
                .hasMessageNotContaining("hush");
    }

    @Test
    void aClustersBucketsAreOfOneCloudAndAnEndpointServesOneAccount() {
        try (var store = CloudStore.open("abfss://lake@one.dfs.core.windows.net", "http://127.0.0.1:1", "", "a2V5")) {
            assertThat(store.beside("abfss://more@one.dfs.core.windows.net").locationOf("k"))
                    .startsWith("abfss://more@one");
            assertThatThrownBy(() -> store.beside("abfss://lake@two.dfs.core.windows.net"))
                    .hasMessageContaining("another account");
            assertThatThrownBy(() -> store.beside("gs://lake")).hasMessageContaining("different kinds of store");
        }
    }

    @Test
    void aDirectoryBucketIsRefused() {
        assertThatThrownBy(() -> StoreUrl.parse("s3://lake--use1-az4--x-s3/prod"))
                .hasMessageContaining("not in order");
        assertThatThrownBy(() -> StoreUrl.parse("s3://point--use1-az4--xa-s3/prod"))
                .hasMessageContaining("not in order");
    }

    @Test
    void theOldestRegionIsReachedByItsRegionalHostToo() {
        assertThat(S3Endpoint.of(null, "us-east-1").urlOf("lake")).hasHost("lake.s3.us-east-1.amazonaws.com");
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anErrorInAStepOnTheStoresOwnThreadIsReported() {
        var uncaught = new CompletableFuture<Throwable>();
        var error = new StackOverflowError();
        try (var store = CloudStore.open("s3://lake", "http://127.0.0.1:1", "id", "secret");
                var scheduler = store.scheduler(uncaught::complete)) {
            scheduler.execute(() -> Futures.done().thenRun(() -> {
                throw error;
            }));

            assertThat(uncaught.join()).isSameAs(error);
        }
    }

    @Test
    void endpointsMustFitTheStores() {
        assertThatThrownBy(() -> CloudStore.open(
                        "s3://one,s3://two,s3://three", "http://127.0.0.1:1,http://127.0.0.1:2", "id", "secret"))
                .hasMessageContaining("2 endpoints were given for 3 stores");
        assertThatThrownBy(() -> CloudStore.open("s3://one", "localhost:9000", "id", "secret"))
                .hasMessageContaining("an endpoint must be a URL");
    }

    @ParameterizedTest
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    @ValueSource(
            strings = {
                "Content-Length: 9\r\n\r\nhalf",
                "Transfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n",
                "Connection: close\r\n\r\nhalf",
                "Content-Le"
            })
    void anObjectThatEndsWithItsConnectionIsNotTakenForWhole(String rest) throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var store = CloudStore.open("s3://lake", "http://127.0.0.1:" + server.getLocalPort(), "id", "secret")) {
            var reply = store.stripes().getFirst().get("k");
            try (var connection = server.accept()) {
                connection.getInputStream().read();
                connection.getOutputStream().write(("HTTP/1.1 200 OK\r\nETag: \"1\"\r\n" + rest).getBytes(UTF_8));
                connection.shutdownOutput();

                assertThatThrownBy(reply::join).hasCauseInstanceOf(IOException.class);
            }
        }
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void cancellingClosesTheConnection() throws IOException {
        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var store = CloudStore.open("s3://lake", "http://127.0.0.1:" + silent.getLocalPort(), "id", "secret")) {
            var reply = store.stripes().getFirst().get("k");
            try (var connection = silent.accept()) {
                assertThat(connection.getInputStream().readNBytes(11))
                        .asString()
                        .isEqualTo("GET /lake/k");
                reply.cancel(true);
                connection.getInputStream().transferTo(OutputStream.nullOutputStream()); // Returns at the close.
            }
        }
    }
}
