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
    /** The last level that has specimens. */
    private static final int FROZEN =
            Files.exists(WriteSpecimens.folderOf(Levels.NEWEST)) ? Levels.NEWEST : Levels.NEWEST - 1;

    static List<StoredKind> kinds() {
        return StoredKind.ALL;
    }

    static List<StoredKind> frozenKinds() {
        return kinds().stream().filter(kind -> kind.since() <= FROZEN).toList();
    }

    /** A flat log object's CBOR is a log object, and {@code FlatLogTest} holds the rest of it to its layout. */
    @Test
    void everyEnvelopeOfCborHasOne() {
        assertThat(kinds())
                .map(StoredKind::envelope)
                .containsAll(EnumSet.complementOf(EnumSet.of(Envelope.PACK_BLOCK, Envelope.FLAT_LOG)));
    }

    /** A level that has no specimens yet may still change, but an addition to a released level would reach its nodes. */
    @ParameterizedTest
    @MethodSource("frozenKinds")
    void whatTheLastFrozenLevelLacksIsMarkedAsNewer(StoredKind kind) throws IOException {
        assertThat(treeOf(kind, Files.readAllBytes(WriteSpecimens.fileOf(kind, FROZEN))))
                .as("format %d is frozen, so mark an addition with @Since: see proof/fixtures/README.md", FROZEN)
                .isEqualTo(Cbor.MAPPER.readTree(WriteSpecimens.cborOf(kind, FROZEN)));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void everyRecordAndFieldOfTheNewestLevelIsReadAndWrittenAgain(StoredKind kind) throws IOException {
        byte[] cbor = WriteSpecimens.cborOf(kind, Levels.NEWEST);

        byte[] stored = kind.envelope().write(Cbor.MAPPER.readValue(cbor, kind.type()), Levels.NEWEST);

        assertThat(treeOf(kind, stored)).isEqualTo(Cbor.MAPPER.readTree(cbor));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void eachIsReadAndWrittenAgainWithEveryValue(StoredKind kind) throws IOException {
        for (int level = kind.since(); level <= FROZEN; level++) {
            byte[] stored = Files.readAllBytes(WriteSpecimens.fileOf(kind, level));

            Object read = kind.envelope().read(kind.name(), stored, kind.type());

            assertThat(treeOf(kind, kind.envelope().write(read, level))).isEqualTo(treeOf(kind, stored));
        }
    }

    private static JsonNode treeOf(StoredKind kind, byte[] stored) {
        return kind.envelope().read(kind.name(), stored, JsonNode.class);
    }
}
