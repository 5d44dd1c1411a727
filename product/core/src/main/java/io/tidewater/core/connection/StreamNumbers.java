package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The streams to which one connection has given numbers. */
final class StreamNumbers {
    /** A refusal may quote all of a binding, and is kept outside any budget for as long as the connection lasts. */
    private static final int LONGEST_REFUSAL = 512;

    private final Service service;

    /** For each number a {@link Bound}, or why it could not be bound. */
    private @Nullable Object[] bound = new Object[0];

    static final class Bound {
        private final Call.Append shared;

        /** Ends when the stream's newest append has been handed to the node. */
        CompletableFuture<?> lastStart = Futures.done();

        private Bound(Call.Append shared) {
            this.shared = shared;
        }

        Call.Append shared() {
            return shared;
        }

        Call.Append complete(Frame.Append frame) {
            return new Call.Append(
                    shared.table(),
                    shared.tableId(),
                    shared.tablet(),
                    shared.stream(),
                    shared.token(),
                    frame.offset(),
                    frame.sequence(),
                    shared.schemaId(),
                    frame.cursor(),
                    shared.format(),
                    frame.rows());
        }
    }

    StreamNumbers(Service service) {
        this.service = service;
    }

    void bind(int number, Call<?> call) {
        if (!(call instanceof Call.Append shared) || shared.rows().length > 0 || shared.cursor() != null) {
            spoil(number, Reply.Failure.of(ErrorCode.BAD_REQUEST, "bind takes an append without rows or a cursor"));
            return;
        }
        try {
            service.check(shared);
        } catch (TidewaterException wrong) {
            spoil(number, Reply.Failure.of(wrong));
            return;
        }
        put(number, new Bound(shared));
    }

    void spoil(int number, Reply.Failure why) {
        String message = why.message();
        put(
                number,
                message.length() <= LONGEST_REFUSAL
                        ? why
                        : Reply.Failure.of(why.code(), message.substring(0, LONGEST_REFUSAL) + "..."));
    }

    /** Throws what was wrong with the number's binding. */
    Bound get(int number) {
        return switch (number < bound.length ? bound[number] : null) {
            case Bound stream -> stream;
            case Reply.Failure why -> throw why.toException();
            case null, default ->
                throw new TidewaterException(ErrorCode.BAD_REQUEST, "no stream has the number " + number);
        };
    }

    private void put(int number, Object value) {
        if (number < 0 || number >= Frame.STREAM_NUMBERS) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "stream numbers end at " + Frame.STREAM_NUMBERS);
        }
        if (number >= bound.length) {
            bound = Arrays.copyOf(bound, Math.min(Frame.STREAM_NUMBERS, 2 * number + 2));
        }
        bound[number] = value;
    }
}
