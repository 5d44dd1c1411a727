package io.tidewater.api.text;

import java.util.Locale;

/** Numbers in sentences. */
public final class Words {
    private Words() {}

    /** "1 table", "30,000 tables", "3 processes". */
    public static String counted(long count, String noun) {
        String ending = count == 1 ? "" : noun.endsWith("s") ? "es" : "s";
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, ending);
    }
}
