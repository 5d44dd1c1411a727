package io.tidewater.server.settings;

import java.util.Locale;

/**
 * One row of the settings table.
 *
 * @param key the name of its flag, without the dashes, and of its line in a config file
 * @param defaultText the default as a user would write it; empty when it is unset or worked out at start
 * @param reason what it does, and why the default is what it is
 */
public record Setting<T>(String key, Kind<T> kind, String defaultText, String reason) {
    /** What a value looks like, such as {@code DURATION}. */
    public String unit() {
        return kind.unit();
    }

    /** The environment variable that sets it. */
    public String variable() {
        return "TIDEWATER_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
    }
}
