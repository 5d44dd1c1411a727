package io.tidewater.store;

import java.io.IOException;

/** The store works, and says no: a permission or the bucket itself is missing. Waiting does not repair that. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    public RefusedException(String message) {
        super(message);
    }
}
