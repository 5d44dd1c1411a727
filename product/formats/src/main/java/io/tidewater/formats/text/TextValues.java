package io.tidewater.formats.text;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.PlainText;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.EpochUnit;
import org.jspecify.annotations.Nullable;

/** A value of a text file, where a number may have been declared to be a time. */
public final class TextValues {
    private TextValues() {}

    public static boolean isTime(Type type) {
        return type.kind() == Type.Kind.DATE
                || type.kind() == Type.Kind.TIMESTAMP
                || type.kind() == Type.Kind.TIMESTAMPTZ;
    }

    /** Appends a value that is spelt as programs do and pays for it, and says whether this was one. */
    public static boolean appendPlain(char[] text, int from, int to, ColumnBuilder out, Budget budget) {
        if (!PlainText.append(text, from, to, out)) {
            return false;
        }
        budget.spendValue(out.field().type().kind() == Type.Kind.STRING ? to - from : 0);
        return true;
    }

    /** An object that a column of this type takes. */
    public static Object parse(Type type, String text, @Nullable EpochUnit epochUnit) {
        if (!isTime(type) || !EpochUnit.isCount(text)) {
            return ValueText.parse(type, text);
        }
        if (epochUnit == null) {
            throw new BadRowException(
                    Lexer.show(text) + " is not a valid " + type + ": it is a number, and nothing says"
                            + " what it counts. Write it like 2024-01-31T23:59:00, as pandas does with date_format=\"iso\", or"
                            + " give the append command --epoch-unit s, ms, us or ns (pandas writes ms)");
        }
        return epochUnit.timeOf(text);
    }
}
