package io.tidewater.api.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Locale;

/** Where a scan's reader gets the base table's Parquet files. */
public enum FileSource {
    /** Large ones from the store, by signed URLs, and small ones from the node. */
    STORE,
    /** All from the node, for a reader that cannot reach the store. */
    NODE,
    /** Nowhere: the node decodes them, and sends rows. */
    OFF;

    public static FileSource parse(String text) {
        for (FileSource source : values()) {
            if (source.name().equalsIgnoreCase(text)) {
                return source;
            }
        }
        throw new TidewaterException(ErrorCode.BAD_REQUEST, "files must be store, node or off, not \"" + text + '"');
    }

    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
