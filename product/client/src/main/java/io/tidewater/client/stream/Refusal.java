package io.tidewater.client.stream;

import io.tidewater.api.error.TidewaterException;
import org.jspecify.annotations.Nullable;

/** The cause of what an append to an ended writer throws. It leads back to that writer if no code catches it. */
final class Refusal extends TidewaterException {
    private static final long serialVersionUID = 1;

    /** Null in a serialized copy. */
    private final transient @Nullable StreamWriter writer;

    Refusal(StreamWriter writer, TidewaterException ended) {
        super(ended.code(), "an append was refused: " + ended.getMessage(), ended);
        this.writer = writer;
    }

    /** It has escaped from a stage, and lies in a future at which the application may never look. */
    void noteUnheard() {
        if (writer != null) {
            writer.noteRefusalUnheard(this);
        }
    }

    void noteHeard() {
        if (writer != null) {
            writer.noteRefusalHeard();
        }
    }
}
