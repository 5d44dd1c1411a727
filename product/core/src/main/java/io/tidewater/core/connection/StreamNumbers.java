package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.runtime.Binding;
import io.tidewater.protocol.frame.Frame;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The streams to which one connection has given numbers. */
final class StreamNumbers {
    /** A refusal may quote all of a binding, and is kept for as long as the connection lasts. */
    private static final int LONGEST_REFUSAL = 512;

    private static final int BINDING_BYTES = 560;

    /** Enough for most jobs, which then do not depend on what other connections keep. */
    private static final int FREE_BYTES = 22 << 10;

    private final Service service;
    private Budget.@Nullable Share share;
    private long bytes;
    private long chargedUpTo = FREE_BYTES;

    /** For each number a {@link Bound}, or why it could not be bound. */
    private @Nullable Object[] bound = new Object[0];

    static final class Bound {
        private final Call.Append shared;
        final Binding binding;

        /** A deadline after its latest grant of credit. */
        @Nullable
        Long asksDueNanos;

        boolean hasAppended;

        private Bound(Call.Append shared) {
            this.shared = shared;
            this.binding = new Binding(shared);
        }

        Call.Append shared() {
            return shared;
        }

        Call.Append appendOf(Frame.Append frame, byte[] rows) {
            return shared.withBatch(frame.offset(), frame.sequence(), frame.cursor(), rows);
        }
    }

    StreamNumbers(Service service) {
        this.service = service;
    }

    void chargeTo(Budget.Share kept) {
        share = kept;
    }

    /** Charges for the most that it has held. If there is no room, the connection must end: a binding has no reply. */
    boolean fitsInBudget() {
        try {
            if (share != null) {
                share.addBytes(bytes - chargedUpTo);
            }
            chargedUpTo = Math.max(chargedUpTo, bytes);
            return true;
        } catch (TidewaterException noRoom) {
            return false;
        }
    }

    void release() {
        bound = new Object[0];
        if (share != null) {
            share.release();
        }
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
        requireValid(number);
        put(number, new Bound(service.marked(shared)));
    }

    void spoil(int number, Reply.Failure why) {
        requireValid(number);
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

    private void requireValid(int number) {
        if (number < 0 || number >= service.streamNumbers()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "stream numbers end at " + service.streamNumbers());
        }
    }

    private void put(int number, Object value) {
        if (number >= bound.length) {
            bound = Arrays.copyOf(bound, Math.min(service.streamNumbers(), 2 * number + 2));
        }
        bytes += sizeOf(value) - sizeOf(bound[number]);
        bound[number] = value;
    }

    private static long sizeOf(@Nullable Object value) {
        return switch (value) {
            case Bound stream ->
                BINDING_BYTES
                        + 2L * stream.shared.stream().length()
                        + stream.shared.table().toString().length();
            case Reply.Failure why -> BINDING_BYTES + 2L * why.message().length();
            case null, default -> 0;
        };
    }
}
