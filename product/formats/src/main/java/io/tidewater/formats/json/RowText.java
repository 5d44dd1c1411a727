package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.batch.UnnamedIndex;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** JSON text in which each row is an object: the input itself, or its rows if all of it is one {@link PandasFrame}. */
final class RowText extends Reader {
    private final Reader source;
    private final @Nullable Schema target;
    private final int limitBytes;
    private final Reading reading;

    /** What was read to find out, which is the first value at most and a little more. */
    private char[] start = {};

    private int startLength;
    private @Nullable CharBuffer pending;
    private @Nullable PandasFrame frame;

    /** @param limitBytes how much memory a frame's text may take */
    RowText(Reader source, @Nullable Schema target, int limitBytes, Reading reading) {
        this.source = source;
        this.target = target;
        this.limitBytes = limitBytes;
        this.reading = reading;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        if (pending == null) {
            frame = findFrame();
            pending = CharBuffer.wrap(start, 0, frame == null ? startLength : 0);
        }
        if (!pending.hasRemaining()) {
            if (frame == null) {
                return source.read(into, offset, length);
            }
            String line = frame.nextLine();
            if (line == null) {
                if (frame.droppedIndex()) {
                    reading.notes().accept(UnnamedIndex.NOTE);
                }
                return -1;
            }
            pending = CharBuffer.wrap(line);
        }
        int count = Math.min(length, pending.remaining());
        pending.get(into, offset, count);
        return count;
    }

    private @Nullable PandasFrame findFrame() throws IOException {
        int from;
        int to;
        try (JsonParser parser = JsonInput.FACTORY.createParser(new Recorder())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return null;
            }
            from = (int) parser.currentTokenLocation().getCharOffset();
            JsonToken member = parser.nextValue();
            if (!member.isStructStart()) {
                return null;
            }
            for (; member != JsonToken.END_OBJECT; member = parser.nextValue()) {
                if (!member.isStructStart()) {
                    return null;
                }
                parser.skipChildren();
            }
            to = (int) parser.currentLocation().getCharOffset();
            if (parser.nextToken() != null) {
                return null;
            }
        } catch (JsonProcessingException _) {
            // Reading it as rows meets the same fault, and names its line.
            return null;
        }
        return PandasFrame.of(
                        new JsonSlice("", start, from, to), start[startLength - 1] == '\n', target, reading.index())
                .orElse(null);
    }

    @Override
    public void close() {}

    private final class Recorder extends Reader {
        @Override
        public int read(char[] into, int offset, int length) throws IOException {
            int count = source.read(into, offset, length);
            if (count > 0) {
                int mostCharacters = limitBytes / Character.BYTES;
                if (count > mostCharacters - startLength) {
                    throw new TidewaterException(
                            ErrorCode.LIMIT_EXCEEDED,
                            "one JSON object would take over " + (limitBytes >> 20) + " MiB in memory: write a row on"
                                    + " each line (" + PandasFrame.HINT + ")");
                }
                if (count > start.length - startLength) {
                    start = Arrays.copyOf(start, Math.clamp(2L * start.length, startLength + count, mostCharacters));
                }
                System.arraycopy(into, offset, start, startLength, count);
                startLength += count;
            }
            return count;
        }

        @Override
        public void close() {}
    }
}
