package io.tidewater.formats.text;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Reading.BinarySpelling;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the text of one binary column. Hexadecimal digits are valid Base64 too, and would be decoded as other bytes. One short
 * value proves nothing, so when the user has not said which it is, the column is judged as a whole.
 */
final class BinaryText {
    private static final Pattern HEX = Pattern.compile("(?:0[xX])?(?:[0-9a-f]++|[0-9A-F]++)|0[xX]");
    private static final Pattern POSTGRES = Pattern.compile("\\\\x[0-9a-f]*+");
    private static final Pattern PREFIX = Pattern.compile("^(?:0[xX]|\\\\x)");

    private final @Nullable BinarySpelling spelling;
    private @Nullable String firstLikeHex;
    private long likeHex;
    private long unlikeHex;
    private long telltaleDigits;
    private boolean unpadded;

    BinaryText(@Nullable BinarySpelling spelling) {
        this.spelling = spelling;
    }

    Object parse(String text) {
        // PostgreSQL writes a backslash and an x first, which no Base64 has.
        boolean marked = spelling == null && text.startsWith("\\x");
        if (marked && !POSTGRES.matcher(text).matches()) {
            throw new BadRowException(Lexer.show(text) + " may mix bytes and text, as DuckDB prints a blob: export"
                    + " the column with hex(), and give --binary hex");
        }
        if (spelling == BinarySpelling.HEX || marked) {
            try {
                return HexFormat.of().parseHex(PREFIX.matcher(text).replaceFirst(""));
            } catch (IllegalArgumentException e) {
                throw new BadRowException(Lexer.show(text) + " is not valid hexadecimal");
            }
        }
        if (text.startsWith("\\\\x")) {
            throw new BadRowException(Lexer.show(text) + " has an escaped backslash, as in PostgreSQL's text export:"
                    + " load that with --quoting backslash");
        }
        if (spelling == null && !text.isEmpty()) {
            count(text);
        }
        return ValueText.parse(Type.BINARY, text);
    }

    private void count(String text) {
        if (text.length() % 2 != 0 || !HEX.matcher(text).matches()) {
            unlikeHex++;
            return;
        }
        likeHex++;
        firstLikeHex = firstLikeHex == null ? text : firstLikeHex;
        // Base64 spells a run of zero bytes with the letter A, and is padded to a multiple of four characters.
        telltaleDigits += text.chars().filter(c -> c != 'A').count();
        unpadded |= text.length() % 4 != 0;
    }

    /** Refuses the column if half of its values so far may be hexadecimal, and have at least so many digits together. */
    void refuseIfInDoubt(int leastDigits) {
        if (firstLikeHex != null && likeHex >= unlikeHex && (unpadded || telltaleDigits >= leastDigits)) {
            throw new BadRowException("values such as " + Lexer.show(firstLikeHex)
                    + " may be hexadecimal or Base64: give --binary hex or base64");
        }
    }
}
