package io.tidewater.lake.object;

/**
 * Reads the numbers that an object's name carries. Every commit reads those of all its manifests, for which regular expressions took
 * longer than writing the manifest list. Pure.
 */
public final class NameMarks {
    public static final int NONE = -1;

    private static final int CHECKSUM_DIGITS = 8;
    private static final int INT_DIGITS = 9;

    private NameMarks() {}

    /** The number of the name's first {@code mark} whose digits are followed by a dash and then by {@code next}, or else 0. */
    static long first(String location, String mark, int mostDigits, String next) {
        int at = location.indexOf(mark, location.lastIndexOf('/') + 1);
        for (; at >= 0; at = location.indexOf(mark, at + 1)) {
            int from = at + mark.length();
            int to = from;
            while (to < location.length() && isDigit(location.charAt(to))) {
                to++;
            }
            if (to > from && to - from <= mostDigits && location.startsWith("-", to)) {
                if (next.isEmpty() || (to + 1 < location.length() && next.indexOf(location.charAt(to + 1)) >= 0)) {
                    return Long.parseLong(location, from, to, 10);
                }
            }
        }
        return 0;
    }

    /** Where the stem of a {@linkplain CheckedKeys checked key} ends, or {@link #NONE} if this is no such key. */
    public static int endOfStem(String location) {
        int dash = location.lastIndexOf('-');
        return dash > location.lastIndexOf('/') && location.startsWith(".", dash + 1 + CHECKSUM_DIGITS) ? dash : NONE;
    }

    /** Where {@code mark} starts, if the text before {@code end} ends with it and a number. Otherwise {@link #NONE}. */
    public static int startOfLast(String location, String mark, int end) {
        int from = end;
        while (from > 0 && isDigit(location.charAt(from - 1))) {
            from--;
        }
        int start = from - mark.length();
        return from < end && end - from <= INT_DIGITS && location.startsWith(mark, start) ? start : NONE;
    }

    /** The number of such a mark, or {@link #NONE}. */
    public static int last(String location, String mark, int end) {
        int start = startOfLast(location, mark, end);
        return start == NONE ? NONE : Integer.parseInt(location, start + mark.length(), end, 10);
    }

    private static boolean isDigit(char each) {
        return each >= '0' && each <= '9';
    }
}
