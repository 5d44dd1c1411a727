package io.tidewater.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidewater.store.cloud.CloudStore;
import io.tidewater.store.http.FreshCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sso.SsoClient;
import software.amazon.awssdk.services.sts.StsClient;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CredentialsTest {
    private final Properties before = (Properties) System.getProperties().clone();

    @AfterEach
    void restore() {
        System.setProperties(before);
    }

    @Test
    void aProviderThatIsSlowToRenewHoldsNoRequest() {
        var keys = new LinkedBlockingQueue<CompletableFuture<String>>();
        var renewal = new CompletableFuture<String>();
        keys.add(CompletableFuture.completedFuture("old"));
        keys.add(renewal);
        var credentials = new FreshCredentials<>(
                () -> AwsBasicCredentials.create(keys.remove().join(), "s"), Duration.ZERO);

        do {
            assertThat(credentials.current().accessKeyId()).isEqualTo("old");
        } while (!keys.isEmpty());
        assertThat(credentials.current().accessKeyId()).isEqualTo("old");

        renewal.complete("new");
        while (!credentials.current().accessKeyId().equals("new")) {
            Thread.onSpinWait();
        }
    }

    @Test
    @DisabledIfEnvironmentVariable(named = "AWS_ACCESS_KEY_ID", matches = ".+")
    void aContainersRoleServesAStoreWithAnEndpoint(@TempDir Path folder) throws IOException {
        var signed = new CompletableFuture<String>();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                if (!exchange.getRequestURI().getPath().equals("/role")) {
                    signed.complete(exchange.getRequestHeaders().getFirst("Authorization"));
                }
                exchange.getResponseHeaders().add("ETag", "\"1\"");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write(
                                "{\"AccessKeyId\":\"ROLE\",\"SecretAccessKey\":\"s\",\"Token\":\"t\",\"Expiration\":\"2999-01-01T00:00:00Z\"}"
                                        .getBytes(UTF_8));
            }
        });
        server.start();
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        useConfig(folder, "");
        System.setProperty("aws.containerCredentialsFullUri", url + "/role");
        try (var store = CloudStore.open("s3://lake", url)) {
            store.stripes().getFirst().get("k").join();

            assertThat(signed.join()).contains("Credential=ROLE/");
        } finally {
            server.stop(0);
        }
    }

    /** The clients are built as the SDK builds its own, and send nothing. */
    @Test
    void theEndpointThatNamesTheStoreIsNotUsedToSignIn() {
        System.setProperty("aws.endpointUrl", "http://127.0.0.1:1");
        System.setProperty("aws.accessKeyId", "id");
        System.setProperty("aws.secretAccessKey", "secret");

        try (var store = CloudStore.open("s3://lake", null);
                var sts = StsClient.builder().region(Region.US_EAST_1).build();
                var sso = SsoClient.builder().region(Region.US_EAST_1).build()) {
            assertThat(store.endpoint(0)).contains(URI.create("http://127.0.0.1:1"));
            assertThat(sts.serviceClientConfiguration().endpointOverride()).isEmpty();
            assertThat(sso.serviceClientConfiguration().endpointOverride()).isEmpty();
        }
    }

    @Test
    void aStoreWithItsOwnTokenServiceCanStillBeNamedAsThat() {
        System.setProperty("aws.endpointUrl", "http://127.0.0.1:1");
        System.setProperty("aws.endpointUrlSts", "http://127.0.0.1:2");

        SignInServices.keepApartFromStore();

        try (var sts = StsClient.builder().region(Region.US_EAST_1).build()) {
            assertThat(sts.serviceClientConfiguration().endpointOverride()).contains(URI.create("http://127.0.0.1:2"));
        }
    }

    /** With no cached sign-in, the SDK fails before it sends anything. */
    @Test
    @DisabledIfEnvironmentVariable(named = "AWS_ACCESS_KEY_ID", matches = ".+")
    void aSingleSignOnProfileIsUnderstoodAndItsFailureIsTold(@TempDir Path folder) throws IOException {
        System.setProperty("user.home", folder.toString());
        useConfig(folder, """
                [default]
                sso_start_url = https://sign-in.test/start
                sso_region = us-east-1
                sso_account_id = 1
                sso_role_name = reader
                """);

        assertThatThrownBy(() -> CloudStore.open("s3://lake", "http://127.0.0.1:1"))
                .hasMessageContaining("aws sso login")
                .hasMessageNotContaining("class path");
    }

    @ParameterizedTest
    @CsvSource({
        "https://bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com, true, https://lake.bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com/",
        "https://amazonaws.com.store.test, false, https://amazonaws.com.store.test/lake/",
        "http://127.0.0.1:9000/s3, false, http://127.0.0.1:9000/s3/lake/"
    })
    void onlyAwsOwnEndpointsGetTheInstancesRoleAndAHostForEachBucket(URI endpoint, boolean aws, URI bucket) {
        assertThat(S3Endpoint.isAws(endpoint)).isEqualTo(aws);
        assertThat(S3Endpoint.of(endpoint).urlOf("lake")).isEqualTo(bucket);
    }

    private static void useConfig(Path folder, String text) throws IOException {
        System.setProperty(
                "aws.configFile",
                Files.writeString(folder.resolve("config"), text).toString());
        System.setProperty("aws.sharedCredentialsFile", folder.resolve("none").toString());
    }
}
