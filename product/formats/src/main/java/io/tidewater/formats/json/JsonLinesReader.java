package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.text.TextBatchReader;
import io.tidewater.formats.text.TextValues;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads one JSON object a line as rows of a table. */
public final class JsonLinesReader extends TextBatchReader {
    private final JsonInput input;
    private final JsonInput.RowVisitor appendRow;

    public JsonLinesReader(InputStream in, Schema target, Reading reading) throws IOException {
        this(
                JsonInput.parserOf(in, target, JsonInput.MOST_FRAME_BYTES, reading),
                target,
                new Budget(),
                new TextValues(reading),
                reading);
    }

    private JsonLinesReader(JsonParser parser, Schema target, Budget budget, TextValues values, Reading reading) {
        super(target, budget, values, reading.rounding());
        input = new JsonInput(parser);
        appendRow =
                new JsonColumns(budget, values).new Members(target.fields(), rows::column, reading.defaults())::append;
    }

    /** All the lines as one valid batch. */
    public static RowBatch decode(byte[] bytes, Schema target, Reading reading, int limitBytes) {
        try (JsonParser parser = parserOf(bytes, target, limitBytes, reading)) {
            refuseTooManyRows(bytes, target, reading, limitBytes);
            return new JsonLinesReader(parser, target, new Budget(limitBytes), new TextValues(reading), reading)
                    .readUpTo(Long.MAX_VALUE);
        } catch (IOException e) {
            throw JsonInput.invalid(e);
        }
    }

    private static JsonParser parserOf(byte[] bytes, Schema target, int limitBytes, Reading reading)
            throws IOException {
        int frameBytes = Math.max(limitBytes, Character.BYTES * bytes.length);
        return JsonInput.parserOf(new ByteArrayInputStream(bytes), target, frameBytes, reading);
    }

    /** Even an empty row takes a slot in every column, so a count can show what building the rows would take long to. */
    private static void refuseTooManyRows(byte[] bytes, Schema target, Reading reading, int limitBytes)
            throws IOException {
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
        try (JsonParser parser = parserOf(bytes, target, limitBytes, reading)) {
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
        return input.nextRow(appendRow);
    }

    @Override
    protected long line() {
        return input.line();
    }
}
