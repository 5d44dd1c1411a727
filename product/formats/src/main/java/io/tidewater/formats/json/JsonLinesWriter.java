package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.BatchWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** Writes one JSON object a line. What JSON has no form for, NaN and the infinities included, is a string. */
public final class JsonLinesWriter implements BatchWriter {
    private final JsonGenerator json;
    private final Schema schema;

    public JsonLinesWriter(OutputStream out, Schema schema) throws IOException {
        this.json = JsonInput.FACTORY.createGenerator(out);
        this.schema = schema;
    }

    /** A slot that is not null as plain text: a primitive as {@link ValueText} has it, and anything nested as JSON. */
    public static String text(Type type, Column column, int slot) {
        if (!type.isNested()) {
            return ValueText.format(type, column, slot);
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator json = JsonInput.FACTORY.createGenerator(text)) {
            writeValue(json, type, column, slot);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    @Override
    public void write(RowBatch batch) throws IOException {
        for (int row = 0; row < batch.rowCount(); row++) {
            writeObject(json, schema.fields(), batch.columns(), row);
            json.writeRaw('\n');
        }
        json.flush();
    }

    @Override
    public void finish() throws IOException {
        json.close();
    }

    private static void writeObject(JsonGenerator json, List<Field> fields, List<Column> columns, int slot)
            throws IOException {
        json.writeStartObject();
        for (int i = 0; i < fields.size(); i++) {
            json.writeFieldName(fields.get(i).name());
            writeValue(json, fields.get(i).type(), columns.get(i), slot);
        }
        json.writeEndObject();
    }

    private static void writeValue(JsonGenerator json, Type type, Column column, int slot) throws IOException {
        if (column.isNull(slot)) {
            json.writeNull();
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> json.writeBoolean(((Column.Booleans) column).values()[slot]);
            case INT -> json.writeNumber(((Column.Ints) column).values()[slot]);
            case LONG -> json.writeNumber(((Column.Longs) column).values()[slot]);
            case FLOAT -> json.writeNumber(((Column.Floats) column).values()[slot]);
            case DOUBLE -> json.writeNumber(((Column.Doubles) column).values()[slot]);
            case DECIMAL -> json.writeNumber(ValueText.format(type, column, slot));
            case DATE, TIMESTAMP, TIMESTAMPTZ, STRING, BINARY, UUID ->
                json.writeString(ValueText.format(type, column, slot));
            case LIST -> writeList(json, (Type.ListOf) type, (Column.Repeated) column, slot);
            case MAP -> writeMap(json, (Type.MapOf) type, (Column.Repeated) column, slot);
            case STRUCT -> writeObject(json, type.children(), ((Column.Structs) column).children(), slot);
        }
    }

    private static void writeList(JsonGenerator json, Type.ListOf type, Column.Repeated list, int slot)
            throws IOException {
        json.writeStartArray();
        for (int i = list.offsets()[slot]; i < list.offsets()[slot + 1]; i++) {
            writeValue(json, type.element().type(), list.children().get(0), i);
        }
        json.writeEndArray();
    }

    private static void writeMap(JsonGenerator json, Type.MapOf type, Column.Repeated map, int slot)
            throws IOException {
        json.writeStartObject();
        for (int i = map.offsets()[slot]; i < map.offsets()[slot + 1]; i++) {
            json.writeFieldName(
                    ValueText.format(type.key().type(), map.children().get(0), i));
            writeValue(json, type.value().type(), map.children().get(1), i);
        }
        json.writeEndObject();
    }
}
