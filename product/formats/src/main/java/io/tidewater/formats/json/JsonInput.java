package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.text.Encodings;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of a JSON input: objects one after another, or in one array. */
final class JsonInput {
    /** Python writes NaN and Infinity bare, so they are read. Names may be map keys, so they are not interned. */
    static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Limits.MAX_BATCH_BYTES)
                    .build())
            .rootValueSeparator("")
            .build();

    /** The memory that a file's text may take where it is one frame. Its characters take two bytes each. */
    static final int MOST_FRAME_BYTES = 512 << 20;

    private final JsonParser parser;

    /** Zero between rows. */
    private long rowLine;

    interface RowVisitor {
        /** Reads from an object's opening brace to its closing one. */
        void visit(JsonParser parser) throws IOException;
    }

    JsonInput(JsonParser parser) {
        this.parser = parser;
    }

    /** Jackson's own decoding would turn some bytes that are not UTF-8 into other characters. */
    static JsonParser parserOf(InputStream in, @Nullable Schema target, int frameBytes, Reading reading)
            throws IOException {
        var bytes = new BufferedInputStream(in, Encodings.LONGEST_MARK);
        Optional<Charset> marked = Encodings.markedIn(bytes);
        if (marked.equals(Optional.of(StandardCharsets.UTF_8))) {
            bytes.skipNBytes(Encodings.LONGEST_MARK);
        }
        Charset encoding = marked.orElse(StandardCharsets.UTF_8);
        return FACTORY.createParser(
                new RowText(new InputStreamReader(bytes, encoding.newDecoder()), target, frameBytes, reading));
    }

    /** Shows the next row to the visitor, and says whether there was one. */
    boolean nextRow(RowVisitor visitor) throws IOException {
        rowLine = 0;
        try {
            JsonToken token = parser.nextToken();
            while (token == JsonToken.END_ARRAY
                    || (token == JsonToken.START_ARRAY
                            && parser.getParsingContext().getParent().inRoot())) {
                token = parser.nextToken();
            }
            if (token == null) {
                return false;
            }
            rowLine = parser.currentTokenLocation().getLineNr();
            if (token != JsonToken.START_OBJECT) {
                throw new BadRowException("each row must be a JSON object, such as {\"id\": 1}"
                        + (token == JsonToken.START_ARRAY
                                ? "; an array does not name its values (" + PandasFrame.HINT + ")"
                                : ""));
            }
            visitor.visit(parser);
            return true;
        } catch (JsonProcessingException e) {
            throw invalid(e);
        } catch (CharacterCodingException _) {
            throw new BadRowException(
                    "not valid JSON: the text here, or soon after, is not valid UTF-8 (or UTF-16 with a byte-order mark)");
        }
    }

    /** Where the current row starts: a row that is cut short is noticed only on the next line. */
    long line() {
        return rowLine > 0 ? rowLine : parser.currentLocation().getLineNr();
    }

    static BadRowException invalid(IOException e) {
        String reason = e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
        // Jackson goes on to name its own settings and its source, which mean nothing to a user.
        return new BadRowException(
                "not valid JSON: " + String.valueOf(reason).split(" \\((start marker|for |not recognized)|\n", 2)[0]);
    }
}
