package io.tidewater.api.table;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a receipt reaches, as a short text that never expires: {@code 57-5f0c2a527d1e}. The number comes first, so that a
 * text which was cut short is refused, and does not name an earlier commit.
 *
 * @param timeline the id of the stretch of history on which the number counts. See {@link Timeline}
 */
public record Position(long number, long timeline) {
    /** Before the first row of any table, for callers that cannot leave a position out. */
    public static final String START = "start";

    private static final int ID_DIGITS = 12;
    private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-(\\p{XDigit}{" + ID_DIGITS + "})");

    /** The end of a UUID must not pass for one. */
    private static final Pattern WORD = Pattern.compile("(?<![\\w-])" + TEXT + "(?![\\w-])");

    /** A job with several inputs keeps all their positions in one cursor, as JSON for example. */
    public static List<Position> allIn(String cursor) {
        return WORD.matcher(cursor)
                .results()
                .flatMap(word -> parse(word.group()).stream())
                .toList();
    }

    /** White space around it is ignored, since a position is often kept in a file. */
    public static Optional<Position> parse(String text) {
        Matcher parts = TEXT.matcher(text.strip());
        return parts.matches()
                ? Optional.of(
                        new Position(Long.parseLong(parts.group(1)), HexFormat.fromHexDigitsToLong(parts.group(2))))
                : Optional.empty();
    }

    static long idOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits()
                >>> (Long.SIZE - 4 * ID_DIGITS);
    }

    @Override
    public String toString() {
        return number + "-" + HexFormat.of().toHexDigits(timeline, ID_DIGITS);
    }
}
