package io.tidewater.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.Bucket;
import io.tidewater.store.ThrottledException;
import io.tidewater.store.cloud.CloudStore;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The blob service as a stand-in for Google Cloud Storage. */
class GoogleContractTest extends StoreContract {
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

    @Override
    String urlOf(String bucket) {
        return "gs://" + bucket;
    }

    @Override
    boolean signsUrls() {
        return false;
    }

    @Test
    void aKeyTakesNoTwoWritesAtOnce() {
        try (CloudStore store = connect(BUCKET, secret())) {
            Bucket bucket = store.stripes().getFirst();

            assertThatThrownBy(() -> {
                        for (int write = 0; write < 20; write++) {
                            bucket.overwrite("beat", new byte[1]).join();
                        }
                    })
                    .hasCauseInstanceOf(ThrottledException.class);
            assertThat(bucket.putIfAbsent("another", new byte[1]).join()).isTrue();
        }
    }
}
