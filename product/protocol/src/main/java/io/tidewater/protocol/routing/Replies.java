package io.tidewater.protocol.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.lang.reflect.ParameterizedType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What counts as an answer to a call. */
final class Replies {
    private static final ClassValue<Class<?>> TYPES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> call) {
            var declared = (ParameterizedType) call.getGenericInterfaces()[0];
            return (Class<?>) declared.getActualTypeArguments()[0];
        }
    };

    private Replies() {}

    /** Sends through a transport that may also fail by throwing. */
    static CompletableFuture<List<Reply>> ask(Transport transport, String address, Call<?> call) {
        try {
            return transport.send(address, List.of(call));
        } catch (RuntimeException thrown) {
            return CompletableFuture.failedFuture(thrown);
        }
    }

    /** The one reply, or a failure if there is none or it is of a kind that does not answer this call. */
    static Reply checked(Call<?> call, @Nullable List<Reply> replies) {
        if (replies == null || replies.size() != 1) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE, "a node sent an incomplete response");
        }
        Reply reply = replies.get(0);
        return reply instanceof Reply.Failure || TYPES.get(call.getClass()).isInstance(reply)
                ? reply
                : Reply.Failure.of(
                        ErrorCode.INTERNAL, "a node answered " + call.getClass().getSimpleName() + " with " + reply);
    }
}
