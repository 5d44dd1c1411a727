package io.tidewater.api.cluster;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of zones: groups of machines that fail together, and between which traffic is paid for. */
public final class Zones {
    /** Names the zone of whoever opens a connection. */
    public static final String HEADER = "Tidewater-Zone";

    public static final String SPELLING = "up to 63 letters, digits, dots, dashes and underscores, such as us-east-1a";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,63}");

    private Zones() {}

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    public static String checked(String zone) {
        if (!isName(zone)) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "\"" + zone + "\" is no zone: write " + SPELLING);
        }
        return zone;
    }

    /** Whether two machines are known to be in different zones. */
    public static boolean areApart(@Nullable String one, @Nullable String other) {
        return one != null && other != null && !one.equals(other);
    }
}
