package io.tidewater.cli.rehearsal;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tidewater.cluster.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** Shakes hands under a throwaway certificate and refuses every request, which is all that training TLS takes. */
final class TlsDoorman implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final Credentials credentials;
    private final HttpsServer server;

    TlsDoorman(Path dir) throws IOException {
        credentials = new Credentials(dir.resolve("doorman"));
        server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0, "/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(401, -1);
            exchange.close();
        });
        server.setHttpsConfigurator(new HttpsConfigurator(credentials.context()));
        server.start();
    }

    String url() {
        return "https://" + HOST + ":" + server.getAddress().getPort();
    }

    Path certificate() {
        return credentials.certificate();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
