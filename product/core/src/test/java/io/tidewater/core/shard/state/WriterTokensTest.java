package io.tidewater.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.StreamState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterTokensTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 934_462, 999_999, 5_000_001})
    void aLeapBeginsAnotherEraAndAnOpenDoesNot(long counter) {
        assertThat(eraOf(counter + 1, "second")).isEqualTo(eraOf(counter, "first"));
        assertThat(eraOf(counter + Reconciler.LEAP, "second")).isGreaterThan(eraOf(counter, "first"));
    }

    private static long eraOf(long counter, String writer) {
        return WriterTokens.shown(new StreamState("s", counter, 0, null, 0), writer)
                .era();
    }
}
