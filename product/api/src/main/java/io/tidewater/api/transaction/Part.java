package io.tidewater.api.transaction;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rows that are staged at a table's home, and that no reader sees unless a commit names them.
 *
 * <p>A late copy of a staging call can stage a batch again after its part was committed. So the id that a commit names ends in a
 * <em>stamp</em>, which says which staging the task saw, and a commit refuses any other. The stamp lies within the id so that clients of
 * release 0.4 pass it on unchanged.
 *
 * @param id drawn afresh by each attempt of a task, so that no two attempts' rows are ever mixed
 */
public record Part(String id, int batches) {
    private static final Pattern TEXT = Pattern.compile("([0-9a-f-]{36})\\.([1-9][0-9]{0,8})");

    /** No node checks a part without rows. So all have one text, which a mistyped part cannot become. */
    private static final String EMPTY = "empty";

    /** Marks an id whose last eight digits are kept for a stamp. No standard UUID has this variant. */
    private static final String MARK = "-8e57-f";

    private static final int MARK_AT = 13;
    private static final int STAMP_AT = 28;
    private static final String NO_STAMP = "00000000";

    /** Makes a random UUID into an id that has room for a stamp. */
    public static String idFrom(String uuid) {
        return uuid.substring(0, MARK_AT) + MARK + uuid.substring(MARK_AT + MARK.length(), STAMP_AT) + NO_STAMP;
    }

    /** The part as a commit names it, given the sum of the stamps in the replies to all its batches. */
    public Part stamped(long sum) {
        return id.startsWith(MARK, MARK_AT)
                ? new Part(id.substring(0, STAMP_AT) + HexFormat.of().toHexDigits((int) sum), batches)
                : this;
    }

    /** The part under the id with which its batches were sent. */
    public Part unstamped() {
        return stamped(0);
    }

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
