package io.tidewater.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** A whole HTTP response. */
public record Answer(int status, String contentType, byte[] body) {
    public static final String JSON = "application/json";
    public static final String ARROW = "application/vnd.apache.arrow.stream";
    public static final Answer NO_CONTENT = new Answer(204, JSON, new byte[0]);

    public static Answer json(Object value) {
        return json(200, value);
    }

    public static Answer json(int status, Object value) {
        try {
            return new Answer(status, JSON, Wire.JSON.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A file that is packaged next to the class. */
    public static Answer resource(Class<?> owner, String name, String contentType) {
        try (var in = Objects.requireNonNull(owner.getResourceAsStream(name), name)) {
            return new Answer(200, contentType, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
