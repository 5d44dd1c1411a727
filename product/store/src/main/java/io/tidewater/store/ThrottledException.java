package io.tidewater.store;

import org.jspecify.annotations.Nullable;

/** How a {@link Bucket} request fails when the store asks for a lower request rate (503 SlowDown, or 429). */
public final class ThrottledException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ThrottledException() {
        // Thousands arrive in a burst, and their stack says nothing.
        super("the store asked to slow down", null, false, false);
    }

    /** Whether a request failed for this reason, which says nothing of who sent it. */
    public static boolean caused(@Nullable Throwable failure) {
        return failure != null && (failure instanceof ThrottledException || caused(failure.getCause()));
    }
}
