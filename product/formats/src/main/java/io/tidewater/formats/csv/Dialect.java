package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.formats.csv.CsvOptions.Separator;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * How a file separates its values, judged from its first lines.
 *
 * @param spaced whether a space follows every separator, and so is no part of the value
 * @param declared whether the first line is Excel's {@code sep=;} and not the header
 * @param width how many values the first line has
 */
record Dialect(char separator, boolean spaced, boolean declared, int width) {
    private static final String SEPARATORS = ",;\t|";
    private static final int LOOK_AHEAD = 64 << 10;
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
    private static final Pattern ESCAPED = Pattern.compile("(?s)\\\\.");
    private static final Pattern PADDING = Pattern.compile("[,;|] *+\t|\t *+(?:[,;|]|$)");

    /** Leaves the reader at the start of the text, past any byte-order mark. */
    static Dialect of(BufferedReader text, CsvOptions options) throws IOException {
        text.mark(LOOK_AHEAD);
        StringBuilder start = new StringBuilder();
        for (int c = text.read(); c >= 0; c = start.length() < LOOK_AHEAD - 1 ? text.read() : -1) {
            start.append((char) c);
        }
        text.reset();
        if (start.indexOf("\uFEFF") == 0) {
            start.deleteCharAt(0);
            text.read();
        }
        String unescaped = options.hasEscapes() ? ESCAPED.matcher(start).replaceAll("e") : start.toString();
        String unquoted = options.hasQuotes() ? QUOTED.matcher(unescaped).replaceAll("q") : unescaped;
        List<String> lines =
                unquoted.lines().filter(line -> !line.isBlank()).limit(2).toList();
        if (options.lacksHeader()) {
            return ofValues(
                    unquoted.lines().filter(line -> !line.isEmpty()).findFirst().orElse(""), options);
        }
        // A leading tab is no indentation if the next line has a value before its own, such as pandas' index.
        boolean overAValue = lines.size() == 2 && lines.get(1).indexOf('\t') > 0;
        String header = overAValue && lines.get(0).startsWith("\t")
                ? lines.get(0)
                : unquoted.strip().lines().findFirst().orElse("");
        return of(header, lines.size() == 2 ? lines.get(1) : "", options);
    }

    /** Whether the text holds a separator other than the comma. */
    static boolean holdsOtherSeparator(String text) {
        return text.chars().anyMatch(c -> SEPARATORS.indexOf(c) > 0);
    }

    /** Exports that join values with tabs or bars seldom quote them. */
    boolean mayBeUnquoted() {
        return separator == '\t' || separator == '|';
    }

    int separatorsIn(String text) {
        return count(text, "" + separator);
    }

    private static Dialect of(String header, String row, CsvOptions options) {
        if (header.length() == 5 && header.startsWith("sep=") && SEPARATORS.indexOf(header.charAt(4)) >= 0) {
            return new Dialect(header.charAt(4), false, true, 0);
        }
        char separator = hasTabsLike(header, row) ? '\t' : mostUsedIn(header);
        Separator named = options.origin().namedSeparator();
        if (options.separator() != null) {
            separator = options.separator().character;
        } else if (named != null && (header.indexOf(named.character) >= 0 || header.indexOf(separator) < 0)) {
            separator = named.character;
        }
        int separators = count(header, "" + separator);
        return new Dialect(
                separator, separators > 0 && count(header, separator + " ") == separators, false, separators + 1);
    }

    /** Names seldom hold a separator, but values do, so a count cannot choose between two kinds. Text seldom holds a tab. */
    private static Dialect ofValues(String row, CsvOptions options) {
        Separator said = options.separator() != null
                ? options.separator()
                : options.origin().namedSeparator();
        long kinds = SEPARATORS.chars().filter(c -> row.indexOf(c) >= 0).count();
        if (said == null && kinds > 1 && row.indexOf('\t') < 0) {
            throw new BadRowException(
                    "the first row has two kinds of separator, and there is no header to show which is meant:"
                            + " give --separator comma, semicolon or bar");
        }
        char separator = said != null ? said.character : row.indexOf('\t') >= 0 ? '\t' : mostUsedIn(row);
        return new Dialect(separator, false, false, count(row, "" + separator) + 1);
    }

    /** Names may hold any number of commas. A tab beside another separator, or at the end, may only be padding. */
    private static boolean hasTabsLike(String header, String row) {
        return header.indexOf('\t') >= 0
                && count(header, "\t") == count(row, "\t")
                && !PADDING.matcher(header).find();
    }

    /** A tab wins a tie, since names hold commas far more often than tabs. */
    private static char mostUsedIn(String header) {
        char separator = header.indexOf('\t') >= 0 ? '\t' : ',';
        for (int i = 0; i < SEPARATORS.length(); i++) {
            char candidate = SEPARATORS.charAt(i);
            separator = count(header, "" + candidate) > count(header, "" + separator) ? candidate : separator;
        }
        return separator;
    }

    private static int count(String text, String part) {
        return (text.length() - text.replace(part, "").length()) / part.length();
    }
}
