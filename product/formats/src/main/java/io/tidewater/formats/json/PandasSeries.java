package io.tidewater.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.tidewater.api.rows.BadRowException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** pandas saves a Series as one object with no line break after it. Taken for a row, its labels would become columns. */
public final class PandasSeries {
    private static final List<String> SPLIT = List.of("name", "index", "data");

    /** A number, an ISO date or time, or several keys. */
    private static final Pattern LABEL = Pattern.compile("-?\\d[\\d.:TZ+-]*|\\(.*\\)");

    private PandasSeries() {}

    /** Reads on only while the file may be one. */
    public static void refuse(InputStream file, Predicate<String> isColumn) throws IOException {
        try (JsonParser parser = JsonInput.FACTORY.createParser(new InputStreamReader(file, StandardCharsets.UTF_8))) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return;
            }
            boolean numbered = true;
            boolean split = true;
            int count = 0;
            for (JsonToken value = parser.nextValue(); value != JsonToken.END_OBJECT; value = parser.nextValue()) {
                String name = parser.currentName();
                numbered &=
                        value != JsonToken.START_OBJECT && LABEL.matcher(name).matches() && !isColumn.test(name);
                split &= count == SPLIT.indexOf(name)
                        && (count == 0 || (value == JsonToken.START_ARRAY && !isColumn.test(name)));
                if (!numbered && !split) {
                    return;
                }
                parser.skipChildren();
                count++;
            }
            long end = parser.currentLocation().getCharOffset();
            boolean whole = numbered ? count > 0 : count == SPLIT.size();
            if (whole && parser.nextToken() == null && parser.currentLocation().getCharOffset() == end) {
                throw new BadRowException("this may be one row, or a whole pandas Series: end a row with a line break,"
                        + " or call to_frame() before saving");
            }
        } catch (JsonProcessingException _) {
            // Reading it as rows meets the same fault, and names its line.
        }
    }
}
