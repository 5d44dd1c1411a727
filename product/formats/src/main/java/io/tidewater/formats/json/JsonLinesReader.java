package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.text.TextBatchReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads one JSON object a line as rows of a table. */
public final class JsonLinesReader extends TextBatchReader {
    private final JsonInput input;
    private final JsonColumns columns = new JsonColumns(budget);

    public JsonLinesReader(InputStream in, Schema target) throws IOException {
        this(JsonInput.parserOf(in), target, new Budget());
    }

    private JsonLinesReader(JsonParser parser, Schema target, Budget budget) {
        super(target, budget);
        input = new JsonInput(parser);
    }

    /** All the lines as one valid batch. */
    public static RowBatch decode(byte[] bytes, Schema target, int limitBytes) {
        try (JsonParser parser = JsonInput.parserOf(new ByteArrayInputStream(bytes))) {
            refuseTooManyRows(bytes, target, limitBytes);
            return new JsonLinesReader(parser, target, new Budget(limitBytes)).readUpTo(Long.MAX_VALUE);
        } catch (IOException e) {
            throw JsonInput.invalid(e);
        }
    }

    /** Even an empty row takes a slot in every column, so a count can show what building the rows would take long to. */
    private static void refuseTooManyRows(byte[] bytes, Schema target, int limitBytes) throws IOException {
        long slotsPerRow = target.fields().stream()
                .mapToLong(field -> Budget.slotsPerNull(field.type()))
                .sum();
        long braces = 0;
        for (byte each : bytes) {
            braces += each == '{' ? 1 : 0;
        }
        var least = new Budget(limitBytes);
        if (least.hasSlots(braces * slotsPerRow)) {
            return;
        }
        try (JsonParser parser = JsonInput.parserOf(new ByteArrayInputStream(bytes))) {
            var input = new JsonInput(parser);
            while (input.nextRow(JsonParser::skipChildren)) {
                least.spendSlots(slotsPerRow);
            }
        } catch (BadRowException _) {
            // Reading the rows meets this fault or an earlier one, and names its line.
        }
    }

    @Override
    protected boolean readRow() throws IOException {
        return input.nextRow(
                parser -> columns.appendObject(parser, rows.schema().fields(), rows::column));
    }

    @Override
    protected long line() {
        return input.line();
    }
}
