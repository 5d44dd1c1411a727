package io.tidewater.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The frozen bytes that {@link WriteSpecimens} wrote hold the whole format, and every release reads all of them. */
class SpecimensTest {
    static List<StoredKind> kinds() {
        return StoredKind.ALL;
    }

    @Test
    void everyEnvelopeOfCborHasOne() {
        assertThat(kinds())
                .map(StoredKind::envelope)
                .containsAll(EnumSet.complementOf(EnumSet.of(Envelope.PACK_BLOCK)));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void theNewestHasEveryRecordAndField(StoredKind kind) throws IOException {
        assertThat(treeOf(kind, Files.readAllBytes(WriteSpecimens.fileOf(kind, Levels.NEWEST))))
                .as("format %d is frozen, so a change needs a new level: see docs/format.md", Levels.NEWEST)
                .isEqualTo(Cbor.MAPPER.readTree(WriteSpecimens.cborOf(kind)));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void eachIsReadAndWrittenAgainWithEveryValue(StoredKind kind) throws IOException {
        for (int level = Levels.LOWEST; level <= Levels.NEWEST; level++) {
            byte[] stored = Files.readAllBytes(WriteSpecimens.fileOf(kind, level));

            Object read = kind.envelope().read(kind.name(), stored, kind.type());

            assertThat(treeOf(kind, kind.envelope().write(read, level))).isEqualTo(treeOf(kind, stored));
        }
    }

    private static JsonNode treeOf(StoredKind kind, byte[] stored) {
        return kind.envelope().read(kind.name(), stored, JsonNode.class);
    }
}
