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
    private static final Pattern TEXT = Pattern.compile("([0-9a-f-]{36})\\.([1-9][0-9]{0,8})");

    /** No node checks a part without rows. So all have one text, which a mistyped part cannot become. */
    private static final String EMPTY = "empty";

    public static Part parse(String text) {
        if (text.strip().equals(EMPTY)) {
            return new Part(EMPTY, 0);
        }
        Matcher fields = TEXT.matcher(text.strip());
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
        return batches == 0 ? EMPTY : id + "." + batches;
    }
}
