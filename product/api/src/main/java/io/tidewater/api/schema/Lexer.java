package io.tidewater.api.schema;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The tokens that column lists and filters share. Names are quoted with " or `, and a doubled quote stands for one. */
public final class Lexer {
    private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{M}\\p{N}_]*+");
    private static final Pattern SMALL_INTEGER = Pattern.compile("[0-9]{1,9}");
    private static final Pattern UP_TO_COMMA = Pattern.compile("[^,]+");
    private static final int SHOWN_LENGTH = 80;

    private final String subject;
    private final String text;
    private int position;

    /** The subject names the text in messages: "filter", for instance. */
    public Lexer(String subject, String text) {
        this.subject = subject;
        this.text = text;
    }

    /** A name as it must be typed. */
    public static String quoteName(String name) {
        return WORD.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    /** The names in a list such as {@code id, page url, "town, state"}, where only a name with a comma needs quotes. */
    public static List<String> names(String subject, String list) {
        var lexer = new Lexer(subject, list);
        var names = new ArrayList<String>();
        do {
            String quoted = lexer.acceptQuoted("\"");
            String name = quoted != null ? quoted : lexer.accept(UP_TO_COMMA);
            if (name != null) {
                names.add(quoted != null ? name : name.strip());
            }
        } while (lexer.accept(","));
        lexer.expectEnd("a comma");
        if (names.isEmpty()) {
            throw lexer.expected("a column name");
        }
        return names;
    }

    /** A user's text for a message: quoted, short, and on one line. */
    public static String show(String text) {
        String shown = text.length() > SHOWN_LENGTH ? text.substring(0, SHOWN_LENGTH) + "..." : text;
        return '"' + shown.replace("\n", "\\n").replaceAll("[\\p{Cc}\\p{Cs}]", "?") + '"';
    }

    /** Where the next token starts. */
    public int position() {
        while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
            position++;
        }
        return position;
    }

    public boolean accept(String symbol) {
        boolean found = text.startsWith(symbol, position());
        position += found ? symbol.length() : 0;
        return found;
    }

    public void expect(String symbol) {
        if (!accept(symbol)) {
            throw expected('"' + symbol + '"');
        }
    }

    /** Takes the next token if the pattern matches there. */
    public @Nullable String accept(Pattern token) {
        Matcher matcher = token.matcher(text).region(position(), text.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        position = matcher.end();
        return matcher.group();
    }

    public boolean acceptKeyword(String keyword) {
        int start = position();
        if (keyword.equalsIgnoreCase(accept(WORD))) {
            return true;
        }
        position = start;
        return false;
    }

    /** Takes the text between two such quotes, if it comes next. */
    public @Nullable String acceptQuoted(String quote) {
        int start = position();
        if (!accept(quote)) {
            return null;
        }
        int end = text.indexOf(quote, position);
        while (end >= 0 && text.startsWith(quote, end + 1)) {
            end = text.indexOf(quote, end + 2);
        }
        if (end < 0) {
            throw errorAt(start, "the quote " + quote + " is never closed");
        }
        position = end + 1;
        return text.substring(start + 1, end).replace(quote + quote, quote);
    }

    public String word(String what) {
        return required(accept(WORD), what);
    }

    public String name(String what) {
        String quoted = acceptQuoted(text.startsWith("`", position()) ? "`" : "\"");
        return quoted != null ? quoted : word(what);
    }

    public int smallInteger(String what) {
        return Integer.parseInt(required(accept(SMALL_INTEGER), what));
    }

    public void expectEnd(String alternative) {
        if (position() < text.length()) {
            throw expected(alternative);
        }
    }

    public TidewaterException expected(String what) {
        String found = position() == text.length() ? "the end" : show(text.substring(position));
        return errorAt(position, "expected " + what + ", found " + found);
    }

    public TidewaterException errorAt(int index, String reason) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST, "in the " + subject + " at character " + (index + 1) + ": " + reason);
    }

    private String required(@Nullable String token, String what) {
        if (token == null) {
            throw expected(what);
        }
        return token;
    }
}
