package io.tidewater.core.format.backup;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An object in a backup.
 *
 * @param original its key in the cluster
 * @param run the one that stored it. No later run stores under this key, so a deletion that lands late spoils nothing
 * @param packBytes a pack's size, since its name has no checksum to tell it from another history's. Otherwise 0
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"original", "run", "pack_bytes"})
public record Copy(String original, long run, int packBytes) {
    private static final String FILES = "files/";

    /** They are listed side by side, and S3 gives each its own rate limit in time. */
    private static final int FOLDERS = 16;

    private static final Pattern KEY = Pattern.compile(FILES + "\\p{XDigit}/(\\d{1,18})-(\\d{1,10})/(.+)");

    public static List<String> folders() {
        return IntStream.range(0, FOLDERS).mapToObj(Copy::folder).toList();
    }

    /** Nothing for an object that no backup stored. */
    public static Optional<Copy> at(String key) {
        Matcher parts = KEY.matcher(key);
        return parts.matches()
                ? Optional.of(
                        new Copy(parts.group(3), Long.parseLong(parts.group(1)), Integer.parseInt(parts.group(2))))
                : Optional.empty();
    }

    public String key() {
        return folder(Math.floorMod(original.hashCode(), FOLDERS)) + run + "-" + packBytes + "/" + original;
    }

    private static String folder(int number) {
        return FILES + Integer.toHexString(number) + "/";
    }
}
