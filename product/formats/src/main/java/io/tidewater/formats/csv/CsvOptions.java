package io.tidewater.formats.csv;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/**
 * What a CSV file cannot say about itself, and where a wrong guess would go unnoticed.
 *
 * @param encoding a byte-order mark overrides it
 * @param skipLines how many lines stand above the header
 */
public record CsvOptions(Charset encoding, int skipLines, Notation notation) {
    public static final CsvOptions DEFAULTS = new CsvOptions(StandardCharsets.UTF_8, 0, new Notation(null, null));
}
