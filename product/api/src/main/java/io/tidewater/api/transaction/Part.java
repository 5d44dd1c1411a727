package io.tidewater.api.transaction;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rows that are staged at a table's home, and that no reader sees unless a commit names them.
 *
 * @param id drawn afresh by each attempt of a task, so that no two attempts' rows are ever mixed
 */
public record Part(String id, int batches) {
    private static final Pattern TEXT = Pattern.compile("([0-9a-f-]{36})\\.([0-9]{1,9})");

    public static Part parse(String text) {
        Matcher fields = TEXT.matcher(text);
        if (!fields.matches()) {
            String shown = text.length() > 100 ? text.substring(0, 100) + "..." : text;
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "\"" + shown + "\" is not a part: give the text that staging returned");
        }
        return new Part(fields.group(1), Integer.parseInt(fields.group(2)));
    }

    /** The text that a task hands to whoever commits. */
    @Override
    public String toString() {
        return id + "." + batches;
    }
}
