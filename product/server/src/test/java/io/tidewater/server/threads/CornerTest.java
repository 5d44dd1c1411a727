package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CornerTest {
    @Test
    void aConfinedThreadHasOneCoreAndThenGetsThemAllBack() throws Exception {
        BitSet all = KernelThreads.coresOf(KernelThreads.CALLER);
        assumeTrue(all.cardinality() > 1, "needs Linux and several cores");
        try (var pool = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("cornered").factory())) {
            List<Integer> threads =
                    pool.submit(() -> KernelThreads.named("cornered")).get();
            var corner = new Corner(threads);
            corner.confine(true);
            assertThat(KernelThreads.coresOf(threads.getFirst()).cardinality()).isOne();
            assertThat(KernelThreads.coresOf(KernelThreads.CALLER)).isEqualTo(all);
            corner.confine(false);
            assertThat(KernelThreads.coresOf(threads.getFirst())).isEqualTo(all);
        }
    }
}
