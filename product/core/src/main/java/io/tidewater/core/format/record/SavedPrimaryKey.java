package io.tidewater.core.format.record;

import io.tidewater.api.table.PrimaryKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link PrimaryKey} as it is stored. */
public record SavedPrimaryKey(
        List<Integer> fieldIds,
        @Nullable Integer versionFieldId,
        boolean keepFirst,
        @Nullable Integer deleteFieldId) {

    public static @Nullable SavedPrimaryKey of(@Nullable PrimaryKey key) {
        return key == null
                ? null
                : new SavedPrimaryKey(key.fieldIds(), key.versionFieldId(), key.keepFirst(), key.deleteFieldId());
    }

    public static @Nullable PrimaryKey restore(@Nullable SavedPrimaryKey saved) {
        return saved == null
                ? null
                : new PrimaryKey(saved.fieldIds, saved.versionFieldId, saved.keepFirst, saved.deleteFieldId);
    }
}
