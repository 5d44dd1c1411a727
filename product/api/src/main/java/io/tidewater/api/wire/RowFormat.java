package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How the rows of an append are encoded. */
public enum RowFormat {
    /** The compact columnar encoding that the log stores. */
    NATIVE,
    /** An Arrow IPC stream, whose columns are matched by name. */
    ARROW,
    /** One JSON object a line. */
    JSONL;

    @JsonValue
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
