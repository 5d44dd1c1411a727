package io.tidewater.core.connection;

import io.tidewater.core.memory.Budget;
import io.tidewater.protocol.frame.IdTable;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection's unanswered calls, by their ids. Each is charged to a budget or to the connection's allowance until it is dropped. */
final class OpenCalls {
    /** The order in which a client usually sends them. */
    private static final Comparator<OpenCall> BY_ID = Comparator.comparingInt(OpenCall::id);

    private final Session session;
    private final Allowance allowance;
    private final Consumer<OpenCall> onDrop;
    private final IdTable<OpenCall> byId = new IdTable<>();
    private @Nullable AppendCount appendCount;
    private @Nullable Object token;

    OpenCalls(Session session, Allowance allowance, Consumer<OpenCall> onDrop) {
        this.session = session;
        this.allowance = allowance;
        this.onDrop = onDrop;
    }

    void chargeTo(Object sender, Budget bindings) {
        token = sender;
        appendCount = new AppendCount(bindings, sender);
    }

    /** An empty share of the budget, in the name of this connection and its token. */
    Budget.Share shareOf(Budget budget) {
        return budget.shareOf(session).from(token);
    }

    @Nullable
    OpenCall get(int id) {
        return byId.get(id);
    }

    int size() {
        return byId.size();
    }

    List<OpenCall> lateAt(long now) {
        return byId.values().stream()
                .filter(call -> call.isLate(now))
                .sorted(BY_ID)
                .toList();
    }

    /** Opens a call that is charged to nothing. It replaces any other of that id. */
    OpenCall open(int id) {
        drop(byId.get(id));
        var call = new OpenCall(session, id);
        call.dueNanos = session.heardNanos() + Session.DEADLINE_NANOS;
        byId.add(call);
        return call;
    }

    /** Opens a call that holds these bytes of a budget. If there is no room it throws, and the caller must drop the call. */
    OpenCall openWithin(int id, Budget.Share share, int bytes) {
        OpenCall call = open(id);
        call.share = share;
        share.addCalls(1);
        share.addBytes(bytes);
        call.bytes = bytes;
        return call;
    }

    /** Opens an append, which takes these bytes of the allowance. It throws in the same way. */
    OpenCall openAppend(int id, int allowedBytes) {
        OpenCall call = open(id);
        if (appendCount != null) {
            appendCount.add();
            call.counted = true;
        }
        call.allowedBytes = allowedBytes;
        allowance.take(allowedBytes);
        return call;
    }

    /** Forgets the call, gives back what it holds, and abandons its work. */
    void drop(@Nullable OpenCall call) {
        if (call == null) {
            return;
        }
        call.dropped = true;
        byId.remove(call);
        allowance.giveBack(call.allowedBytes);
        if (call.share != null) {
            call.share.release();
        }
        if (call.counted && appendCount != null) {
            appendCount.remove();
        }
        call.endCredit();
        onDrop.accept(call);
        if (call.reply != null && !call.reply.isDone()) {
            call.reply.cancel(false);
        }
    }

    void dropAll() {
        byId.values().stream().sorted(BY_ID).forEach(this::drop);
    }
}
