package io.tidewater.core.layout;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The merge that made a data file, as the file's name tells. No merge goes past a cut, so this says which side of every
 * delete the file's rows are on.
 *
 * @param generation the merge's last
 */
public record MergeTag(int tablet, long generation) {
    /** For rows merged in format 1, which are before every cut. */
    public static final MergeTag NONE = new MergeTag(0, 0);

    private static final Pattern IN_KEY = Pattern.compile("-t(\\d{1,3})g(\\d{1,18})[^/]*$");

    public static MergeTag in(String key) {
        Matcher parts = IN_KEY.matcher(key);
        return parts.find() ? new MergeTag(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2))) : NONE;
    }

    /** What the keys of the merge's files start with, given the prefix of its upload. */
    public String after(String keyPrefix) {
        return keyPrefix + "t" + tablet + "g" + generation;
    }

    /** Whether the merge lies before a cut that was made at these generations, one for each tablet. */
    public boolean isBefore(List<Long> cut) {
        return generation <= cut.get(tablet);
    }
}
