package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.json.JsonColumns;
import io.tidewater.formats.text.TextBatchReader;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads CSV with a header line as rows of a table. A list, map or struct is JSON in its cell. */
public final class CsvBatchReader extends TextBatchReader {
    private final CsvInput input;
    private final Notation notation;
    private final JsonColumns json = new JsonColumns(budget);

    /** For each of the table's columns, which of the input's it is, or -1. */
    private final int[] sources;

    public CsvBatchReader(InputStream in, Schema target, CsvOptions options) throws IOException {
        super(target, new Budget());
        input = new CsvInput(in, options);
        notation = options.notation();
        try {
            sources = new ColumnNames(target.fields()).positionsIn(input.names());
        } catch (BadRowException e) {
            boolean headerMissing = input.names().stream().allMatch(name -> target.indexOf(name) < 0);
            throw (headerMissing ? CsvInput.inHeader(e) : e).atLine(input.line());
        }
        for (int i = 0; i < sources.length; i++) {
            if (sources[i] >= 0 && target.field(i).type().equals(Type.STRING)) {
                input.holdsText(sources[i]);
            }
        }
    }

    @Override
    protected boolean readRow() throws IOException {
        if (!input.nextRow()) {
            return false;
        }
        for (int i = 0; i < sources.length; i++) {
            try {
                append(sources[i] < 0 ? null : input.cell(sources[i]), rows.column(i));
            } catch (BadRowException e) {
                throw e.within(rows.column(i).field().name());
            }
        }
        return true;
    }

    @Override
    protected long line() {
        return input.line();
    }

    private void append(@Nullable String cell, ColumnBuilder out) {
        Type type = out.field().type();
        boolean verbatim = type.kind() == Type.Kind.STRING || type.kind() == Type.Kind.BINARY;
        String text = cell == null || verbatim ? cell : cell.strip();
        if (text == null || (!verbatim && CsvInput.isMissing(text))) {
            if (out.field().required()) {
                throw BadRowException.nullInRequired();
            }
            budget.appendNulls(out, 1);
        } else if (type.isNested()) {
            json.append(text, out);
        } else {
            budget.spendSlots(1);
            budget.spendBytes(verbatim ? text.length() : 0);
            out.append(parse(text, type));
        }
    }

    private Object parse(String text, Type type) {
        try {
            return ValueText.parse(type, notation.toPlain(text, type));
        } catch (BadRowException e) {
            String hint = notation.hintFor(text);
            throw hint == null ? e : e.withHint(hint);
        }
    }
}
