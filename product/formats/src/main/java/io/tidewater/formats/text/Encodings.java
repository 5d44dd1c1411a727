package io.tidewater.formats.text;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;

/** What a byte-order mark says of a text. */
public final class Encodings {
    public static final int LONGEST_MARK = 3;

    private Encodings() {}

    /** Excel's "Unicode text" and PowerShell's redirections are UTF-16, and begin with its mark. It is left unread. */
    public static Optional<Charset> markedIn(BufferedInputStream bytes) throws IOException {
        bytes.mark(LONGEST_MARK);
        String start = HexFormat.of().formatHex(bytes.readNBytes(LONGEST_MARK));
        bytes.reset();
        if (start.startsWith("fffe") || start.startsWith("feff")) {
            return Optional.of(StandardCharsets.UTF_16);
        }
        return start.equals("efbbbf") ? Optional.of(StandardCharsets.UTF_8) : Optional.empty();
    }
}
