package io.tidewater.core.format.record;

import io.tidewater.api.table.BaseTable;
import org.jspecify.annotations.Nullable;

/** A {@link BaseTable} as it is stored. */
public record SavedBase(
        String metadataKey,
        @Nullable String manifestListKey,
        @Nullable Long snapshotId,
        boolean wantsMaintenance) {
    public static SavedBase of(BaseTable base) {
        return new SavedBase(base.metadataKey(), base.manifestListKey(), base.snapshotId(), base.wantsMaintenance());
    }

    public BaseTable restore() {
        return new BaseTable(metadataKey, manifestListKey, snapshotId, wantsMaintenance);
    }
}
