package io.tidewater.store.azure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.azure.core.http.HttpClient;
import com.azure.core.http.HttpMethod;
import com.azure.core.http.HttpRequest;
import com.azure.core.http.jdk.httpclient.JdkHttpClientBuilder;
import io.tidewater.store.http.BearerTokens;
import io.tidewater.store.http.MockService;
import io.tidewater.store.http.MockService.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Azure's library against a mock of Entra ID. Every sign-in is for an explicit endpoint, so none can reach another host. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EntraTokensTest {
    private static Path keys;
    private static SSLContext tls;

    private final AtomicInteger issued = new AtomicInteger();
    private MockService entra;

    @BeforeAll
    static void makeCertificate(@TempDir Path folder) throws Exception {
        keys = folder.resolve("keys.p12");
        tls = MockService.certify(keys);
    }

    @BeforeEach
    void start() throws IOException {
        entra = MockService.withTls(tls, _ -> tokenFor(3600));
    }

    @AfterEach
    void stop() {
        entra.close();
    }

    @Test
    void aSecretIsExchangedOnceForAllRequests() {
        BearerTokens tokens = signIn(Map.of("AZURE_CLIENT_SECRET", "hush"));

        assertThat(List.of(tokens.header(), tokens.header())).containsOnly("Bearer token-1");
        assertThat(entra.requests).singleElement().satisfies(request -> {
            assertThat(request.target()).isEqualTo("/tenant/oauth2/v2.0/token");
            assertThat(request.body()).contains("client_secret=hush", "storage.azure.com");
        });
    }

    @Test
    void aCertificateSignsIn() {
        BearerTokens tokens = signIn(Map.of(
                "AZURE_CLIENT_CERTIFICATE_PATH", keys.toString(), "AZURE_CLIENT_CERTIFICATE_PASSWORD", "secret"));

        assertThat(tokens.header()).isEqualTo("Bearer token-1");
        assertThat(entra.requests.getFirst().body()).contains("client_assertion=");
    }

    @Test
    void aPodsTokenIsRenewedAndOutlastsAnOutageOfEntra(@TempDir Path folder) throws Exception {
        entra.answer = _ -> tokenFor(2);
        Path proof = Files.writeString(folder.resolve("token"), "the-pods-own");
        BearerTokens tokens = signIn(Map.of("AZURE_FEDERATED_TOKEN_FILE", proof.toString()));
        assertThat(entra.requests.getFirst().body()).contains("client_assertion=the-pods-own");

        entra.answer = _ -> Reply.json(400, "{\"error\":\"temporarily_unavailable\"}");
        while (entra.requests.size() < 3) {
            assertThat(tokens.header()).isEqualTo("Bearer token-1");
            Thread.sleep(10);
        }
        entra.answer = _ -> tokenFor(3600);

        while (!tokens.header().equals("Bearer token-2")) {
            Thread.sleep(10);
        }
    }

    @Test
    void aRefusalIsGivenAtTheStartInEntrasWords() {
        entra.answer = _ -> Reply.json(
                401, "{\"error\":\"invalid_client\",\"error_description\":\"AADSTS7000215: Invalid secret\"}");

        assertThatThrownBy(() -> signIn(Map.of("AZURE_CLIENT_SECRET", "wrong-one")))
                .hasMessageContainingAll("no credentials for the store", "AADSTS7000215")
                .hasMessageNotContaining("wrong-one");
    }

    @Test
    void withAnEndpointAndNoVariablesNobodyIsAsked() {
        assertThatThrownBy(() -> signIn(Map.of())).hasMessageContaining("a managed identity is not used");
        assertThat(entra.requests).isEmpty();
    }

    @Test
    void theLibraryCanReachOnlyItsAuthority() throws IOException {
        try (var other = new MockService(_ -> tokenFor(3600))) {
            var request = new HttpRequest(HttpMethod.GET, other.url().toString());

            assertThatThrownBy(() -> EntraTokens.onlyTo(entra.url(), trusting())
                            .send(request)
                            .block())
                    .hasMessageContaining("is asked for tokens");
            assertThat(other.requests).isEmpty();
        }
    }

    private BearerTokens signIn(Map<String, String> proof) {
        var variables = new HashMap<>(proof);
        variables.putAll(Map.of(
                "AZURE_TENANT_ID", "tenant", "AZURE_CLIENT_ID", "app", "AZURE_AUTHORITY_HOST", entra.url() + "/"));
        return new EntraTokens(variables, trusting()).signIn(true, Duration.ZERO);
    }

    private static HttpClient trusting() {
        return new JdkHttpClientBuilder(java.net.http.HttpClient.newBuilder().sslContext(tls)).build();
    }

    private Reply tokenFor(int seconds) {
        return Reply.json(
                200,
                "{\"token_type\":\"Bearer\",\"expires_in\":%d,\"access_token\":\"token-%d\"}"
                        .formatted(seconds, issued.incrementAndGet()));
    }
}
