package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;

@Isolated
class ScratchLogTest {
    @Test
    void aScratchClusterSaysNothingOfItsShardsAndOtherThreadsStillLog(@TempDir Path directory) {
        PrintStream before = System.err;
        var log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try (var cluster = new ScratchCluster(directory, false)) {
            cluster.addNode();
            try (var client = cluster.connect(0)) {
                client.createTable("scratch.table", "id long");
            }
            LoggerFactory.getLogger(ScratchLogTest.class).warn("from the real node");
        } finally {
            System.setErr(before);
        }

        assertThat(log.toString(UTF_8)).contains("from the real node").doesNotContain("serving shard");
    }
}
