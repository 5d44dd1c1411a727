package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.file.DataFileConstants;
import org.junit.jupiter.api.Test;

class ManifestListsTest {
    @Test
    void readingLeavesNothingBehindInTheHeap() {
        byte[] file = listOfOneManifest(1);
        long before = liveBytes();
        for (int i = 0; i < 5000; i++) {
            assertThat(ManifestLists.read(file)).extracting(Manifest::path).containsExactly("m");
        }
        // A reader that Avro kept for each file would come to over 60 MB.
        assertThat(liveBytes() - before).isLessThan(20 << 20);
    }

    @Test
    void eachFileHasASyncMarkerOfItsOwn() {
        assertThat(syncMarker(1)).isNotEqualTo(syncMarker(2)).isEqualTo(syncMarker(1));
    }

    private static byte[] syncMarker(long sequence) {
        byte[] file = listOfOneManifest(sequence);
        return Arrays.copyOfRange(file, file.length - DataFileConstants.SYNC_SIZE, file.length);
    }

    private static byte[] listOfOneManifest(long sequence) {
        var manifest = new Manifest("m", 1L, 0, sequence, sequence, 1L, 1, 0, 0, 1L, 0L, 0L, List.of());
        return ManifestLists.write(1, null, sequence, List.of(manifest));
    }

    private static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
