package io.tidewater.client.routing;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Which calls may share a request, and what counts as an answer to one. */
final class Requests {
    static final int MAX_CALLS = 5_000;
    static final int MAX_ROW_BYTES = 4 << 20;

    /** A request is answered when its slowest call is, so calls that wait for a merge travel apart. */
    private enum Lane {
        QUICK,
        HOME_WATCH,
        TABLET_WATCH,
        OFFER,

        /** A home's calls to its other tablets. Calls for that home wait for them, and would deadlock beside them. */
        INTENT
    }

    private static final ClassValue<Class<?>> REPLY_TYPES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> call) {
            var declared = (ParameterizedType) call.getGenericInterfaces()[0];
            return (Class<?>) declared.getActualTypeArguments()[0];
        }
    };

    private Requests() {}

    /** Divides one node's calls into requests, keeping their order within each lane. */
    static List<List<Pending>> divide(List<Pending> calls) {
        if (calls.size() == 1) {
            return List.of(calls);
        }
        var lanes = new EnumMap<Lane, List<Pending>>(Lane.class);
        for (Pending pending : calls) {
            lanes.computeIfAbsent(laneOf(pending.call), lane -> new ArrayList<>())
                    .add(pending);
        }
        var requests = new ArrayList<List<Pending>>();
        for (List<Pending> lane : lanes.values()) {
            int start = 0;
            long bytes = 0;
            for (int i = 0; i < lane.size(); i++) {
                int size = lane.get(i).call instanceof Call.Append append ? sizeOf(append) : 0;
                if (i > start
                        && (i - start == MAX_CALLS
                                || bytes + size > mostBytes(lane.get(i - 1).call, lane.get(i).call))) {
                    requests.add(lane.subList(start, i));
                    start = i;
                    bytes = 0;
                }
                bytes += size;
            }
            requests.add(lane.subList(start, lane.size()));
        }
        return requests;
    }

    private static int sizeOf(Call.Append append) {
        return append.rows().length
                + (append.cursor() == null ? 0 : append.cursor().length());
    }

    /** A stream's batches are parted unwillingly, since one that overtakes another has to be sent again. */
    private static int mostBytes(Call<?> before, Call<?> call) {
        return before instanceof Call.Append first
                        && call instanceof Call.Append second
                        && first.stream().equals(second.stream())
                        && first.table().equals(second.table())
                ? Limits.MAX_BATCH_BYTES
                : MAX_ROW_BYTES;
    }

    private static Lane laneOf(Call<?> call) {
        if (call instanceof Call.Watch watch) {
            return watch.tablet() == 0 ? Lane.HOME_WATCH : Lane.TABLET_WATCH;
        }
        if (call instanceof Call.InstallTablet || call instanceof Call.RemoveTablet) {
            return Lane.INTENT;
        }
        return call instanceof Call.Offer ? Lane.OFFER : Lane.QUICK;
    }

    /** How long the call asks the node to hold it. */
    static long waitMillis(Call<?> call) {
        if (call instanceof Call.Watch watch) {
            return watch.waitMillis();
        }
        return call instanceof Call.GetRoutes routes ? routes.waitMillis() : 0;
    }

    /** Sends through a transport that may also fail by throwing. */
    static CompletableFuture<List<Reply>> send(Transport transport, String address, List<Call<?>> calls) {
        try {
            return transport.send(address, calls);
        } catch (RuntimeException thrown) {
            return CompletableFuture.failedFuture(thrown);
        }
    }

    /** Why a finished request holds no answers, or null if it holds one for each call. */
    static @Nullable TidewaterException faultOf(
            String address, int calls, @Nullable List<Reply> replies, @Nullable Throwable thrown) {
        if (thrown != null) {
            return TidewaterException.from(thrown);
        }
        return replies != null && replies.size() == calls
                ? null
                : new TidewaterException(ErrorCode.UNAVAILABLE, address + " sent an incomplete response");
    }

    /** The reply itself, or a failure if it is of a kind that does not answer this call. */
    static Reply checked(Call<?> call, @Nullable Reply reply) {
        if (reply != null
                && (reply instanceof Reply.Failure
                        || REPLY_TYPES.get(call.getClass()).isInstance(reply))) {
            return reply;
        }
        return Reply.Failure.of(
                ErrorCode.INTERNAL, "a node answered " + call.getClass().getSimpleName() + " with " + reply);
    }
}
