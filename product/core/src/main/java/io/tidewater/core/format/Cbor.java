package io.tidewater.core.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** How stored records become CBOR. It shares no setting with the wire. Thread-safe. */
public final class Cbor {
    /** A field that an object lacks is read as null, zero, false or an empty list. */
    public static final ObjectMapper MAPPER = new CBORMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
            .registerModule(new SimpleModule()
                    .setSerializerModifier(LevelGauge.INSTALLER)
                    .setDeserializerModifier(new WholeArrays()));

    static {
        MAPPER.configOverride(List.class).setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
    }

    private static final ObjectMapper FORGIVING =
            MAPPER.copy().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private Cbor() {}

    /** Gives the highest level that has added any part of the value, or 0 if none is marked. */
    static int write(OutputStream out, Object value) throws IOException {
        var gauge = new LevelGauge();
        MAPPER.writer().withAttribute(LevelGauge.class, gauge).writeValue(out, value);
        return gauge.level();
    }

    /** @param whole whether a field that the type lacks is an error */
    static <T> T read(ByteBuffer payload, Class<T> type, boolean whole) throws IOException {
        return Objects.requireNonNull(
                (whole ? MAPPER : FORGIVING).readValue(payload.array(), payload.arrayOffset(), payload.limit(), type));
    }
}
