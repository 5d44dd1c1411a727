package io.tidewater.cli.rehearsal;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Shakes hands under a throwaway certificate and refuses every request, which is all that training TLS takes. */
final class TlsDoorman implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final String PASSWORD = "rehearsal";

    private final Path keyStore;
    private final Path certificate;
    private final HttpsServer server;

    TlsDoorman(Path dir) throws IOException, InterruptedException, GeneralSecurityException {
        keyStore = dir.resolve("doorman.p12");
        certificate = dir.resolve("doorman.pem");
        keytool("-genkeypair", "-keyalg", "RSA", "-keysize", "2048", "-dname", "CN=doorman", "-ext", "san=ip:" + HOST);
        keytool("-exportcert", "-rfc", "-file", certificate.toString());
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(keyStore.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        var tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0, "/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(401, -1);
            exchange.close();
        });
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.start();
    }

    String url() {
        return "https://" + HOST + ":" + server.getAddress().getPort();
    }

    Path certificate() {
        return certificate;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void keytool(String... arguments) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/keytool",
                "-keystore",
                keyStore.toString(),
                "-storepass",
                PASSWORD));
        command.addAll(List.of(arguments));
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            throw new IOException("keytool failed");
        }
    }
}
