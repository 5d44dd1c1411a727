package io.tidewater.blob.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectDiskTest {
    private static final String LARGE = "L".repeat(2 << 20);

    @TempDir
    Path directory;

    @Test
    void aRestartFindsWhatWasStoredAndNotWhatWasDeleted() throws IOException {
        try (var disk = new ObjectDisk(directory)) {
            put(disk, "small", "old");
            put(disk, "small", "new");
            put(disk, "large", LARGE);
            put(disk, "deleted", "text");
            disk.delete(List.of("deleted"));
        }
        try (var disk = new ObjectDisk(directory)) {
            assertThat(disk.objects()).containsOnlyKeys("small", "large");
            assertThat(get(disk, "small")).isEqualTo("new");
            assertThat(get(disk, "large")).isEqualTo(LARGE);
        }
    }

    @Test
    void aWriteTornAtAnyByteLosesOnlyItself() throws IOException {
        Path journal = directory.resolve("index/0.journal");
        int acknowledged;
        try (var disk = new ObjectDisk(directory)) {
            put(disk, "acknowledged", "safe");
            acknowledged = (int) Files.size(journal);
            put(disk, "torn", "lost");
        }
        byte[] whole = Files.readAllBytes(journal);
        for (int cut = acknowledged; cut < whole.length - 8; cut++) {
            // A power loss leaves the file short, or at its full length with zeros where blocks were never written.
            byte[] shortened = Arrays.copyOf(whole, cut);
            Files.write(journal, cut % 2 == 0 ? shortened : Arrays.copyOf(shortened, whole.length));
            try (var disk = new ObjectDisk(directory)) {
                put(disk, "later", "also safe");
            }
            try (var disk = new ObjectDisk(directory)) {
                assertThat(disk.objects()).containsOnlyKeys("acknowledged", "later");
                assertThat(get(disk, "acknowledged")).isEqualTo("safe");
            }
        }
    }

    @Test
    void damageBeforeTheEndIsRefusedByName() throws IOException {
        try (var disk = new ObjectDisk(directory)) {
            put(disk, "first", "text");
            put(disk, "second", "text");
        }
        Path journal = directory.resolve("index/0.journal");
        byte[] bytes = Files.readAllBytes(journal);
        bytes[12] ^= 1;
        Files.write(journal, bytes);

        assertThatThrownBy(() -> new ObjectDisk(directory)).hasMessageContaining("0.journal is damaged at byte 0");
    }

    @Test
    void deletedObjectsGiveTheirSpaceBack() throws IOException {
        List<String> keys = IntStream.range(0, 12_000).mapToObj(i -> "key-" + i).toList();
        try (var disk = new ObjectDisk(directory)) {
            try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
                keys.forEach(key -> writers.submit(() -> put(disk, key, key.repeat(100))));
            }
            put(disk, "large", LARGE);
            disk.receive(new ByteArrayInputStream(LARGE.getBytes(UTF_8))); // An upload that the restart interrupts.
        }
        try (var disk = new ObjectDisk(directory)) {
            assertThat(disk.objects()).hasSize(keys.size() + 1);
            disk.delete(keys.subList(10, keys.size()));
            disk.delete(List.of("large"));
            for (int sweep = 0; sweep < 5; sweep++) {
                disk.clean();
            }
            assertThat(bytesOnDisk()).isLessThan(20_000);
        }
        try (var disk = new ObjectDisk(directory)) {
            assertThat(disk.objects()).containsOnlyKeys(keys.subList(0, 10));
            assertThat(get(disk, "key-7")).isEqualTo("key-7".repeat(100));
        }
    }

    @Test
    void aDirectoryServesOneServiceAtATime() throws IOException {
        try (var _ = new ObjectDisk(directory)) {
            assertThatThrownBy(() -> new ObjectDisk(directory)).hasMessageContaining("another blob service");
        }
    }

    private long bytesOnDisk() throws IOException {
        try (var files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private static boolean put(ObjectDisk disk, String key, String text) throws IOException {
        try (Content content = disk.receive(new ByteArrayInputStream(text.getBytes(UTF_8)))) {
            return disk.put(key, content, _ -> true);
        }
    }

    private static String get(ObjectDisk disk, String key) throws IOException {
        StoredObject object = disk.objects().get(key);
        try (var in = disk.read(object, 0, object.length())) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }
}
