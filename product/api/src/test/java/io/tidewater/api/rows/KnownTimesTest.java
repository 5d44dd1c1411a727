package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of times. */
class KnownTimesTest {
    @Test
    @ExpectedToFail(value = "K113: Java's time objects are cut to microseconds", withExceptions = AssertionError.class)
    void anInstantWithNanosecondsIsRefused() {
        var rows = RowBatch.builder(Schema.parse("at timestamptz"));
        var at = Instant.parse("2026-09-01T12:00:00.123456789Z");

        assertThatThrownBy(() -> rows.addRow(at)).isInstanceOf(BadRowException.class);
    }
}
