package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How the rows of an append are encoded. */
public enum RowFormat {
    /** The compact columnar encoding that the log stores. */
    NATIVE,
    /** The same with every float of the schema as a double. The node rounds those whose column is still a float. */
    NATIVE_DOUBLES,
    /** An Arrow IPC stream, whose columns are matched by name. */
    ARROW,
    /** One JSON object a line. */
    JSONL;

    @JsonValue
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
