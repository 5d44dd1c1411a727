package io.tidewater.api.error;

/** Tells a fault of this program from what a network or the other end of a connection can cause. */
public final class Defects {
    private Defects() {}

    /**
     * Goes by the first cause. Libraries report a broken link or bad bytes with a checked exception, an {@link
     * IllegalArgumentException}, or a type of their own, so any other type of the JDK's comes from a mistake.
     */
    public static boolean isDefect(Throwable thrown) {
        Throwable first = thrown;
        while (first.getCause() != null) {
            first = first.getCause();
        }
        return first instanceof Error
                || (first instanceof RuntimeException
                        && !(first instanceof IllegalArgumentException)
                        && first.getClass().getName().startsWith("java.lang."));
    }
}
