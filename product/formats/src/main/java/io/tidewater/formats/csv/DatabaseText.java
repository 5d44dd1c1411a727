package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;

/**
 * Refuses a file that may be a database's text export, until its user says whether it is. Read as plain CSV, such a file would
 * keep its escapes, and have two characters where the database had a null.
 */
final class DatabaseText {
    private final boolean isDeclared;
    private final boolean nullInDoubt;
    private final boolean escapesInDoubt;

    /** A pipe's rows are sent as they come, so its doubt cannot wait for the rest to settle it. */
    private final boolean isPiped;

    /** Whether it is separated by tabs or bars, or has a database's null. Escapes then raise a doubt that no other value settles. */
    private boolean mayBeAnExport;

    private boolean sawEscapes;

    /** Escapes between quotes raise the doubt only beside a database's null, since any program may separate with tabs. */
    private boolean hasDatabaseNulls;

    private boolean sawQuotedEscapes;

    /** Whether some value is spelt as no database would export it, which shows that the file's backslashes are text. */
    private boolean sawPlainText;

    /** The first line that may have escapes. A refusal names it, since it may come only at the end of the input. */
    private long firstInDoubt = Long.MAX_VALUE;

    DatabaseText(CsvOptions options, Dialect dialect) {
        isDeclared = options.hasEscapes();
        isPiped = options.origin().unendedLine() != null;
        escapesInDoubt = options.quoting() == null;
        nullInDoubt = escapesInDoubt && options.nullText() == null;
        hasDatabaseNulls = Cells.DATABASE_NULL.equals(options.nullText());
        mayBeAnExport = dialect.mayBeUnquoted() || hasDatabaseNulls;
    }

    /** Whether the user has said that the file is such an export. */
    boolean isDeclared() {
        return isDeclared;
    }

    /** Takes in what another stretch of the file has shown, unless the two together raise the doubt. Says whether it did. */
    boolean join(DatabaseText other) {
        if (((sawEscapes || other.sawEscapes) && (mayBeAnExport || other.mayBeAnExport))
                || ((sawQuotedEscapes || other.sawQuotedEscapes) && (hasDatabaseNulls || other.hasDatabaseNulls))) {
            return false;
        }
        sawEscapes |= other.sawEscapes;
        mayBeAnExport |= other.mayBeAnExport;
        sawQuotedEscapes |= other.sawQuotedEscapes;
        hasDatabaseNulls |= other.hasDatabaseNulls;
        sawPlainText |= other.sawPlainText;
        firstInDoubt = Math.min(firstInDoubt, other.firstInDoubt);
        return true;
    }

    /** @param verbatim whether the value's column would store it as it is spelt */
    void check(Cells cells, int cell, boolean verbatim, long line) {
        if (cells.isDatabaseNull(cell)) {
            mayBeAnExport = true;
            hasDatabaseNulls = true;
            if (verbatim && nullInDoubt) {
                throw new BadRowException(
                        "\\N may be a null or text: give --quoting backslash for a database's text export,"
                                + " --quoting escaped if that has its text in quotes, --null '\\N' if only its nulls are spelt so, or --quoting csv if it is text");
            }
        } else if (verbatim && escapesInDoubt && !sawEscapes) {
            sawEscapes = cells.mayHaveDatabaseEscapes(cell);
        }
        if (verbatim && escapesInDoubt && !sawQuotedEscapes) {
            sawQuotedEscapes = cells.mayHaveQuotedEscapes(cell);
        }
        if (verbatim && escapesInDoubt && !sawPlainText) {
            sawPlainText = cells.isUnlikeAnExport(cell);
        }
        if (sawEscapes || sawQuotedEscapes) {
            firstInDoubt = Math.min(firstInDoubt, line);
        }
        if (sawQuotedEscapes && hasDatabaseNulls) {
            throw new BadRowException(
                    "the backslashes between quotes here, or on an earlier line, may be escapes or text:"
                            + " give --quoting escaped, as for MySQL's ENCLOSED BY, or --quoting csv if they are text");
        }
        if (sawEscapes && mayBeAnExport) {
            throw new BadRowException("the backslashes here, or on an earlier line, may be escapes or text: give"
                    + " --quoting backslash for a database's text export, or --quoting csv if they are text");
        }
        if (isPiped) {
            refuseIfInDoubt();
        }
    }

    /** Refuses an input that has backslashes, if a database could have written them all. */
    void refuseIfInDoubt() {
        if ((sawEscapes || sawQuotedEscapes) && !sawPlainText) {
            throw new BadRowException("the backslashes here may be escapes or text: give --quoting "
                            + (sawEscapes ? "backslash" : "escaped")
                            + " for a database's export, or --quoting csv if they are text")
                    .atLine(firstInDoubt);
        }
    }
}
