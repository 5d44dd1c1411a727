package io.tidewater.core.format.record;

import io.tidewater.api.table.TableRules;
import org.jspecify.annotations.Nullable;

/** {@link TableRules} as they are stored. A table that has never had any stores none. */
public record SavedRules(int revision) {
    public static @Nullable SavedRules of(TableRules rules) {
        return rules.equals(TableRules.NONE) ? null : new SavedRules(rules.revision());
    }

    public static TableRules restore(@Nullable SavedRules saved) {
        return saved == null ? TableRules.NONE : new TableRules(saved.revision);
    }
}
