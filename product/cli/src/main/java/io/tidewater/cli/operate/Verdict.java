package io.tidewater.cli.operate;

import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.cli.command.Exit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How things stand, and why. The worst reason decides. */
record Verdict(List<Reason> reasons) {
    enum Health {
        HEALTHY,
        /** Every request is served, but someone should look. */
        DEGRADED,
        /** Some requests are waiting for a fault to end. */
        UNHEALTHY;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** One finding. {@code next} is what to run or do about it. */
    record Reason(Health health, String text, @Nullable String next) {}

    Verdict {
        reasons = reasons.stream()
                .distinct()
                .sorted(Comparator.comparing(Reason::health).reversed())
                .toList();
    }

    Health health() {
        return reasons.isEmpty() ? Health.HEALTHY : reasons.getFirst().health();
    }

    @Nullable
    String next() {
        return reasons.isEmpty() ? null : reasons.getFirst().next();
    }

    Exit exit() {
        return health() == Health.HEALTHY ? Exit.DONE : Exit.FAILED;
    }

    @Override
    public String toString() {
        var text = new StringBuilder(health().toString());
        reasons.forEach(reason -> text.append("\n  ").append(reason.text()));
        return next() == null ? text.toString() : text + "\nNext: " + next();
    }
}
