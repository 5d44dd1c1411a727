package io.tidewater.formats.csv;

import io.tidewater.api.rows.TypeGuess;
import io.tidewater.api.schema.Lexer;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A column's type, and the value that made it text where its writer probably meant numbers or dates. */
final class CsvColumnGuess {
    private static final int SAMPLE = 1000;

    /** A digit before any letter, and no more letters than a month's short name: $1,234 or 31 Jan 2024. */
    private static final Pattern AMOUNT_OR_DATE =
            Pattern.compile("[^\\p{L}\\p{Nd}]*+\\p{Nd}\\P{L}*+(?:\\p{L}\\P{L}*+){0,3}");

    /** With a decimal comma, 192.168.100.200 also spells a number. It is one only among values that are no addresses. */
    private static final Pattern ADDRESS =
            Pattern.compile("(?:(?:1\\d\\d|2[0-4]\\d|25[0-5]|\\d\\d?)(?:\\.(?!$)|$)){4}");

    private final TypeGuess guess = new TypeGuess();
    private final Notation notation;
    private boolean wantsSample = true;
    private int sampled;
    private int amountsOrDates;
    private int withSeparators;
    private boolean onlyAddresses = true;
    private @Nullable String cause;

    CsvColumnGuess(Notation notation) {
        this.notation = notation;
    }

    /** A guess for a later piece of the same column. It knows what this one does, so that it skips the same work. */
    CsvColumnGuess fork() {
        var fork = new CsvColumnGuess(notation);
        fork.guess.join(guess);
        fork.cause = cause;
        fork.onlyAddresses = onlyAddresses;
        fork.wantsSample = wantsSample;
        return fork;
    }

    /** Takes in what a {@link #fork} has seen of the piece that starts on this line. */
    void join(CsvColumnGuess later, long line) {
        guess.join(later.guess);
        onlyAddresses &= later.onlyAddresses;
        if (cause == null && isText()) {
            cause = later.cause != null
                    ? later.cause
                    : "the values from line " + line + " on, which are of another kind, as they are";
        }
        if (wantsSample) {
            sampled += later.sampled;
            withSeparators += later.withSeparators;
            amountsOrDates += later.amountsOrDates;
            wantsSample = sampled < SAMPLE;
        }
    }

    private boolean isText() {
        return !guess.isEmpty() && guess.isText();
    }

    void see(CsvInput input, int column) {
        Cells cells = input.cells();
        int cell = input.cellOf(column);
        boolean mayBeQuick = !wantsSample && !onlyAddresses;
        if (cells.isNull(cell) || (mayBeQuick && cause != null)) {
            return;
        }
        boolean plain = mayBeQuick
                && notation.decimalMark() != Notation.DecimalMark.COMMA
                && guess.seePlain(cells.text(), cells.from(cell), cells.to(cell));
        if (!plain || guess.isText()) {
            String value = cells.textOf(cell).strip();
            if (!CsvInput.isMissing(value)) {
                see(value, input.line());
            }
        }
    }

    private void see(String value, long line) {
        onlyAddresses = onlyAddresses && ADDRESS.matcher(value).matches();
        if (cause == null) {
            String plain = notation.toPlain(value);
            if (plain == null) {
                guess.seeQuoted(value);
            } else {
                guess.see(plain);
            }
            if (guess.isText()) {
                String hint = notation.hintFor(value);
                cause = Lexer.show(value) + " on line " + line + " as it is"
                        + (hint == null ? "" : " (or " + hint + ")");
            }
        }
        if (wantsSample) {
            wantsSample = ++sampled < SAMPLE;
            withSeparators += Dialect.holdsOtherSeparator(value) ? 1 : 0;
            amountsOrDates += AMOUNT_OR_DATE.matcher(value).matches() ? 1 : 0;
        }
    }

    /** Whether each value holds a separator, as the rows under a title do when that is taken for the header. */
    boolean holdsRows() {
        return sampled > 1 && withSeparators == sampled;
    }

    /** To be called after the last value. */
    TypeGuess finish() {
        if (onlyAddresses && sampled > 0) {
            guess.seeQuoted("");
        }
        return guess;
    }

    Optional<String> surprise(String column) {
        return cause != null && 2 * amountsOrDates > sampled
                ? Optional.of("column " + Lexer.show(column) + " is text, to keep " + cause)
                : Optional.empty();
    }
}
