package io.tidewater.server.calls;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.Base64Variant;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.JsonTokenId;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads request bodies without filling in what a sender left out. A missing offset that became 0 would be acknowledged
 * as a duplicate and its rows dropped, and a missing name that became null would stop the protocol's thread.
 */
public final class StrictReader {
    public static final StrictReader JSON = new StrictReader(Wire.JSON);
    static final StrictReader CBOR = new StrictReader(Wire.CBOR);

    /** A token costs tens of bytes once read, so a body of nothing but brackets would swell far past its size. */
    private static final int MAX_TOKENS = 2_000_000;

    /** One element of a request. */
    sealed interface Parsed {
        record Valid(Call<?> call) implements Parsed {}

        record Invalid(TidewaterException why) implements Parsed {}
    }

    private final ObjectMapper mapper;
    private final ObjectReader calls;

    private StrictReader(ObjectMapper lenient) {
        mapper = lenient.copy()
                .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
        mapper.setAnnotationIntrospector(AnnotationIntrospector.pair(
                new RequiredUnlessNullable(), mapper.getDeserializationConfig().getAnnotationIntrospector()));
        mapper.getFactory()
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Limits.MAX_REQUEST_BYTES)
                        .maxTokenCount(MAX_TOKENS)
                        .maxNestingDepth(200)
                        .build());
        calls = mapper.readerFor(Call.class);
    }

    /** A body written by hand, in which an unknown field is a typing mistake. It has no rows. An empty body is an empty object. */
    public <T> T read(byte[] body, Class<T> type) {
        limitBytesBesideRows(body.length);
        try {
            T value = mapper.readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(body.length == 0 ? new byte[] {'{', '}'} : body);
            require(value != null, "the body must be an object");
            return value;
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** The body of one frame. */
    Call<?> readCall(byte[] body) {
        checkBytesBesideRows(body);
        return readPeersCall(body);
    }

    /** Another node may send all of a table's schemas at once. */
    Call<?> readPeersCall(byte[] body) {
        try {
            Call<?> call = calls.readValue(body);
            require(call != null, "a call must be an object");
            return call;
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** The calls of a {@link Wire.Request}. A call that is wrong spoils only itself; bad syntax fails the request. */
    List<Parsed> readCalls(byte[] body) {
        String shape = "the body must be one object with one array, \"calls\"";
        try (JsonParser parser = parserOf(body)) {
            checkBytesBesideRows(body);
            List<Parsed> parsed = null;
            require(parser.nextToken() == JsonToken.START_OBJECT, shape);
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                boolean wanted = parser.currentName().equals("calls");
                JsonToken value = parser.nextToken();
                if (wanted) {
                    require(value == JsonToken.START_ARRAY && parsed == null, shape);
                    parsed = readArray(parser);
                } else {
                    parser.skipChildren();
                }
            }
            if (parsed == null || parser.nextToken() != null) {
                throw bad(shape);
            }
            return parsed;
        } catch (IOException e) {
            throw explain(e);
        }
    }

    private JsonParser parserOf(byte[] body) throws IOException {
        JsonParser parser = new WholeStrings(mapper.createParser(body));
        return body.length > Limits.MAX_BYTES_BESIDE_ROWS
                        && !mapper.getFactory().canHandleBinaryNatively()
                ? new RowsAsBytes(parser, body)
                : parser;
    }

    /** Passes over a large body without keeping any of it, since reading one huge text could fill a small heap. */
    private void checkBytesBesideRows(byte[] body) {
        if (body.length <= Limits.MAX_BYTES_BESIDE_ROWS) {
            return;
        }
        try (JsonParser parser = mapper.createParser(body)) {
            long rowBytes = 0;
            JsonToken token = parser.nextToken();
            while (token != null) {
                boolean rows = token.isScalarValue() && "rows".equals(parser.currentName());
                long start = parser.currentTokenLocation().getByteOffset();
                token = parser.nextToken();
                long end = token == null
                        ? body.length
                        : parser.currentTokenLocation().getByteOffset();
                rowBytes += rows ? end - start : 0;
                limitBytesBesideRows(end - rowBytes);
            }
        } catch (IOException e) {
            throw explain(e);
        }
    }

    private static void limitBytesBesideRows(long bytes) {
        if (bytes > Limits.MAX_BYTES_BESIDE_ROWS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a request may have at most " + Limits.MAX_BYTES_BESIDE_ROWS + " bytes besides its rows");
        }
    }

    private List<Parsed> readArray(JsonParser parser) throws IOException {
        var parsed = new ArrayList<Parsed>(2);
        JsonStreamContext array = parser.getParsingContext();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (parsed.size() == Limits.MAX_CALLS_PER_REQUEST) {
                throw new TidewaterException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "a request may carry at most " + Limits.MAX_CALLS_PER_REQUEST + " calls");
            }
            try {
                require(parser.currentToken() == JsonToken.START_OBJECT, "a call must be an object");
                parsed.add(new Parsed.Valid(calls.readValue(parser)));
            } catch (JsonMappingException | TidewaterException e) {
                parsed.add(new Parsed.Invalid(explain(e)));
                while (!array.equals(parser.getParsingContext())) {
                    require(parser.nextToken() != null, "the body ends in the middle of a call");
                }
            }
        }
        return parsed;
    }

    private static TidewaterException explain(Exception failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof TidewaterException known) {
                return known;
            } else if (cause instanceof StreamConstraintsException) {
                return new TidewaterException(ErrorCode.LIMIT_EXCEEDED, "the body has too many values or levels");
            }
        }
        return bad(
                switch (failure) {
                    case InvalidTypeIdException e
                    when e.getBaseType().hasRawClass(DefinitionChange.class) ->
                        pathOf(e) + " has no \"kind\" that this node knows";
                    case InvalidTypeIdException e ->
                        e.getTypeId() == null ? "\"op\" is missing" : "there is no op \"" + e.getTypeId() + "\"";
                    case InvalidNullException e -> pathOf(e) + " is missing or null";
                    case UnrecognizedPropertyException e ->
                        pathOf(e) + " is not one of the fields " + e.getKnownPropertyIds();
                    case MismatchedInputException e -> pathOf(e) + " has a value of the wrong kind";
                    case JsonMappingException e -> pathOf(e) + " is malformed: " + e.getOriginalMessage();
                    case JacksonException e -> "the body is malformed: " + e.getOriginalMessage();
                    default -> "the body is malformed: " + failure.getMessage();
                });
    }

    private static String pathOf(JsonMappingException failure) {
        return failure.getPath().isEmpty()
                ? "the body"
                : failure.getPath().stream()
                        .map(step -> step.getFieldName() != null ? step.getFieldName() : "" + step.getIndex())
                        .collect(Collectors.joining(".", "\"", "\""));
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw bad(otherwise);
        }
    }

    private static TidewaterException bad(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }

    /** Decoding Base64 as it is read can fail past the closing quote, and the parser would then be out of step. */
    private static final class WholeStrings extends JsonParserDelegate {
        WholeStrings(JsonParser parser) {
            super(parser);
        }

        @Override
        public byte[] getBinaryValue(Base64Variant variant) throws IOException {
            finishToken();
            return super.getBinaryValue(variant);
        }
    }

    /**
     * Shows the Base64 under {@code rows} as bytes, as CBOR would. Held as text it takes up to five times its size. A parser
     * of its own decodes it, so the body's only skips it, and stays in step if it is malformed.
     */
    private final class RowsAsBytes extends JsonParserDelegate {
        private final byte[] body;

        RowsAsBytes(JsonParser parser, byte[] body) {
            super(parser);
            this.body = body;
        }

        private boolean isAtRows() {
            return delegate.hasToken(JsonToken.VALUE_STRING)
                    && "rows".equals(getParsingContext().getCurrentName());
        }

        @Override
        public @Nullable JsonToken nextToken() throws IOException {
            delegate.nextToken();
            return currentToken();
        }

        @Override
        public @Nullable JsonToken currentToken() {
            return isAtRows() ? JsonToken.VALUE_EMBEDDED_OBJECT : delegate.currentToken();
        }

        @Override
        public int currentTokenId() {
            return isAtRows() ? JsonTokenId.ID_EMBEDDED_OBJECT : delegate.currentTokenId();
        }

        @Override
        public boolean hasToken(JsonToken token) {
            return currentToken() == token;
        }

        @Override
        public boolean hasTokenId(int id) {
            return currentTokenId() == id;
        }

        @Override
        public Object getEmbeddedObject() {
            // The first pass only counts, since a buffer that grew would need twice the room.
            byte[] rows = new byte[decodeTo(OutputStream.nullOutputStream())];
            decodeTo(new ByteBufOutputStream(Unpooled.wrappedBuffer(rows).clear()));
            return rows;
        }

        private int decodeTo(OutputStream out) {
            int start = (int) currentTokenLocation().getByteOffset();
            try (JsonParser text = mapper.createParser(body, start, body.length - start)) {
                text.nextToken();
                return text.readBinaryValue(out);
            } catch (IOException | IllegalArgumentException e) {
                throw bad("\"rows\" is not valid Base64");
            }
        }
    }

    /**
     * Makes a record's declared nullness the rule for reading it, so that no list of required fields can go stale. A
     * flag that is left out is false.
     */
    private static final class RequiredUnlessNullable extends NopAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public JsonSetter.Value findSetterInfo(Annotated member) {
            if (member instanceof AnnotatedParameter parameter
                    && parameter.getOwner().getAnnotated() instanceof Constructor<?> constructor) {
                boolean optional = parameter.getRawType() == boolean.class
                        || constructor.getAnnotatedParameterTypes()[parameter.getIndex()].isAnnotationPresent(
                                Nullable.class);
                return JsonSetter.Value.construct(optional ? Nulls.DEFAULT : Nulls.FAIL, Nulls.FAIL);
            }
            return JsonSetter.Value.empty();
        }
    }
}
