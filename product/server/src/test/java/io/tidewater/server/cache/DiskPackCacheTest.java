package io.tidewater.server.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.api.table.Generation.PackRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DiskPackCacheTest {
    @TempDir
    Path dir;

    @Test
    void givesRangesBackAndForgetsTheOldestWhenFull() throws IOException {
        try (var cache = new DiskPackCache(dir, () -> 2_500_000)) {
            for (int i = 0; i < 3; i++) {
                cache.put("objects/" + i, pack(i, 1_000_000));
            }

            assertThat(cache.read("objects/0", 0, 1)).isEmpty();
            assertThat(cache.read("objects/1", 7, 900_000))
                    .contains(Arrays.copyOfRange(pack(1, 1_000_000), 7, 900_007));
            assertThat(cache.read("objects/2", 999_999, 2)).isEmpty();

            cache.evict("objects/1");
            assertThat(packFiles()).hasSize(1);
            assertThat(cache.sizeBytes()).isEqualTo(1_000_000);
        }
    }

    @Test
    void aPackIsFlushedToDiskButNotOnItsWritersThread() throws Exception {
        var flusher = new CompletableFuture<Long>();
        try (var cache = new DiskPackCache(dir, () -> 1000);
                var recording = new RecordingStream()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.onEvent(force -> {
                if (Path.of(force.getString("path")).startsWith(dir)) {
                    flusher.complete(force.getThread().getJavaThreadId());
                }
            });
            recording.startAsync();

            cache.put("pack", pack(0, 100));

            assertThat(flusher.get(1, TimeUnit.MINUTES))
                    .isNotEqualTo(Thread.currentThread().threadId());
        }
    }

    @Test
    void aSparePackDisplacesNoneAndGoesFirst() throws IOException {
        try (var cache = new DiskPackCache(dir, () -> 250)) {
            cache.put("own", pack(0, 100));
            assertThat(cache.wantsSpare("own", 100)).isFalse();
            assertThat(cache.wantsSpare("spare", 100)).isTrue();
            assertThat(cache.putSpare("spare", List.of(pack(1, 60), pack(2, 40))))
                    .isTrue();
            assertThat(cache.read("spare", 60, 40)).contains(pack(2, 40));
            assertThat(cache.wantsSpare("another", 100)).isFalse();
            assertThat(cache.putSpare("another", List.of(pack(3, 100)))).isFalse();
            assertThat(cache.read("another", 0, 1)).isEmpty();

            cache.put("newer", pack(4, 100));
            assertThat(cache.read("spare", 0, 1)).isEmpty();
            assertThat(cache.read("own", 0, 100)).contains(pack(0, 100));
        }
    }

    @Test
    void startsEmptyAndLeavesOtherFilesAlone() throws IOException {
        Files.writeString(dir.resolve("1.pack"), "from an earlier run");
        Path other = Files.writeString(dir.resolve("notes.txt"), "somebody's");

        try (var _ = new DiskPackCache(dir, () -> 100)) {
            assertThat(packFiles()).isEmpty();
            assertThat(other).exists();
        }
    }

    @Test
    void troubleWithTheDiskOnlyMeansMisses() throws IOException {
        try (var cache = new DiskPackCache(dir, () -> 1000)) {
            cache.put("cut", pack(0, 100));
            Files.write(packFiles().getFirst(), new byte[10]);
            // A directory where the next file should go makes the write fail, as a full disk would.
            Files.createDirectory(Path.of(packFiles().getFirst().toString().replaceFirst("1\\.pack$", "2.pack")));
            cache.put("unwritten", pack(1, 100));

            assertThat(cache.read("cut", 0, 100)).isEmpty();
            assertThat(cache.read("unwritten", 0, 100)).isEmpty();
            assertThat(cache.sizeBytes()).isZero();
        }
    }

    @Test
    void anInterruptedReaderDoesNotSpoilThePackForOthers() throws IOException {
        try (var cache = new DiskPackCache(dir, () -> 1000)) {
            cache.put("pack", pack(0, 100));
            Thread.currentThread().interrupt();
            cache.read("pack", 0, 100);
            Thread.interrupted();

            assertThat(cache.read("pack", 0, 100)).contains(pack(0, 100));
        }
    }

    @Test
    void rangesThatAreReadTogetherHitOrMissEachByItself() throws IOException {
        try (var cache = new DiskPackCache(dir, () -> 1000)) {
            cache.put("pack", pack(0, 100));
            var ranges =
                    List.of(new PackRange("absent", 0, 1), new PackRange("pack", 0, 100), new PackRange("pack", 99, 2));

            List<Optional<byte[]>> found = cache.read(ranges, Runnable::run).join();

            assertThat(found).map(Optional::isPresent).containsExactly(false, true, false);
            assertThat(found.get(1)).contains(pack(0, 100));
            assertThat(List.of(cache.hits(), cache.misses())).containsExactly(1L, 2L);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aWorkerReadsWhatIsInMemoryAndLeavesTheRestToTheDisksThreads() throws IOException, InterruptedException {
        try (var cache = new DiskPackCache(dir, () -> 2_000_000)) {
            byte[] pack = pack(0, 256 * 4096);
            cache.put("pack", pack);
            var range = new PackRange("pack", 5000, 600_000);
            var target = new byte[7 + range.length()];
            assumeTrue(!Files.getFileStore(dir).type().matches("tmpfs|overlay"), "these may refuse RWF_NOWAIT");

            assertThat(cache.readFromMemory(range, target, 7)).isTrue();
            assertThat(ByteBuffer.wrap(target, 7, range.length()))
                    .isEqualTo(ByteBuffer.wrap(pack, 5000, range.length()));
            assertThat(cache.readFromMemory(new PackRange("pack", pack.length - 1, 2), target, 0))
                    .isFalse();

            // This drops the file's pages from memory.
            var drop = new ProcessBuilder(
                    "dd", "of=" + packFiles().getFirst(), "oflag=nocache", "conv=notrunc,fdatasync", "count=0");
            assertThat(drop.start().waitFor()).isZero();
            assertThat(cache.readFromMemory(range, target, 7)).isFalse();
            assertThat(cache.read("pack", 0, pack.length)).contains(pack);
            assertThat(cache.readFromMemory(range, target, 7)).isTrue();

            pack[500_000] ^= 1;
            Files.write(packFiles().getFirst(), pack);
            assertThat(cache.readFromMemory(range, target, 7)).as("damaged").isFalse();
            cache.evict("pack");
            assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(dir.toString());
        }
    }

    /** To open a named pipe blocks until its other end is opened, like any call on a disk that hangs. */
    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDiskThatHangsOnlyMakesMissesUntilItAnswersAgain() throws Exception {
        try (var cache = new DiskPackCache(dir, () -> 1000)) {
            cache.put("stuck", pack(0, 100));
            Path file = packFiles().getFirst();
            Files.delete(file);
            assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                    .isZero();

            var unawaited = cache.read(List.of(new PackRange("stuck", 0, 1)), Runnable::run);
            assertThat(cache.read("stuck", 0, 1)).isEmpty();
            assertThat(unawaited.join()).containsExactly(Optional.empty());
            cache.put("meanwhile", pack(1, 100));
            assertThat(cache.holds("meanwhile")).isFalse();

            Files.newOutputStream(file).close();
            while (!cache.holds("later")) {
                cache.put("later", pack(2, 100));
            }
            assertThat(cache.read("later", 0, 100)).contains(pack(2, 100));
        }
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDiskThatHangsFromTheStartLeavesTheCacheEmpty() throws Exception {
        assertThat(new ProcessBuilder("mkfifo", dir.resolve("lock").toString())
                        .start()
                        .waitFor())
                .isZero();

        try (var cache = new DiskPackCache(dir, () -> 1000)) {
            cache.put("pack", pack(0, 100));

            assertThat(cache.holds("pack")).isFalse();
        }
    }

    @Test
    void twoNodesThatComeToShareAFolderNeverTouchEachOthersPacks() throws IOException {
        try (var first = new DiskPackCache(dir, () -> 1000)) {
            first.put("payments", pack(0, 100));
            Files.delete(packFiles().getFirst());
            Files.delete(dir.resolve("lock"));
            try (var second = new DiskPackCache(dir, () -> 1000)) {
                second.put("clicks", pack(1, 100));

                assertThat(first.read("payments", 0, 100)).isEmpty();
                assertThat(second.read("clicks", 0, 100)).contains(pack(1, 100));
            }
        }
    }

    @Test
    void aRangeIsThePacksOwnBytesOrAMissWhateverIsWrittenOverItsOpenFile() throws IOException {
        var random = new Random(1);
        try (var cache = new DiskPackCache(dir, () -> 1_000_000)) {
            for (int round = 0; round < 200; round++) {
                byte[] pack = pack(round, 1 + random.nextInt(70_000));
                int cut = random.nextInt(pack.length);
                int from = random.nextInt(pack.length);
                int to = random.nextInt(from, pack.length) + 1;
                cache.putSpare("pack", List.of(Arrays.copyOf(pack, cut), Arrays.copyOfRange(pack, cut, pack.length)));
                assertThat(cache.read("pack", from, to - from)).contains(Arrays.copyOfRange(pack, from, to));

                pack[random.nextInt(from, to)] ^= 1;
                Files.write(packFiles().getFirst(), pack);

                assertThat(cache.read("pack", from, to - from).isPresent()).isFalse();
                assertThat(cache.sizeBytes()).isZero();
            }
        }
    }

    private List<Path> packFiles() throws IOException {
        try (var files = Files.list(dir)) {
            return files.filter(file -> file.toString().endsWith(".pack")).toList();
        }
    }

    private static byte[] pack(int seed, int size) {
        var bytes = new byte[size];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
