package io.tidewater.blob;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;

@EnabledIfEnvironmentVariable(named = "MINIO_BINARY", matches = ".+", disabledReason = "scripts/test installs MinIO")
class MinioContractTest extends StoreContract {
    private static Process minio;
    private static URI endpoint;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException, InterruptedException {
        endpoint = URI.create("http://127.0.0.1:" + Ports.free());
        Path log = directory.resolve("minio.log");
        var command = new ProcessBuilder(
                        System.getenv("MINIO_BINARY"),
                        "server",
                        "data",
                        "--address",
                        endpoint.getAuthority(),
                        "--console-address",
                        "127.0.0.1:" + Ports.free())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "MINIO_ROOT_USER",
                        Fixtures.KEY_ID,
                        "MINIO_ROOT_PASSWORD",
                        Fixtures.SECRET,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        minio = command.start();
        Instant deadline = Instant.now().plusSeconds(60);
        try (var client = Fixtures.stockClient(endpoint, Fixtures.SECRET)) {
            while (true) {
                try {
                    client.createBucket(request -> request.bucket(BUCKET));
                    return;
                } catch (SdkException notUpYet) {
                    if (!minio.isAlive() || Instant.now().isAfter(deadline)) {
                        throw new IOException("MinIO did not start: " + Files.readString(log), notUpYet);
                    }
                    Thread.sleep(100);
                }
            }
        }
    }

    @AfterAll
    static void stop() throws InterruptedException {
        minio.destroyForcibly().waitFor();
    }

    @Override
    URI endpoint() {
        return endpoint;
    }

    @Test
    void aMissingBucketIsAFailureAndNeverAMissingObject() {
        try (var s3 = CloudStore.open("s3://misspelt", endpoint.toString(), Fixtures.KEY_ID, Fixtures.SECRET)) {
            assertThatThrownBy(() -> s3.stripes().getFirst().get("cluster").join())
                    .hasMessageContaining("bucket does not exist");
        }
    }
}
