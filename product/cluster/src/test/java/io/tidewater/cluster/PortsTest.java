package io.tidewater.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void aPortThatNothingListensOnYetIsNotGivenOutAgain() {
        assertThat(Ports.free(400)).hasSize(400).doesNotContainAnyElementsOf(Ports.free(400));
    }
}
