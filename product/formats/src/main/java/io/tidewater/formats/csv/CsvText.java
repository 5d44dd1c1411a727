package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.formats.text.Encodings;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;

/**
 * The characters of a CSV input, or of a stretch of it, with what is needed to read them.
 *
 * @param linesBefore how many of the input's lines come before these characters
 */
record CsvText(Reader reader, long linesBefore, Charset encoding, Dialect dialect, CsvOptions options) {
    /** The whole input, after any lines that are to be skipped. */
    static CsvText of(InputStream in, CsvOptions options) throws IOException {
        var bytes = new BufferedInputStream(in);
        Charset encoding = Encodings.markedIn(bytes).orElse(options.encoding());
        var text = new BufferedReader(new InputStreamReader(bytes, encoding.newDecoder()));
        try {
            for (int left = options.skipLines(); left > 0; left--) {
                text.readLine();
            }
            return new CsvText(text, options.skipLines(), encoding, Dialect.of(text, options), options);
        } catch (CharacterCodingException e) {
            throw notIn(encoding);
        }
    }

    CsvText stretch(Reader characters, long afterLines) {
        return new CsvText(characters, afterLines, encoding, dialect, options);
    }

    static BadRowException notIn(Charset encoding) {
        return new BadRowException("the text here, or soon after, is not " + encoding
                + ": name the file's encoding, as in --encoding windows-1252");
    }
}
