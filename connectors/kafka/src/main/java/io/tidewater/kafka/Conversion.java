package io.tidewater.kafka;

import org.jspecify.annotations.Nullable;

/**
 * What is known of the way in which JSON with a schema reaches the sink.
 *
 * @param isPossible is false if the converter is known to read something else, whatever the bytes look like
 * @param schema is that of all records, if the converter's settings have it. They then come without an envelope
 * @param isTrusted whether an {@link ExactConverter} reads them, or the connector has chosen what becomes of nulls
 */
record Conversion(boolean isPossible, @Nullable Object schema, boolean isTrusted) {
    static final Conversion OTHER = new Conversion(false, null, true);

    Conversion(@Nullable Object schema, boolean isTrusted) {
        this(true, schema, isTrusted);
    }
}
