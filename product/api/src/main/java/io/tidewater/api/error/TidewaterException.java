package io.tidewater.api.error;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable code and a sentence that names the cause. */
public class TidewaterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public TidewaterException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public TidewaterException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public ErrorCode code() {
        return code;
    }

    /** Unwraps what a future threw. Anything without a code of its own becomes {@link ErrorCode#INTERNAL}. */
    public static TidewaterException from(Throwable thrown) {
        Throwable cause = thrown;
        while ((cause instanceof CompletionException || cause instanceof ExecutionException)
                && cause.getCause() != null) {
            cause = cause.getCause();
        }
        return cause instanceof TidewaterException known
                ? known
                : new TidewaterException(ErrorCode.INTERNAL, cause.toString(), cause);
    }
}
