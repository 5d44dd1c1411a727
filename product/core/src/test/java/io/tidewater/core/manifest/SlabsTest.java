package io.tidewater.core.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlabsTest {
    private static final int BATCH_BYTES = 500_000;
    private static final long BUSY = 10 << 20;

    private final Slabs slabs = new Slabs();

    @Test
    void batchesThatWereLetGoCountForAsLongAsAnotherKeepsTheirSlab() {
        ByteBuffer small = slabs.keep(new byte[100], BUSY);
        List<ByteBuffer> merged = Stream.generate(() -> slabs.keep(new byte[BATCH_BYTES], BUSY))
                .limit(20)
                .toList();

        merged.forEach(slabs::free);
        assertThat(slabs.deadBytes()).as("the 16 that share the first slab").isEqualTo(16L * BATCH_BYTES);

        slabs.free(small);
        assertThat(slabs.deadBytes()).isZero();
    }

    @Test
    void aShardThatIsFarBehindKeepsEachBatchApart() {
        byte[] batch = new byte[BATCH_BYTES];

        assertThat(slabs.keep(batch, 1L << 30).array()).isSameAs(batch);
    }
}
