package io.tidewater.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tidewater.api.error.ErrorCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with a self-signed certificate for 127.0.0.1. */
class TlsTest {
    private static final String PASSWORD = "for-this-test";

    private static HttpsServer server;
    private static Path caFile;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("node.p12");
        var keytool = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
        keytool.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", "node", "-storepass", PASSWORD));
        keytool.addAll(List.of("-dname", "CN=node", "-ext", "san=ip:127.0.0.1"));
        assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
        var keys = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
        String certificate = Base64.getMimeEncoder()
                .encodeToString(keys.getCertificate("node").getEncoded());
        caFile = Files.writeString(
                directory.resolve("ca.pem"),
                "-----BEGIN CERTIFICATE-----\n" + certificate + "\n-----END CERTIFICATE-----\n");

        var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(keys, PASSWORD.toCharArray());
        var context = SSLContext.getInstance("TLS");
        context.init(managers.getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
    }

    @AfterAll
    static void stopNode() {
        server.stop(0);
    }

    private static void call(String host, Path trusted) {
        try (var transport = new HttpTransport(HttpOptions.defaults().withCaFile(trusted))) {
            transport
                    .download("https://" + host + ":" + server.getAddress().getPort(), "/", List.of())
                    .accepted()
                    .join();
        }
    }

    @Test
    void trustsTheCaFile() {
        assertThatNoException().isThrownBy(() -> call("127.0.0.1", caFile));
    }

    @Test
    void anUnknownIssuerOrAnotherHostNameIsAFinalFailure() {
        assertThatThrownBy(() -> call("127.0.0.1", null))
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
        assertThatThrownBy(() -> call("localhost", caFile))
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }
}
