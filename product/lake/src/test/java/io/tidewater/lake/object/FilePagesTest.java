package io.tidewater.lake.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tidewater.api.bytes.Body;
import io.tidewater.core.port.Lake.Upload;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FilePagesTest {
    private static final int FILE_BYTES = 100_000;

    private final RecentFiles recent = new RecentFiles(5 * FILE_BYTES);
    private final FilePages pages = recent.pages();

    @Test
    void filesOfEverySizeComeBackWholeThoughThePagesRunOut() {
        int page = FilePages.PAGE_BYTES;
        var bodies = new ArrayList<Body>();
        int[] sizes = {0, 1, page - 1, page, page + 1, 3 * page, 1_000_000, 3_000_000};
        Arrays.stream(sizes).forEach(size -> bodies.add(write(bytes(size, size))));

        for (Body body : bodies) {
            byte[] expected = bytes(body.size(), body.size());
            assertThat(body.toArray()).isEqualTo(expected);
            assertThat(body.checksum()).isEqualTo(Body.of(expected).checksum());
            var middle = ByteBuffer.allocate(body.size() / 2);
            body.copyTo(body.size() / 3, middle);
            assertThat(middle.flip()).isEqualTo(ByteBuffer.wrap(expected, body.size() / 3, body.size() / 2));
        }
        assertThat(bodies)
                .map(Body::size)
                .isEqualTo(Arrays.stream(sizes).boxed().toList());
    }

    @Test
    void releasedPagesAreUsedAgain() {
        byte[] file = bytes(1, FILE_BYTES);
        pages.fill();
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        for (int i = 0; i < 100; i++) {
            write(file).release();
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10L * FILE_BYTES);
    }

    @Test
    void anAttemptThatOutlivesItsRequestGetsItsOwnBytesOrNone() {
        for (int round = 0; round < 200; round++) {
            byte[] file = bytes(round, FILE_BYTES);
            Body body = write(file);
            var begun = new CompletableFuture<Void>();
            var hedge = CompletableFuture.supplyAsync(() -> {
                begun.complete(null);
                try {
                    while (Arrays.equals(body.toArray(), file)) {
                        Thread.onSpinWait();
                    }
                    return "sent other bytes";
                } catch (IllegalStateException released) {
                    return "failed";
                }
            });
            begun.join();
            body.release();
            write(new byte[FILE_BYTES]).release();

            assertThat(hedge.join()).isEqualTo("failed");
        }
    }

    @Test
    void aRecentFileOutlivesItsUploadUntilNewerOnesPushItOut() {
        for (int i = 0; i < 10; i++) {
            Body body = write(bytes(i, FILE_BYTES));
            recent.add(new Upload("file" + i, body));
            body.release();
            body.release();
            assertThatIllegalStateException().isThrownBy(body::toArray);
        }

        assertThat(recent.find("file6")).isNull();
        for (int i = 7; i < 10; i++) {
            assertThat(recent.find("file" + i)).isEqualTo(bytes(i, FILE_BYTES));
        }
    }

    @Test
    void aSlowUploadKeepsItsFileAfterTheRecentFilesHaveLetItGo() {
        Body slow = write(bytes(-1, FILE_BYTES));
        recent.add(new Upload("slow", slow));
        for (int i = 0; i < 10; i++) {
            Body body = write(bytes(i, FILE_BYTES));
            recent.add(new Upload("file" + i, body));
            body.release();
        }

        assertThat(recent.find("slow")).isNull();
        assertThat(slow.toArray()).isEqualTo(bytes(-1, FILE_BYTES));
    }

    @Test
    void filesInArraysGetOnlyTheMemoryThatPagesHaveNotTaken() {
        var large = new Upload("large", new byte[4 * FILE_BYTES]);
        recent.add(large);
        assertThat(recent.find("large")).isSameAs(large.bytes());

        write(bytes(1, FILE_BYTES)).release();
        recent.add(new Upload("manifest", new byte[1000]));

        assertThat(recent.find("large")).isNull();
        assertThat(recent.find("manifest")).hasSize(1000);
    }

    private Body write(byte[] bytes) {
        try (FilePages.Writer out = pages.newFile()) {
            out.write(bytes, 0, bytes.length / 3);
            out.write(bytes, bytes.length / 3, bytes.length - bytes.length / 3);
            return out.finish();
        }
    }

    private static byte[] bytes(int seed, int size) {
        var bytes = new byte[size];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
