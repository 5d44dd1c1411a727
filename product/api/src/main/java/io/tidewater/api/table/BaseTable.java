package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * The pointer to one version of a table's Iceberg metadata. Keys are relative to the store.
 *
 * @param manifestListKey absent, like the snapshot, until the table has rows
 * @param wantsMaintenance whether enough small files or manifests have gathered to be worth rewriting
 */
public record BaseTable(
        String metadataKey,
        @Nullable String manifestListKey,
        @Nullable Long snapshotId,
        boolean wantsMaintenance) {}
