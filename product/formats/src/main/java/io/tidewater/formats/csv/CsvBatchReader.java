package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.ValueRules;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.json.JsonColumns;
import io.tidewater.formats.text.TextBatchReader;
import io.tidewater.formats.text.TextValues;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads CSV as rows of a table. A list, map or struct is JSON in its cell. */
public final class CsvBatchReader extends TextBatchReader {
    private final CsvInput input;
    private final Notation notation;
    private final Reading reading;
    private final JsonColumns json;
    private final ColumnBuilder[] columns;

    /** For each of the table's columns, which of a row's cells it is, or -1. */
    private final int[] sources;

    /** For each, whether a plain spelling means what it does without the file's notation. */
    private final boolean[] plain;

    /** For each, whether its text is stored with the backslashes that it has. */
    private final boolean[] verbatim;

    private boolean mayRepeatNames;

    CsvBatchReader(CsvInput input, Schema target, Reading reading, Budget budget) {
        super(target, budget, new TextValues(reading, input.databaseText().isDeclared()), reading.rounding());
        this.reading = reading;
        this.input = input;
        mayRepeatNames = input.mayStartWithNames();
        notation = input.notation();
        json = new JsonColumns(budget, values);
        try {
            sources = new ColumnNames(reading.defaults().relax(target).fields()).positionsIn(input.names());
        } catch (BadRowException e) {
            boolean headerMissing = input.names().stream().allMatch(name -> target.indexOf(name) < 0);
            throw (headerMissing ? CsvInput.inUnknownHeader(e) : e).atLine(input.line());
        }
        columns = new ColumnBuilder[sources.length];
        plain = new boolean[sources.length];
        verbatim = new boolean[sources.length];
        for (int i = 0; i < sources.length; i++) {
            Type type = target.field(i).type();
            columns[i] = rows.column(i);
            verbatim[i] = type.equals(Type.STRING) || type.isNested();
            plain[i] = notation.decimalMark() != Notation.DecimalMark.COMMA || !ValueRules.isNumber(type.kind());
            if (sources[i] >= 0) {
                if (type.equals(Type.STRING)) {
                    input.holdsText(sources[i]);
                }
                sources[i] = input.cellOf(sources[i]);
            }
        }
    }

    /** Spark and Hive leave out the columns whose values are in the names of folders. */
    static List<String> namesInOrder(Schema target, int width, Reading reading) {
        List<String> own = target.fields().stream()
                .filter(field -> !reading.defaults().cover(field))
                .map(Field::name)
                .toList();
        return own.isEmpty() || width >= target.size() ? target.names() : own;
    }

    /** All the rows as one valid batch. */
    public static RowBatch decode(byte[] bytes, Schema target, CsvOptions options, Reading reading, int limitBytes)
            throws IOException {
        var input = new CsvInput(
                CsvText.of(new ByteArrayInputStream(bytes), options),
                width -> namesInOrder(target, width, reading),
                reading.notes(),
                Runnable::run);
        return new CsvBatchReader(input, target, reading, new Budget(limitBytes)).readUpTo(Long.MAX_VALUE);
    }

    @Override
    protected boolean readRow() throws IOException {
        if (!input.nextRow()) {
            input.databaseText().refuseIfInDoubt();
            return false;
        }
        Cells cells = input.cells();
        if (mayRepeatNames) {
            mayRepeatNames = false;
            refuseIfHeader(cells);
        }
        for (int i = 0; i < sources.length; i++) {
            int cell = sources[i];
            ColumnBuilder out = columns[i];
            if (cell >= 0) {
                input.databaseText().check(cells, cell, verbatim[i], input.line());
            }
            if (cell >= 0
                    && plain[i]
                    && !cells.isNull(cell)
                    && TextValues.appendPlain(cells.text(), cells.from(cell), cells.to(cell), out, budget)) {
                continue;
            }
            try {
                if (cell < 0 && reading.defaults().cover(out.field())) {
                    reading.defaults().appendTo(out, budget);
                } else {
                    append(cell < 0 ? null : cells.value(cell), out);
                }
            } catch (BadRowException e) {
                throw e.within(out.field().name());
            }
        }
        return true;
    }

    private void refuseIfHeader(Cells firstRow) {
        List<String> names = input.names();
        if (IntStream.range(0, names.size())
                .allMatch(i ->
                        firstRow.textOf(i).strip().equalsIgnoreCase(names.get(i).strip()))) {
            throw new BadRowException("this line names the table's columns, so it is a header: leave out --no-header");
        }
    }

    @Override
    protected long line() {
        return input.line();
    }

    private void append(@Nullable String cell, ColumnBuilder out) {
        Type type = out.field().type();
        boolean asSpelt = type.kind() == Type.Kind.STRING || type.kind() == Type.Kind.BINARY;
        String text = cell == null || asSpelt ? cell : cell.strip();
        if (text == null || (!asSpelt && CsvInput.isMissing(text))) {
            if (out.field().required()) {
                throw BadRowException.nullInRequired();
            }
            budget.appendNulls(out, 1);
        } else if (type.isNested()) {
            json.append(text, out);
        } else {
            budget.spendSlots(1);
            budget.spendBytes(asSpelt ? text.length() : 0);
            appendSpelt(text, out);
        }
    }

    private void appendSpelt(String text, ColumnBuilder out) {
        try {
            values.append(notation.toPlain(text, out.field().type()), out);
        } catch (BadRowException e) {
            String hint = notation.hintFor(text);
            throw hint == null ? e : e.withHint(hint);
        }
    }
}
