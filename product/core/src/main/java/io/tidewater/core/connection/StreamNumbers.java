package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.shard.Binding;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The streams to which one connection has given numbers. */
final class StreamNumbers {
    /** A refusal may quote all of a binding, and is kept outside any budget for as long as the connection lasts. */
    private static final int LONGEST_REFUSAL = 512;

    private final Service service;
    private final Budget budget;

    /** For each number a {@link Bound}, or why it could not be bound. */
    private @Nullable Object[] bound = new Object[0];

    static final class Bound {
        final Binding binding;
        final Budget.Account account;

        /** While appends are being checked on other threads: ends when the newest has been handed to the node. */
        @Nullable
        CompletableFuture<?> lastStart;

        private Bound(Binding binding, Budget.Account account) {
            this.binding = binding;
            this.account = account;
        }
    }

    StreamNumbers(Service service, Budget budget) {
        this.budget = budget;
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
        makeRoomAt(number);
        bound[number] = new Bound(new Binding(shared), budget.open(shared.table()));
    }

    void spoil(int number, Reply.Failure why) {
        String message = why.message();
        makeRoomAt(number);
        bound[number] = message.length() <= LONGEST_REFUSAL
                ? why
                : Reply.Failure.of(why.code(), message.substring(0, LONGEST_REFUSAL) + "...");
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

    void clear() {
        IntStream.range(0, bound.length).forEach(this::makeRoomAt);
    }

    private void makeRoomAt(int number) {
        if (number < 0 || number >= Frame.STREAM_NUMBERS) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "stream numbers end at " + Frame.STREAM_NUMBERS);
        }
        if (number >= bound.length) {
            bound = Arrays.copyOf(bound, Math.min(Frame.STREAM_NUMBERS, 2 * number + 2));
        }
        if (bound[number] instanceof Bound former) {
            former.account.close();
        }
        bound[number] = null;
    }
}
