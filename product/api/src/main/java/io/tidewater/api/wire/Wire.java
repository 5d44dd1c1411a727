package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import io.tidewater.api.table.DefinitionChange;
import java.util.Arrays;
import java.util.List;

/** The body of {@code POST /v1/calls} and its answer, in JSON (bytes as Base64) or CBOR, with snake_case fields. */
public final class Wire {
    public static final ObjectMapper JSON = configure(new JsonMapper());
    public static final ObjectMapper CBOR = configure(new CBORMapper());

    public record Request(List<Call<?>> calls) {}

    /** One reply for each call, in order. */
    public record Response(List<Reply> replies) {}

    private Wire() {}

    private static ObjectMapper configure(ObjectMapper mapper) {
        mapper.registerSubtypes(recordsIn(Call.class));
        mapper.registerSubtypes(recordsIn(Reply.class));
        mapper.registerSubtypes(recordsIn(DefinitionChange.class));
        return mapper.setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    }

    /** The records under a sealed interface, each of which carries its wire name. */
    public static Class<?>[] recordsIn(Class<?> sealed) {
        return Arrays.stream(sealed.getPermittedSubclasses())
                .flatMap(kind -> Arrays.stream(kind.isRecord() ? new Class<?>[] {kind} : recordsIn(kind)))
                .toArray(Class<?>[]::new);
    }
}
