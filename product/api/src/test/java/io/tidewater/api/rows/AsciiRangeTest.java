package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AsciiRangeTest {
    private static final int SIZE = 20;

    @Test
    void aHighByteCountsExactlyIfItLiesInTheRange() {
        for (int high = 0; high < SIZE; high++) {
            var bytes = new byte[SIZE];
            bytes[high] = Byte.MIN_VALUE;
            for (int from = 0; from <= SIZE; from++) {
                for (int to = from; to <= SIZE; to++) {
                    assertThat(Utf8.isAscii(bytes, from, to)).isEqualTo(high < from || high >= to);
                }
            }
        }
    }
}
