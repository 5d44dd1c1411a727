package io.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByNamespaceTest {
    @Test
    void namespacesPastTheLimitShareOneMeasurementAndNothingIsLost() {
        var counts = new ByNamespace<>(_ -> new AtomicLong());

        IntStream.range(0, 2_000).forEach(i -> counts.of("n" + i % 1_000).incrementAndGet());

        var seen = new HashMap<String, Long>();
        counts.forEach((namespace, count) -> seen.put(namespace, count.get()));
        assertThat(seen)
                .hasSize(101)
                .containsEntry("n0", 2L)
                .containsEntry("n99", 2L)
                .containsEntry("(other)", 1_800L);
    }
}
