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

    /** DuckDB prints a byte that is no plain character as two upper-case digits, and the characters after it as they are. */
    private static final Pattern DUCKDB = Pattern.compile("\\\\x(?:[0189]\\d|2[27]).*");

    private static final Pattern PREFIX = Pattern.compile("^(?:0[xX]|\\\\x)");

    private final @Nullable BinarySpelling spelling;
    private @Nullable String firstLikeHex;
    private long likeHex;
    private long unlikeHex;
    private @Nullable String firstLikeDuckDb;
    private boolean unlikeDuckDb;

    /** @param unlikeDuckDb whether the input is known not to be DuckDB's */
    BinaryText(@Nullable BinarySpelling spelling, boolean unlikeDuckDb) {
        this.unlikeDuckDb = unlikeDuckDb;
        this.spelling = spelling;
    }

    Object parse(String text) {
        // PostgreSQL writes a backslash and an x first, which no Base64 has.
        boolean marked = spelling == null && text.startsWith("\\x");
        if (marked && !POSTGRES.matcher(text).matches()) {
            throw new BadRowException(Lexer.show(text) + " may mix bytes and text, as DuckDB prints a blob: export"
                    + " the column with hex(), and give --binary hex");
        }
        if (marked) {
            countMarked(text);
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
    }

    /** Both programs mean the same by a single byte. */
    private void countMarked(String text) {
        if (!DUCKDB.matcher(text).matches()) {
            unlikeDuckDb = true;
        } else if (firstLikeDuckDb == null && text.length() > 4) {
            firstLikeDuckDb = text;
        }
    }

    /** Refuses the column if half of its values so far may be hexadecimal, or if DuckDB may have printed them all. */
    void refuseIfInDoubt() {
        if (firstLikeDuckDb != null && !unlikeDuckDb) {
            throw new BadRowException("values such as " + Lexer.show(firstLikeDuckDb)
                    + " may be hexadecimal, as PostgreSQL prints bytes, or a byte and then text, as DuckDB does:"
                    + " give --binary hex, and export a column of DuckDB's with hex() first");
        }
        if (firstLikeHex != null && likeHex >= unlikeHex) {
            throw new BadRowException("values such as " + Lexer.show(firstLikeHex)
                    + " may be hexadecimal or Base64: give --binary hex or base64");
        }
    }
}
