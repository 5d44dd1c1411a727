package io.tidewater.core.record;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;

/** Writes what {@link AppendReader} reads. By reflection, the fields take longer than the rows do. */
final class AppendWriter extends JsonSerializer<LogRecord.Append> {
    @Override
    public void serializeWithType(
            LogRecord.Append append, JsonGenerator out, SerializerProvider provider, TypeSerializer types)
            throws IOException {
        out.writeStartArray(append, 2);
        out.writeString("append");
        serialize(append, out, provider);
        out.writeEndArray();
    }

    @Override
    public void serialize(LogRecord.Append append, JsonGenerator out, SerializerProvider provider) throws IOException {
        TabletRef tablet = append.tablet();
        out.writeStartArray(append, 9);
        out.writeStartArray(tablet, 3);
        out.writeString(tablet.table().toString());
        out.writeString(tablet.tableId());
        out.writeNumber(tablet.index());
        out.writeEndArray();
        out.writeString(append.stream());
        out.writeNumber(append.token());
        out.writeNumber(append.offset());
        out.writeNumber(append.sequence());
        out.writeNumber(append.schemaId());
        out.writeString(append.cursor());
        out.writeNumber(append.rows());
        out.writeBinary(append.batch());
        out.writeEndArray();
    }
}
