package io.tidewater.api.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.schema.Schema;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    @ParameterizedTest
    @CsvSource({"timestamptz, 2026-03-04T05:00:00Z", "timestamp, 2026-03-03T17:00", "date, 2026-03-03"})
    void aTimeWithoutAZoneExpiresOnlyOnceItHasEverywhere(String type, String oldestKept) {
        long now = Instant.parse("2026-03-04T06:00:00Z").toEpochMilli();

        assertThat(new Retention(1, 3_600_000).expiredAt(now, Schema.parse("at " + type)))
                .isEqualTo("\"at\" < '" + oldestKept + "'");
    }
}
