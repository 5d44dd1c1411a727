package io.tidewater.client.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import java.util.EnumSet;
import java.util.Set;

/** What a node may tell a sender about a call that it has sent more than once on the sender's behalf. */
public final class SecondCopy {
    /** These say that one copy of a batch stored nothing, and nothing about an earlier copy. */
    private static final Set<ErrorCode> ABOUT_ONE_COPY = EnumSet.of(
            ErrorCode.STREAM_FENCED, ErrorCode.NO_SUCH_STREAM, ErrorCode.OFFSET_GAP, ErrorCode.OFFSET_OVERLAP);

    private SecondCopy() {}

    /** The sender knows of one copy only, and would take a refusal to mean that the batch is not stored. */
    public static Throwable refusal(Call<?> call, Throwable thrown) {
        var refusal = TidewaterException.from(thrown);
        return call instanceof Call.Append && ABOUT_ONE_COPY.contains(refusal.code())
                ? new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "the batch may be stored, though a second copy of it was refused: " + refusal.getMessage())
                : thrown;
    }
}
