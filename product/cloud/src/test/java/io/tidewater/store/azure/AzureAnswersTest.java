package io.tidewater.store.azure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.BlockingBucket;
import io.tidewater.store.RefusedException;
import io.tidewater.store.StoreProbe;
import io.tidewater.store.ThrottledException;
import io.tidewater.store.http.BearerTokens;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.MockService;
import io.tidewater.store.http.MockService.Reply;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.StoreUrl;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers of Azure that its emulator never gives. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AzureAnswersTest {
    private static final StoreUrl URL = StoreUrl.parse("abfss://lake@acct.dfs.core.windows.net/top");

    private final ObjectTransport transport = new ObjectTransport(null, null);
    private final AzureProvider provider = new AzureProvider(
            Map.of(), () -> new BearerTokens(() -> new BearerTokens.Token("t", Instant.MAX), Duration.ofHours(1)));
    private MockService azure;
    private HttpBucket bucket;

    @BeforeEach
    void start() throws IOException {
        azure = new MockService(_ -> error(404, "BlobNotFound"));
        bucket = provider.open(URL, URI.create(azure.url() + "/acct"), transport);
    }

    @AfterEach
    void stop() {
        transport.close();
        azure.close();
    }

    @Test
    void anAccountHasItsOwnHostUnlessAnEndpointIsGiven() {
        HttpBucket usual = provider.open(URL, null, transport);

        assertThat(usual.endpoint()).contains(URI.create("https://acct.blob.core.windows.net"));
        assertThat(usual.readerSettings()).isEmpty();
        assertThat(bucket.readerSettings())
                .containsExactly(Map.entry("adls.connection-string.acct.dfs.core.windows.net", azure.url() + "/acct"));
    }

    @Test
    void aHierarchicalAccountIsRefusedBeforeAnythingIsWritten() {
        azure.answer = request -> request.target().contains("restype=account")
                ? new Reply(200, Map.of("x-ms-is-hns-enabled", "true"), "")
                : error(404, "BlobNotFound");

        assertThatThrownBy(() -> StoreProbe.check(new BlockingBucket(bucket), "here"))
                .hasMessageContaining("hierarchical namespace");
        assertThat(azure.requests).noneMatch(request -> request.method().equals("PUT"));
    }

    @Test
    void aHierarchicalAccountThatMayNotBeAskedShowsInItsListings() {
        azure.answer = request -> request.target().contains("restype=account")
                ? error(403, "AuthorizationPermissionMismatch")
                : listing(
                        "<Blobs><Blob><Name>top/a</Name><Properties><ResourceType>directory</ResourceType></Properties></Blob></Blobs><NextMarker/>");

        assertThat(bucket.unsupportedKind().join()).isEmpty();
        assertThatThrownBy(() -> bucket.list("", "").join())
                .hasCauseInstanceOf(RefusedException.class)
                .hasMessageContaining("hierarchical namespace");
    }

    @Test
    void anEmptyPageWithAMarkerIsNotTheEnd() {
        azure.answer = request -> request.target().contains("marker=2%21x")
                ? listing("<Blobs><Blob><Name>top/b</Name></Blob></Blobs><NextMarker />")
                : listing("<Blobs /><NextMarker>2!x</NextMarker>");

        assertThat(bucket.list("", "a").join().next().get().join().keys()).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"<Blobs/>", "<NextMarker/>", "<Blobs><Blob><Name>elsewhere</Name></Blob></Blobs><NextMarker/>"})
    void aListingThatProvesNothingFails(String content) {
        azure.answer = _ -> listing(content);

        assertThatThrownBy(() -> bucket.list("", "").join()).hasCauseExactlyInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @CsvSource({"409,ContainerBeingDeleted", "412,LeaseIdMissing", "500,OperationTimedOut", "200,", "201,"})
    void onlyItsOwnCodesSayThatAKeyIsTakenAndOnlyAnETagThatItIsStored(int status, String code) {
        azure.answer = _ -> code == null ? new Reply(status, Map.of(), "") : error(status, code);

        assertThatThrownBy(() -> bucket.putIfAbsent("k", new byte[1]).join()).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void aWriteWithAnotherChecksumIsNotBelieved() {
        azure.answer = _ -> new Reply(201, Map.of("ETag", "1", "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg=="), "");

        bucket.put("k", new byte[0]).join();
        assertThatThrownBy(() -> bucket.put("k", new byte[1]).join()).hasMessageContaining("other bytes");
    }

    @Test
    void aBusyAccountThrottles() {
        azure.answer = _ -> error(503, "ServerBusy");

        assertThatThrownBy(() -> bucket.get("k").join()).hasCauseInstanceOf(ThrottledException.class);
    }

    @Test
    void aDeletionOfManyKeysFailsIfOneIsRefused() {
        List<String> keys =
                IntStream.range(0, 100).mapToObj(number -> "k" + number).toList();
        azure.answer = request -> request.target().endsWith("/k70")
                ? error(403, "AuthorizationPermissionMismatch")
                : new Reply(202, Map.of(), "");

        bucket.delete(keys.subList(0, 70)).join();
        assertThat(azure.requests).hasSize(70);
        assertThatThrownBy(() -> bucket.delete(keys).join()).hasCauseInstanceOf(RefusedException.class);
    }

    @Test
    void withTokensUrlsAreSignedByADelegatedKey() {
        azure.answer = _ -> new Reply(200, Map.of(), """
                <UserDelegationKey><SignedOid>oid</SignedOid><SignedTid>tid</SignedTid><SignedStart>2001-01-01T00:00:00Z</SignedStart>
                <SignedExpiry>2001-01-07T00:00:00Z</SignedExpiry><SignedService>b</SignedService><SignedVersion>2026-02-06</SignedVersion>
                <Value>a2V5</Value></UserDelegationKey>""");

        assertThat(bucket.urlKeySettled().join()).isTrue();

        assertThat(bucket.urlToRead(URL.locationOf("a b"), Duration.ofMinutes(5))
                        .orElseThrow())
                .startsWith(azure.url() + "/acct/lake/top/a%20b?se=2001-01-07T00%3A00%3A00Z&")
                .contains("skoid=oid", "sp=r&");
        assertThat(azure.requests).singleElement().satisfies(request -> {
            assertThat(request.target()).isEqualTo("/acct/?comp=userdelegationkey&restype=service");
            assertThat(request.headers().getFirst("Authorization")).isEqualTo("Bearer t");
        });
    }

    @Test
    void withoutTheRightToADelegatedKeyNoUrlIsGiven() {
        azure.answer = _ -> error(403, "AuthorizationPermissionMismatch");

        assertThat(bucket.urlKeySettled().join()).isFalse();
        assertThat(bucket.urlToRead(URL.locationOf("k"), Duration.ofMinutes(5))).isEmpty();
    }

    /** Azure's documents begin with a byte order mark. */
    private static Reply listing(String content) {
        return new Reply(
                200,
                Map.of(),
                "\uFEFF<?xml version=\"1.0\" encoding=\"utf-8\"?><EnumerationResults>" + content
                        + "</EnumerationResults>");
    }

    private static Reply error(int status, String code) {
        return new Reply(
                status,
                Map.of("x-ms-error-code", code),
                "\uFEFF<?xml version=\"1.0\"?><Error><Code>" + code + "</Code></Error>");
    }
}
