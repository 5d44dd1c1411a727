package io.tidewater.blob;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class BlobContractTest extends StoreContract {
    private static BlobServer server;

    @BeforeAll
    static void start(@TempDir Path directory) {
        server = BlobServer.start(directory, Fixtures.FREE_PORT, Profile.NONE, Fixtures.SECRET);
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @Override
    URI endpoint() {
        return server.endpoint();
    }
}
