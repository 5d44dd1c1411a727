package io.tidewater.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoresTest {
    @Test
    void eachProcessGetsCpusOfItsOwnWhileTheyLast() {
        var cores = new Cores(Cores.parse("\t0-3,8,10-11"));

        assertThat(cores.take(3)).containsExactly(0, 1, 2);
        assertThat(Cores.pinTo(cores.take(2))).containsExactly("taskset", "-c", "3,8");
        assertThat(cores.spare()).containsExactly(10, 11);
    }

    @Test
    void aSmallMachineIsShared() {
        var cores = new Cores(Cores.parse("0-1"));

        assertThat(cores.take(4)).containsExactly(0, 1);
        assertThat(cores.take(4)).containsExactly(0, 1);
        assertThat(Cores.pinTo(cores.spare())).isEmpty();
    }
}
