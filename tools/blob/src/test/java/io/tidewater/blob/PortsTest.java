package io.tidewater.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    /** Drawn at random from 12,000 without a reservation, 500 ports would all differ once in 37,000 runs. */
    @Test
    void aPortThatNobodyHasBoundYetIsNotGivenOutAgain() {
        var ports =
                IntStream.range(0, 500).mapToObj(_ -> Ports.free(1).getFirst()).toList();

        assertThat(ports).doesNotHaveDuplicates();
    }
}
