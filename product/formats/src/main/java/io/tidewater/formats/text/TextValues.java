package io.tidewater.formats.text;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.PlainText;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.EpochUnit;
import io.tidewater.formats.batch.Reading;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the values of one text input, with what its user has said about times and bytes. */
public final class TextValues {

    private final Reading reading;
    private final boolean isTextExport;
    private final Map<Field, BinaryText> binaries = new LinkedHashMap<>();

    public TextValues(Reading reading) {
        this(reading, false);
    }

    /** @param isTextExport whether the user has called the input a database's text export, which DuckDB does not write */
    public TextValues(Reading reading, boolean isTextExport) {
        this.isTextExport = isTextExport;
        this.reading = reading;
    }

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

    /** Appends a value in any spelling that the column takes. */
    public void append(String text, ColumnBuilder out) {
        Type type = out.field().type();
        if (type.kind() == Type.Kind.BINARY) {
            out.append(binaries.computeIfAbsent(out.field(), _ -> new BinaryText(reading.binary(), isTextExport))
                    .parse(text));
        } else {
            out.append(isTime(type) && EpochUnit.isCount(text) ? timeOf(text, type) : text);
        }
    }

    /** Makes the checks that need a whole column. No batch may be sent before it has passed them. */
    void checkColumns() {
        binaries.forEach((field, column) -> {
            try {
                column.refuseIfInDoubt();
            } catch (BadRowException e) {
                throw e.within(field.name());
            }
        });
    }

    private Object timeOf(String text, Type type) {
        EpochUnit epochUnit = reading.epochUnit();
        if (epochUnit == null) {
            throw new BadRowException(
                    Lexer.show(text) + " is not a valid " + type + ": it is a number, and nothing says"
                            + " what it counts. Write it like 2024-01-31T23:59:00, as pandas does with date_format=\"iso\", or"
                            + " give the append command --epoch-unit s, ms, us or ns (pandas writes ms)");
        }
        return epochUnit.timeOf(text);
    }
}
