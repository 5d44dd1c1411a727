package io.tidewater.blob.disk;

/** S3 sorts keys by their UTF-8 bytes. Java's own order differs: it puts surrogate pairs below U+E000 to U+FFFF. */
public final class KeyOrder {
    private static final String HIGHEST = Character.toString(Character.MAX_CODE_POINT);

    private KeyOrder() {}

    public static int compare(String one, String other) {
        for (int i = 0, end = Math.min(one.length(), other.length()); i < end; i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return Integer.compare(one.codePointAt(i), other.codePointAt(i));
            }
        }
        return Integer.compare(one.length(), other.length());
    }

    /** Sorts after the keys that start with the prefix, and before all later ones. */
    public static String endOf(String prefix) {
        return prefix + HIGHEST;
    }
}
