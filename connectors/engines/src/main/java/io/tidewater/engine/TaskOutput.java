package io.tidewater.engine;

import java.io.Serializable;

/** What a task hands to whoever commits. */
public sealed interface TaskOutput extends Serializable {
    String tableId();

    record Staged(String tableId, String part) implements TaskOutput {}

    /** Rows that are too few to be worth a file, in the native encoding, with floats as doubles if {@code doubles}. */
    record Carried(String tableId, int schemaId, boolean doubles, byte[] rows) implements TaskOutput {}
}
