package io.tidewater.api.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Lexer;

/** A value that does not fit its column. It starts with a reason, and gains its column and row as it is passed up. */
public final class BadRowException extends TidewaterException {
    private static final long serialVersionUID = 1;

    private final long row;
    private final String column;
    private final String reason;

    public BadRowException(String reason) {
        this(-1, "", reason);
    }

    private BadRowException(long row, String column, String reason) {
        super(ErrorCode.BAD_ROWS, describe(row < 0 ? "" : "row " + (row + 1), column, reason));
        this.row = row;
        this.column = column;
        this.reason = reason;
    }

    public static BadRowException nullInRequired() {
        return new BadRowException("a value is required");
    }

    /** The row's index from 0, or -1 if no one row is at fault. Messages count from 1. */
    public long row() {
        return row;
    }

    public String reason() {
        return reason;
    }

    public boolean isOfUnknownColumn() {
        return reason.startsWith(ColumnNames.UNKNOWN);
    }

    public boolean isOfNanoseconds() {
        return reason.endsWith(Times.TOO_FINE);
    }

    public BadRowException atRow(long index) {
        return new BadRowException(index, column, reason);
    }

    public BadRowException withHint(String hint) {
        return new BadRowException(row, column, reason + " (" + hint + ")");
    }

    /** The same failure, seen from the field that encloses it. */
    public BadRowException within(String field) {
        return new BadRowException(row, column.isEmpty() ? field : field + "." + column, reason);
    }

    /** The same failure, placed by a line of a file rather than by row. */
    public TidewaterException atLine(long line) {
        return new TidewaterException(ErrorCode.BAD_ROWS, describe("line " + line, column, reason));
    }

    /** The message says where the row is. A stack trace adds nothing, and would be most of the cost of setting one aside. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    private static String describe(String place, String column, String reason) {
        String where =
                column.isEmpty() ? place : (place.isEmpty() ? "" : place + ", ") + "column " + Lexer.show(column);
        return where.isEmpty() ? reason : where + ": " + reason;
    }
}
