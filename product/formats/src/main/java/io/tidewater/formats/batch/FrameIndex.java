package io.tidewater.formats.batch;

import org.jspecify.annotations.Nullable;

/**
 * What becomes of the index of a pandas frame in JSON. Most orients save it without its name, so the hours 0, 1 and 2 look
 * just like row numbers.
 */
public sealed interface FrameIndex {
    /**
     * The user has not said.
     *
     * @param tableMayGainIt whether the table has room for a column that the frame does not name
     */
    record Unsaid(boolean tableMayGainIt) implements FrameIndex {}

    record Dropped() implements FrameIndex {}

    record Stored(String column) implements FrameIndex {}

    /** Reads the value of {@code --index}. */
    static FrameIndex parse(@Nullable String word) {
        return word == null ? new Unsaid(false) : word.equals("drop") ? new Dropped() : new Stored(word);
    }
}
