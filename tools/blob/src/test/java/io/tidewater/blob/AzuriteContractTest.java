package io.tidewater.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** On Microsoft's emulator of Azure Blob Storage. */
@EnabledIfEnvironmentVariable(
        named = "AZURITE_PYTHON",
        matches = ".+",
        disabledReason = "scripts/test installs Azurite")
class AzuriteContractTest extends StoreContract {
    private static Process azurite;
    private static int port;

    @BeforeAll
    static void start() throws IOException {
        port = Ports.free();
        azurite = new ProcessBuilder(
                        System.getenv("AZURITE_PYTHON"), "../../scripts/azurite.py", Integer.toString(port), BUCKET)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(azurite.inputReader().readLine()).isEqualTo("ready");
    }

    @AfterAll
    static void stop() throws InterruptedException {
        azurite.destroyForcibly().waitFor();
    }

    @Override
    URI endpoint() {
        return URI.create("http://127.0.0.1:" + port + "/tidewater");
    }

    @Override
    String urlOf(String bucket) {
        return "abfss://" + bucket + "@tidewater.dfs.core.windows.net";
    }

    @Override
    String secret() {
        return "bm90LWEtc2VjcmV0";
    }

    @Test
    void aMissingContainerIsAFailureAndNeverAMissingObject() {
        try (CloudStore store = connect("misspelt", secret())) {
            assertThatThrownBy(() -> store.stripes().getFirst().get("cluster").join())
                    .hasMessageContaining("ContainerNotFound");
        }
    }
}
