package io.tidewater.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.luben.zstd.Zstd;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
    private static final String KEY = "trash/000/1";
    private static final TrashList VALUE = new TrashList(
            IntStream.range(0, 50).mapToObj(n -> "objects/000/1/" + n).toList());

    @Test
    void everyChangedBitIsReportedByName() {
        byte[] stored = Envelope.TRASH.write(VALUE);
        assertThat(Envelope.TRASH.read(KEY, stored, TrashList.class)).isEqualTo(VALUE);
        for (int bit = 0; bit < stored.length * 8; bit++) {
            byte[] damaged = stored.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            assertCorrupt(damaged, KEY);
        }
    }

    @Test
    void anObjectCutShortOrRunOnIsReportedByName() {
        byte[] stored = Envelope.TRASH.write(VALUE);
        for (int length = 0; length < stored.length + 20; length++) {
            if (length != stored.length) {
                assertCorrupt(Arrays.copyOf(stored, length), KEY);
            }
        }
    }

    @Test
    void aNewerFormatIsRefusedWithWhatToDo() {
        byte[] stored = Envelope.TRASH.write(VALUE);
        stored[3] = Envelope.FORMAT_VERSION + 1;
        assertCorrupt(stored, "has format version 3, and this release reads versions 1 to 2: upgrade");
    }

    @Test
    void anEarlierFormatIsReadAndItsMissingListsAreEmpty() {
        var stored = ByteBuffer.wrap(Envelope.TRASH.write(Map.of()));
        assertThat(Envelope.versionAt(stored)).isEqualTo(2);
        int end = stored.limit() - Integer.BYTES;
        stored.put(3, (byte) 1).putInt(end, Checksums.crc32c(stored.array(), 0, end));

        assertThat(Envelope.versionAt(stored)).isEqualTo(1);
        assertThat(Envelope.TRASH.read(KEY, stored.array(), TrashList.class).keys())
                .isEmpty();
    }

    @Test
    void anObjectOfAnotherKindIsRefused() {
        assertCorrupt(Envelope.LOG.write(VALUE), "is not a Tidewater trash object");
    }

    /** The buffer doubles, so any payload over 1 GiB gives it this size. */
    @Test
    void aBufferOfTheLargestSizeIsStillCompressed() {
        assumeTrue(Runtime.getRuntime().maxMemory() > 4L << 30);

        byte[] frame = Scratch.using(scratch -> {
            scratch.room(Integer.MAX_VALUE - 8);
            scratch.writeBytes(new byte[8 << 20]);
            return scratch.compress(1, 0, 0);
        });

        assertThat(Zstd.getFrameContentSize(frame)).isEqualTo(8 << 20);
    }

    private static void assertCorrupt(byte[] stored, String message) {
        assertThatThrownBy(() -> Envelope.TRASH.read(KEY, stored, TrashList.class))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
    }
}
