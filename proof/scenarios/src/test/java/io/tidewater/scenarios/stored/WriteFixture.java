package io.tidewater.scenarios.stored;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.cluster.Directories;
import io.tidewater.core.format.Levels;
import io.tidewater.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Run by {@code scripts/write-fixture}. Its name keeps it out of the ordinary tests. */
class WriteFixture {
    @Test
    void writeTheFixtureOfThisFormatVersion(@TempDir Path dir) throws IOException {
        try (var writer = new SampleWriter(dir)) {
            writer.write();
            writer.rig().killAndVerify();
            Path fixture = FixtureTest.FIXTURES.resolve("format-" + Levels.NEWEST);
            Directories.delete(fixture);
            ObjectStore store = writer.rig().store();
            for (String key : await(store.list(""))) {
                Files.createDirectories(fixture.resolve(key).getParent());
                Files.write(fixture.resolve(key), await(store.get(key)));
            }
        }
    }
}
