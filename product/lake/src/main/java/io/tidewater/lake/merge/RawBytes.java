package io.tidewater.lake.merge;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A data file's name says how many of its bytes a copying pass left uncompressed, so that nobody need open it to know. Pure. */
public final class RawBytes {
    private static final Pattern IN_NAME = Pattern.compile("-r(\\d{1,18})-s");

    private RawBytes() {}

    /** The stem of the file's name, which its schema must follow. */
    static String named(String stem, long rawBytes) {
        return rawBytes == 0 ? stem : stem + "-r" + rawBytes;
    }

    public static long in(String location) {
        Matcher named = IN_NAME.matcher(location).region(location.lastIndexOf('/') + 1, location.length());
        return named.find() ? Long.parseLong(named.group(1)) : 0;
    }
}
