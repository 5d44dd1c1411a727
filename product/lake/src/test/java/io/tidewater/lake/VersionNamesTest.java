package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.VersionNames;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionNamesTest {
    @ParameterizedTest
    @CsvSource({
        "v, v, v",
        "v-2, v-2, f51-0",
        "v-3, f50-0, f51-0",
        "v-3o, f51-0, f51-0",
        "whole-legible-v-3o, f53-0, f51-0",
        "loose-r1024-v-3, f54-1024, f55-1024",
        "loose-legible-r7-v-3o, f57-7, f55-7",
        "f50-0, f50-0, f51-0",
        "f57-7, f57-7, f55-7"
    })
    void aCopyKeepsItsMarksInHexDigitsIfTheyCanBeSpeltSo(String original, String copy, String withLaterColumns) {
        assertThat(VersionNames.ofCopy(keyOf(original), false)).isEqualTo(keyOf(copy));
        assertThat(VersionNames.ofCopy(keyOf(original), true)).isEqualTo(keyOf(withLaterColumns));
    }

    private static String keyOf(String stem) {
        return "objects/tables/92c80680cfe2204a-0/0-001a-000000000042-" + stem + "-69ac5bfa.metadata.json";
    }
}
