package io.tidewater.lake.object;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A data file's name says how many of its bytes a copying pass left uncompressed, so that nobody need open it to know. The names
 * of a commit's manifest, and of a version that they {@link #swell}, give their sum. Pure.
 */
public final class RawBytes {
    private static final Pattern IN_NAME = Pattern.compile("-r(\\d{1,18})-[smuv]");

    private RawBytes() {}

    /** The stem of the file's name, which its schema must follow. */
    public static String named(String stem, long rawBytes) {
        return rawBytes == 0 ? stem : stem + "-r" + rawBytes;
    }

    /** What a manifest's or a version's name starts with. */
    public static String prefixed(String keyPrefix, long rawBytes) {
        return rawBytes == 0 ? keyPrefix : keyPrefix + "r" + rawBytes + "-";
    }

    /** Whether files may be over a tenth larger than if all their pages were compressed. */
    public static boolean swell(long rawBytes, long sizeBytes) {
        return 10 * rawBytes > sizeBytes - rawBytes;
    }

    public static long in(String location) {
        Matcher named = IN_NAME.matcher(location).region(location.lastIndexOf('/') + 1, location.length());
        return named.find() ? Long.parseLong(named.group(1)) : 0;
    }
}
