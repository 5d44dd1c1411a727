package io.tidewater.lake.object;

/**
 * A data file's name says how many of its bytes a copying pass left uncompressed, so that nobody need open it to know. The names
 * of a commit's manifest, and of a version that they {@link #swell}, give their sum. Pure.
 */
public final class RawBytes {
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
        return NameMarks.first(location, "-r", 18, "smuv");
    }
}
