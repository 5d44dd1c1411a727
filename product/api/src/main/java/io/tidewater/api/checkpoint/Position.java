package io.tidewater.api.checkpoint;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableName;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a receipt reaches, as a short text that never expires: {@code 57-5f0c2a527d1e}. That is the version's Iceberg
 * sequence number and the start of the table's id, in an order that gets a text refused if it was cut short.
 */
public final class Position {
    /** Before the first row of any table. */
    public static final String START = "start";

    /** In place of the number, for a version from format 1, whose pointer does not have it. */
    private static final String FORMAT_1 = "v1";

    private static final int ID_DIGITS = 12;
    private static final Pattern TEXT =
            Pattern.compile("(\\d{1,18}|" + FORMAT_1 + ")-(\\p{XDigit}{" + ID_DIGITS + "})");

    private Position() {}

    public static String of(String tableId, BaseTable base) {
        return (base.lacksSequence() ? FORMAT_1 : Long.toString(base.sequence())) + "-" + shorten(tableId);
    }

    public static boolean isOne(String text) {
        return text.equals(START) || TEXT.matcher(text).matches();
    }

    /**
     * The sequence number after which rows are new, for a scan of one version.
     *
     * @param reached that version's own number
     * @param upgradedAt the number of the table's last version in format 1
     */
    public static long sequenceOf(String text, TableName table, String tableId, long reached, long upgradedAt) {
        if (text.equals(START)) {
            return 0;
        }
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw refusal("since must be a receipt's position, such as 57-5f0c2a527d1e, or \"" + START + "\"");
        }
        if (!parts.group(2).equals(shorten(tableId))) {
            throw refusal("position " + text + " is of another table, or of a " + table
                    + " that was dropped. To read this one from its first row, use \"" + START + "\"");
        }
        long sequence = parts.group(1).equals(FORMAT_1) ? upgradedAt : Long.parseLong(parts.group(1));
        if (sequence > reached) {
            throw refusal("position " + text + " is later than this receipt of " + table
                    + ". Take a new checkpoint. If that is refused too, the table never got so far, or was restored");
        }
        return sequence;
    }

    private static String shorten(String tableId) {
        String digits = tableId.replace("-", "");
        return digits.substring(0, Math.min(digits.length(), ID_DIGITS));
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_POSITION, message);
    }
}
