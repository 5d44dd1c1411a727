package io.tidewater.core.connection;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.routing.Lanes;
import io.tidewater.protocol.routing.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls of one socket thread's clients on to their owners, over standing connections. It sends each call once,
 * and has no answer of its own but a retry signal: had it sent two copies, a refusal of the second would hide that the
 * first was stored. The caller's rights must have been checked, since the owner sees only this node's.
 */
public final class Relay {
    /**
     * By then a silent owner that is frozen has been replaced. Giving up sooner would have every job dial a node that is
     * only late. Rows cost more to send again, and get longer.
     */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration PATIENCE_WITH_ROWS = Duration.ofSeconds(3);

    private final Relaying node;
    private final Scheduler loop;
    private final Lanes lanes;
    private final Transport peers;
    private final PassedCalls appends;

    /** They share the node's other connections, so that a large reply delays no acknowledgement. */
    private final PassedCalls others;

    /** What has been asked of owners for rows that have yet to come. */
    private final IdentityHashMap<Sender, PassedCalls.Passed> rooms = new IdentityHashMap<>();

    Relay(Relaying node, Scheduler loop, Lanes lanes, Transport peers) {
        this.node = node;
        this.loop = loop;
        this.lanes = lanes;
        this.peers = peers;
        this.appends = new PassedCalls(node, loop, lanes, PATIENCE_WITH_ROWS);
        this.others = new PassedCalls(node, loop, peers, PATIENCE);
    }

    /** Where a call is to be passed, or nothing if this node answers it. From any thread. */
    public @Nullable Route routeOf(Call<?> call) {
        return Frame.isRelayed(call) ? routeOf(((Call.Routed<?>) call).position()) : null;
    }

    public @Nullable Route routeOf(long position) {
        return node.elsewhere(position);
    }

    /** Passes on a call that is no append, from any thread. Cancelling the future abandons it. */
    public CompletableFuture<Reply> pass(Route route, Call<?> call) {
        CompletableFuture<Reply> answer = Futures.pending();
        loop.execute(() -> {
            long position = ((Call.Routed<?>) call).position();
            var passed = others.begin(route, position, isPrompt(call), Sender.of(answer));
            if (passed != null) {
                CompletableFuture<List<Reply>> sent = peers.send(passed.owner(), List.of(call));
                sent.whenCompleteAsync(
                        (replies, thrown) -> {
                            if (thrown == null) {
                                passed.answered(replies.getFirst());
                            } else {
                                passed.failed(TidewaterException.from(thrown));
                            }
                        },
                        loop);
                answer.whenComplete((_, _) -> sent.cancel(false));
            }
        });
        return answer;
    }

    /**
     * Passes on an append, behind its stream's earlier ones. On the loop.
     *
     * @param head the append, whose own rows are ignored
     * @param rows lent until this returns
     */
    public void pass(Route route, Binding binding, Call.Append head, ByteBuffer rows, Sender sender) {
        PassedCalls.Passed asked = rooms.isEmpty() ? null : rooms.remove(sender);
        if (asked == null) {
            var passed = appends.begin(route, binding.position(), !node.waits().mayBeThrottled(head), sender);
            if (passed != null) {
                passed.sent = lanes.send(passed.owner(), head, rows, binding.lane(), passed);
                binding.wentBy(passed.sent == null ? null : passed.sent.hint());
            }
        } else if (asked.sent == null || asked.isOver() || !asked.owner().equals(route.address())) {
            // Rows of this size must not wait here for another grant.
            var lapsed =
                    new TidewaterException(ErrorCode.UNAVAILABLE, "the owner's grant has lapsed: send the batch again");
            asked.giveUp(lapsed);
            sender.answer(Reply.Failure.of(lapsed));
        } else {
            asked.sender = sender;
            asked.sent.deliver(head, rows);
        }
    }

    /**
     * Asks the owner for room, so that rows wait in their job and never here. On the loop.
     *
     * @param over completes once the append has been passed on, or never will be
     * @return completes when there is room, or with the owner's refusal
     */
    public CompletableFuture<@Nullable Reply> ask(
            Route route, Call.Append stream, int bytes, Sender sender, CompletableFuture<?> over) {
        CompletableFuture<Reply> verdict = Futures.pending();
        var passed = appends.begin(route, stream.position(), false, new Sender() {
            @Override
            public void answer(Reply refusal) {
                verdict.complete(refusal);
            }

            @Override
            public boolean hasLeft() {
                return sender.hasLeft();
            }
        });
        if (passed != null) {
            passed.sent = lanes.ask(passed.owner(), stream, bytes, () -> verdict.complete(null), passed);
            rooms.put(sender, passed);
            over.whenCompleteAsync(
                    (_, _) -> {
                        if (rooms.remove(sender) != null) {
                            passed.giveUp(new TidewaterException(ErrorCode.UNAVAILABLE, "the rows never came"));
                        }
                    },
                    loop);
        }
        return verdict;
    }

    /** Whether a healthy owner answers within one write of its log. */
    private static boolean isPrompt(Call<?> call) {
        return call instanceof Call.OpenStream || (call instanceof Call.Seal seal && !seal.trigger());
    }
}
