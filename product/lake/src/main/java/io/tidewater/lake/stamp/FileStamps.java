package io.tidewater.lake.stamp;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;

/**
 * What is known of a listed file's {@link Stamps} without opening it. A rewritten file's name says it. In any other, every row
 * has the file's own sequence number. For one that format 1 or 2 rewrote, that is not above any position, so it serves too.
 *
 * @param storedBytes the size of the stamps in the file, which is 0 if all are the same
 */
public record FileStamps(long oldest, long newest, int storedBytes) {
    private static final Pattern IN_NAME =
            Pattern.compile("-t(\\d{1,18})_(\\d{1,18})_(\\d{1,9})-s\\d+-\\p{XDigit}{8}\\.parquet$");

    public static FileStamps of(DataFile file) {
        String location = file.location();
        Matcher named = IN_NAME.matcher(location).region(location.lastIndexOf('/') + 1, location.length());
        if (named.find()) {
            return new FileStamps(
                    Long.parseLong(named.group(1)), Long.parseLong(named.group(2)), Integer.parseInt(named.group(3)));
        }
        long sequence = Objects.requireNonNull(file.dataSequenceNumber(), "a file that no version lists has no stamps");
        return new FileStamps(sequence, sequence, 0);
    }

    /** The stem of a rewritten file's name, which its schema must follow. */
    public String named(String stem) {
        return stem + "-t" + oldest + "_" + newest + "_" + storedBytes;
    }
}
