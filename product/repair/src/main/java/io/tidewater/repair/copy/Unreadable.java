package io.tidewater.repair.copy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.concurrent.CompletableFuture;

/** An object that a table names is missing or damaged. On a running cluster it may only have been replaced. */
public final class Unreadable extends TidewaterException {
    private static final long serialVersionUID = 1;

    private final String key;

    public Unreadable(String key, String message) {
        super(ErrorCode.CORRUPT, message);
        this.key = key;
    }

    public String key() {
        return key;
    }

    /** Throws any other kind of failure. */
    public static Unreadable from(Throwable failure) {
        if (TidewaterException.from(failure) instanceof Unreadable unreadable) {
            return unreadable;
        }
        throw TidewaterException.from(failure);
    }

    /** The same reading of this object, where damage fails as this. */
    public static <T> CompletableFuture<T> ifDamaged(String key, CompletableFuture<T> reading) {
        return reading.exceptionally(failure -> {
            TidewaterException cause = TidewaterException.from(failure);
            throw cause.code() == ErrorCode.CORRUPT ? new Unreadable(key, String.valueOf(cause.getMessage())) : cause;
        });
    }
}
