package io.tidewater.store.gcs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.http.BearerTokens;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.MockService;
import io.tidewater.store.http.MockService.Reply;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.StoreUrl;
import io.tidewater.store.s3.SigningKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Google's library against a mock of its token service. Every sign-in is for an explicit endpoint, and names the mock. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GoogleSignInTest {
    private static KeyPair keys;

    @TempDir
    Path folder;

    private final AtomicInteger issued = new AtomicInteger();
    private final ObjectTransport transport = new ObjectTransport(null, null);
    private MockService oauth;

    @BeforeAll
    static void makeKeys() throws Exception {
        var generator = KeyPairGenerator.getInstance("RSA");
        generator.initialize(2048);
        keys = generator.generateKeyPair();
    }

    @BeforeEach
    void start() throws IOException {
        oauth = new MockService(_ -> tokenFor(3600));
    }

    @AfterEach
    void stop() {
        transport.close();
        oauth.close();
    }

    @Test
    void aServiceAccountsTokenIsRenewedAndOutlastsAnOutage() throws Exception {
        oauth.answer = _ -> tokenFor(2);
        BearerTokens tokens = signIn(serviceAccount()).tokens();

        oauth.answer = _ -> Reply.json(400, "{\"error\":\"temporarily_unavailable\"}");
        while (oauth.requests.size() < 3) {
            assertThat(tokens.header()).isEqualTo("Bearer token-1");
            Thread.sleep(10);
        }
        oauth.answer = _ -> tokenFor(3600);

        while (!tokens.header().equals("Bearer token-2")) {
            Thread.sleep(10);
        }
    }

    @Test
    void aWriteCarriesTheTokenAndOnlyGooglesHeaders() throws IOException {
        try (var store = new MockService(
                _ -> new Reply(200, Map.of("ETag", "1", "x-goog-hash", "crc32c=AAAAAA==, md5=x"), ""))) {
            HttpBucket bucket = new GoogleProvider(signIn(serviceAccount()))
                    .open(StoreUrl.parse("gs://lake/top"), store.url(), transport);

            assertThat(bucket.putIfAbsent("k", new byte[0]).join()).isTrue();
            assertThatThrownBy(() -> bucket.put("k", new byte[1]).join()).hasMessageContaining("other bytes");

            var headers = store.requests.getFirst().headers();
            assertThat(headers.getFirst("Authorization")).isEqualTo("Bearer token-1");
            assertThat(headers.getFirst("x-goog-if-generation-match")).isEqualTo("0");
            assertThat(headers.keySet()).noneMatch(name -> name.matches("(?i)x-amz-.*|if-none-match"));
        }
    }

    @Test
    void aServiceAccountSignsUrlsByItself() throws Exception {
        HttpBucket bucket = new GoogleProvider(signIn(serviceAccount()))
                .open(StoreUrl.parse("gs://lake/top"), oauth.url(), transport);

        var url = URI.create(
                bucket.urlToRead("gs://lake/top/a b", Duration.ofMinutes(5)).orElseThrow());

        String[] parts = url.getRawQuery().split("&X-Goog-Signature=", -1);
        String time = parts[0].replaceFirst(".*X-Goog-Date=(\\w+).*", "$1");
        String canonical =
                "GET\n/lake/top/a%20b\n" + parts[0] + "\nhost:" + url.getAuthority() + "\n\nhost\nUNSIGNED-PAYLOAD";
        var rsa = Signature.getInstance("SHA256withRSA");
        rsa.initVerify(keys.getPublic());
        rsa.update(String.join(
                        "\n",
                        "GOOG4-RSA-SHA256",
                        time,
                        time.substring(0, 8) + "/auto/storage/goog4_request",
                        HexFormat.of().formatHex(SigningKey.newSha256().digest(canonical.getBytes(UTF_8))))
                .getBytes(UTF_8));
        assertThat(rsa.verify(HexFormat.of().parseHex(parts[1]))).isTrue();
        assertThat(parts[0]).contains("X-Goog-Credential=node%40project.test%2F", "X-Goog-Expires=300");
        assertThat(oauth.requests).hasSize(1);
    }

    @Test
    void aFederatedIdentitySignsInByItsFileAndSignsNoUrl() throws Exception {
        Path proof = Files.writeString(folder.resolve("proof"), "the-pods-own");
        // The library exchanges a proof only over TLS.
        SSLContext tls = MockService.certify(folder.resolve("keys.p12"));
        oauth.close();
        oauth = MockService.withTls(tls, _ -> tokenFor(3600));
        SSLSocketFactory usual = HttpsURLConnection.getDefaultSSLSocketFactory();
        HttpsURLConnection.setDefaultSSLSocketFactory(tls.getSocketFactory());
        try {
            GoogleIdentity identity = signIn(federated("{\"file\":\"" + proof + "\"}"));

            assertThat(identity.tokens().header()).isEqualTo("Bearer token-1");
            assertThat(identity.urlSigner()).isEmpty();
            assertThat(oauth.requests.getFirst().body()).contains("subject_token=the-pods-own");
        } finally {
            HttpsURLConnection.setDefaultSSLSocketFactory(usual);
        }
    }

    @Test
    void withAnEndpointNoProofIsFetchedAndNoMachineIsAsked() {
        assertThatThrownBy(() -> signIn(federated("{\"url\":\"" + oauth.url() + "\"}")))
                .hasMessageContaining("must not take its credential_source from a URL");
        assertThatThrownBy(() -> GoogleSignIn.signIn(Map.of(), true, Duration.ZERO))
                .hasMessageContaining("the machine's service account is not used");
        assertThat(oauth.requests).isEmpty();
    }

    @Test
    void aRefusalIsGivenAtTheStartInGooglesWords() {
        oauth.answer = _ -> Reply.json(400, "{\"error\":\"invalid_grant\"}");

        assertThatThrownBy(() -> signIn(serviceAccount()))
                .hasMessageContainingAll("no credentials for the store", "invalid_grant");
        assertThatThrownBy(() -> signIn("[not json")).hasMessageContaining("no credentials for the store");
    }

    private GoogleIdentity signIn(String credentials) throws IOException {
        Path file = Files.writeString(folder.resolve("credentials.json"), credentials);
        return GoogleSignIn.signIn(Map.of("GOOGLE_APPLICATION_CREDENTIALS", file.toString()), true, Duration.ZERO);
    }

    private String serviceAccount() {
        return """
                {"type":"service_account","client_id":"1","client_email":"node@project.test","private_key_id":"1","token_uri":"%s/token",
                 "private_key":"-----BEGIN PRIVATE KEY-----\\n%s\\n-----END PRIVATE KEY-----\\n"}""".formatted(
                        oauth.url(),
                        Base64.getEncoder().encodeToString(keys.getPrivate().getEncoded()));
    }

    private String federated(String source) {
        return """
                {"type":"external_account","audience":"pool","subject_token_type":"urn:ietf:params:oauth:token-type:jwt",
                 "token_url":"%s/token","credential_source":%s}""".formatted(oauth.url(), source);
    }

    private Reply tokenFor(int seconds) {
        return Reply.json(200, """
                {"token_type":"Bearer","expires_in":%d,"access_token":"token-%d","issued_token_type":"urn:ietf:params:oauth:token-type:access_token"}""".formatted(seconds, issued.incrementAndGet()));
    }
}
