package io.tidewater.store;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An object that had to exist does not. That is damage, unless the reader's knowledge of it was out of date. */
public final class MissingObjectException extends TidewaterException {
    private static final long serialVersionUID = 1;

    private final String key;

    public MissingObjectException(String key, String location) {
        super(ErrorCode.CORRUPT, "the object " + location + " is missing");
        this.key = key;
    }

    /** The key whose absence caused this failure, if that is what did. */
    public static Optional<String> keyBehind(@Nullable Throwable failure) {
        return switch (failure) {
            case null -> Optional.empty();
            case MissingObjectException missing -> Optional.of(missing.key);
            default -> keyBehind(failure.getCause());
        };
    }
}
