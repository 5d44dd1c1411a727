package io.tidewater.core.format.record;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;

/** Writes what {@link AppendReader} reads. By reflection, a small batch's fields take longer than its rows do. */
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
        out.writeStartArray(append, 12);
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
        SavedDigest digest = append.digest();
        if (digest == null) {
            out.writeNull();
        } else {
            out.writeStartArray(digest, 3);
            out.writeNumber(digest.all());
            out.writeNumber(digest.firstRow());
            out.writeNumber(digest.lastRow());
            out.writeEndArray();
        }
        out.writeBoolean(append.commit());
        Long keyUntilMillis = append.keyUntilMillis();
        if (keyUntilMillis == null) {
            out.writeNull();
        } else {
            out.writeNumber(keyUntilMillis);
        }
        out.writeEndArray();
    }
}
