package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;

/**
 * Refuses a file that may be a database's text export, until its user says whether it is. Read as plain CSV, such a file would
 * keep its escapes, and have two characters where the database had a null.
 */
final class DatabaseText {
    private final boolean nullInDoubt;
    private final boolean escapesInDoubt;

    /** Databases separate with tabs unless told otherwise. In other files it takes a database's null to raise the doubt. */
    private boolean mayBeAnExport;

    private boolean sawEscapes;

    /** Escapes between quotes raise the doubt only beside a database's null, since any program may separate with tabs. */
    private boolean hasDatabaseNulls;

    private boolean sawQuotedEscapes;

    DatabaseText(CsvOptions options, Dialect dialect) {
        escapesInDoubt = options.quoting() == null;
        nullInDoubt = escapesInDoubt && options.nullText() == null;
        hasDatabaseNulls = Cells.DATABASE_NULL.equals(options.nullText());
        mayBeAnExport = dialect.mayBeUnquoted() || hasDatabaseNulls;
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
        return true;
    }

    /** @param verbatim whether the value's column would store it as it is spelt */
    void check(Cells cells, int cell, boolean verbatim) {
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
        if (sawQuotedEscapes && hasDatabaseNulls) {
            throw new BadRowException(
                    "the backslashes between quotes here, or on an earlier line, may be escapes or text:"
                            + " give --quoting escaped, as for MySQL's ENCLOSED BY, or --quoting csv if they are text");
        }
        if (sawEscapes && mayBeAnExport) {
            throw new BadRowException("the backslashes here, or on an earlier line, may be escapes or text: give"
                    + " --quoting backslash for a database's text export, or --quoting csv if they are text");
        }
    }
}
