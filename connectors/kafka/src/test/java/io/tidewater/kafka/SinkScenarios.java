package io.tidewater.kafka;

import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The sink over a real node, with Connect's part played step by step. Rows are sent only at a commit, so no race is left to chance. */
@Timeout(300)
abstract class SinkScenarios {
    static final String DEAD_LETTERS = "errors.deadletterqueue.topic.name=bad";

    static TestNode node;
    static Tidewater client;
    private static int namespaces;

    final String namespace = "n" + namespaces++;
    final String table = namespace + ".clicks";
    final String byKind = "tidewater.table=" + namespace + ".${value.kind}";
    FakeTopic topic = new FakeTopic("clicks");
    final List<FakeWorker> workers = new ArrayList<>();

    @BeforeAll
    static void startNode(@TempDir Path dir) throws IOException {
        node = TestNode.start(dir);
        client = node.client();
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @AfterEach
    void killWorkers() {
        workers.forEach(FakeWorker::kill);
    }

    FakeWorker worker(String... own) {
        workers.add(new FakeWorker(topic, settings(own)));
        return workers.getLast();
    }

    Map<String, String> settings(String... own) {
        var settings = new HashMap<>(Map.of(
                "name",
                "web",
                "tidewater.url",
                node.address(),
                SinkSettings.TOKEN,
                TestNode.ADMIN,
                "tidewater.kafka.bootstrap.servers",
                "unused",
                "tidewater.table",
                namespace + ".${topic}",
                "tidewater.flush.ms",
                "1000000000",
                "value.converter",
                ExactJsonConverter.class.getName(),
                "tidewater.create",
                "true"));
        for (String setting : own) {
            String[] parts = setting.split("=", 2);
            settings.put(parts[0], parts[1]);
            if (setting.equals(DEAD_LETTERS)) {
                // Without this, Connect fails the task after writing the letter.
                settings.put("errors.tolerance", "all");
            }
        }
        settings.values().remove("");
        return settings;
    }

    /** As Connect does, it tells the connector first. */
    void setOffset(long offset, String... settings) {
        alter(Map.of(topic.partition, offset), settings);
        topic.commit(offset);
    }

    /** Connect names only the partitions that have a commit. */
    void reset(String... settings) {
        alter(topic.committed < 0 ? Map.of() : Collections.singletonMap(topic.partition, null), settings);
        topic.forgetCommit();
    }

    void alter(Map<TopicPartition, Long> offsets, String... settings) {
        new OffsetChanges(new Inventory(client.async(), new SinkSettings(settings(settings))), topic).record(offsets);
    }

    static List<Long> ids(String table) {
        return client.scan(table).readAll().rows().stream()
                .map(row -> (Long) row.get("id"))
                .sorted()
                .toList();
    }

    static List<Long> upTo(int end) {
        return LongStream.range(0, end).boxed().toList();
    }
}
