package io.tidewater.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.luben.zstd.Zstd;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.record.LogObject;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        stored[3] = Levels.NEWEST + 1;
        assertCorrupt(stored, "has format version 6, and this release reads versions 1 to 5: upgrade");
    }

    @Test
    void anEarlierFormatIsReadAndItsMissingListsAreEmpty() {
        var stored = ByteBuffer.wrap(Envelope.TRASH.write(Map.of()));
        assertThat(Envelope.versionAt(stored)).isEqualTo(3);
        int end = stored.limit() - Integer.BYTES;
        stored.put(3, (byte) 1).putInt(end, Checksums.crc32c(stored.array(), 0, end));

        assertThat(Envelope.versionAt(stored)).isEqualTo(1);
        assertThat(Envelope.TRASH.read(KEY, stored.array(), TrashList.class).keys())
                .isEmpty();
    }

    @Test
    void anUnknownFieldIsRefusedByNameUnlessAnEarlierFormatHadIt() {
        var odd = Map.of("keys", List.of("a"), "unless", "b");

        assertCorrupt(Envelope.TRASH.write(odd), "has a field \"unless\" that this release does not know");
        assertThat(Envelope.TRASH
                        .read(KEY, Envelope.TRASH.write(odd, 2), TrashList.class)
                        .keys())
                .containsExactly("a");
    }

    @Test
    void anUnknownRecordOrAFieldOfAKnownOneIsRefused() {
        var unknown = Map.of(
                List.of("vacuum", Map.of()), "has a record \"vacuum\"",
                List.of("filed", Map.of("lists", 1)), "has a field \"lists\"",
                List.of("seal", Map.of("tablet", List.of("a.b", "id", 0, "more"))), "has more items");

        unknown.forEach((record, words) -> {
            byte[] stored = Envelope.LOG.write(Map.of("records", List.of(record)));
            assertThatThrownBy(() -> Envelope.LOG.read(KEY, stored, LogObject.class))
                    .hasMessageContaining(words);
        });
    }

    @Since(5)
    record NewRecord() {}

    record OldRecord(String name, @Since(4) @Nullable String newField, List<NewRecord> more) {}

    @Test
    void onlyWhatTheLevelAllowsIsWrittenAndTheEnvelopeNamesTheLowestVersionThatHasIt() {
        var values = List.of(
                new OldRecord("3", null, List.of()),
                new OldRecord("4", "set", List.of()),
                new OldRecord("5", null, List.of(new NewRecord())));

        for (OldRecord value : values) {
            int needed = Integer.parseInt(value.name());
            for (int level = Levels.FIRST; level <= 5; level++) {
                int allowed = level;
                if (level < needed) {
                    assertThatThrownBy(() -> Envelope.LOG.write(value, allowed))
                            .hasMessageContaining("needs level " + needed);
                } else {
                    assertThat(Envelope.versionAt(ByteBuffer.wrap(Envelope.LOG.write(value, level))))
                            .isEqualTo(needed);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 5_000, 1 << 20})
    void aLogObjectIsCompressedOnlyIfThatSavesMuchAndIsReadEitherWay(int size) {
        var noise = new byte[size];
        new Random(size).nextBytes(noise);
        byte[] halfZeros = Arrays.copyOf(Arrays.copyOf(noise, size / 2), size);

        byte[] plain = Envelope.LOG.wrap(noise);
        byte[] compressed = Envelope.LOG.wrap(new byte[size]);

        assertThat(plain).hasSize(size + Envelope.OVERHEAD_BYTES);
        assertThat(compressed).hasSizeLessThan(size / 2);
        for (byte[] payload : List.of(noise, halfZeros, new byte[size])) {
            assertThat(Envelope.LOG.open(KEY, ByteBuffer.wrap(Envelope.LOG.wrap(payload))))
                    .isEqualTo(ByteBuffer.wrap(payload));
        }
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
            return scratch.compress(1, scratch.contents(), 0, 0);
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
