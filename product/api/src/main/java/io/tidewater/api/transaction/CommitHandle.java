package io.tidewater.api.transaction;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The right to make one commit, for a job that keeps no client between opening a transaction and committing it. */
public record CommitHandle(String tableId, long token, long number) {
    private static final Pattern TEXT = Pattern.compile("([0-9a-f-]{36})\\.([0-9]{1,18})\\.([0-9]{1,18})");

    public static CommitHandle parse(String text) {
        Matcher fields = TEXT.matcher(text);
        if (!fields.matches()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "this is not a transaction's handle: give the one from its opening, or from its last commit");
        }
        return new CommitHandle(fields.group(1), Long.parseLong(fields.group(2)), Long.parseLong(fields.group(3)));
    }

    public CommitHandle next() {
        return new CommitHandle(tableId, token, number + 1);
    }

    @Override
    public String toString() {
        return tableId + "." + token + "." + number;
    }
}
