package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class VarintTest {
    @Test
    void numbersOnEitherSideOfEachPowerOfTwoFillExactlyTheirSize() {
        for (int bits = 0; bits < Integer.SIZE - 1; bits++) {
            for (int value : new int[] {(1 << bits) - 1, 1 << bits, Integer.MAX_VALUE >> bits}) {
                var bytes = ByteBuffer.allocate(Varint.sizeOf(value));
                Varint.write(value, bytes.array(), 0);

                assertThat(Varint.read(bytes)).isEqualTo(value);
                assertThat(bytes.remaining()).isZero();
            }
        }
    }

    @Test
    void aNumberThatIsCutShortOrTooLargeIsRefused() {
        assertThatThrownBy(() -> read("ff")).isInstanceOf(BufferUnderflowException.class);
        assertThatThrownBy(() -> read("8080808008")).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> read("8080808010")).isInstanceOf(IllegalArgumentException.class);
    }

    private static int read(String hex) {
        return Varint.read(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
    }
}
