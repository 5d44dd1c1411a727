package io.tidewater.api.table;

/**
 * What a finished delete has done.
 *
 * @param goneByMillis when the last copy of its rows will have left the store, if the cluster keeps running
 */
public record Deletion(long rows, long goneByMillis) {}
