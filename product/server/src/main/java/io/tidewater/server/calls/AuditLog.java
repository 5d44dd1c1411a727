package io.tidewater.server.calls;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.server.access.Grant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who asks for each {@link Call.Audited} call, and how it ends. The first line is written before the call is sent
 * on, so that a node that dies cannot leave a change without one.
 */
final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    /** A long action is cut in its middle, since a new column is at the end of a schema. */
    private static final int KEPT_AT_EACH_END = 1_000;

    private static final Pattern LINE_BREAKING = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

    private AuditLog() {}

    /** Gives the future of {@code send}, which may also refuse by throwing. */
    static <F extends CompletableFuture<? extends Reply>> F around(Call<?> call, Grant grant, Supplier<F> send) {
        if (call instanceof Call.BringColumns bring) {
            F reply = send.get();
            reply.whenComplete((answer, thrown) -> brought(bring, grant, answer, thrown));
            return reply;
        }
        if (!(call instanceof Call.Audited audited)) {
            return send.get();
        }
        String who = grant.who();
        String action = oneLine(audited.action());
        LOG.info("{} asks to {}", who, action);
        BiConsumer<@Nullable Reply, @Nullable Throwable> ended =
                (reply, thrown) -> LOG.info("{} asked to {}: {}", who, action, outcome(reply, thrown));
        try {
            F reply = send.get();
            reply.whenComplete(ended);
            return reply;
        } catch (RuntimeException refused) {
            ended.accept(null, refused);
            throw refused;
        }
    }

    /** A writer asks about every batch that has an unknown column, so only what may have changed the table is logged. */
    private static void brought(
            Call.BringColumns call, Grant grant, @Nullable Reply reply, @Nullable Throwable thrown) {
        boolean mayHaveAdded = reply instanceof Reply.Columns(var table)
                ? table.autoColumns()
                : thrown instanceof CancellationException
                        || (thrown != null
                                && TidewaterException.from(thrown).code().retryable());
        if (mayHaveAdded) {
            String action = oneLine("give " + call.table() + " the columns (" + call.columns() + ")");
            LOG.info("{} asked to {}: {}", grant.who(), action, outcome(reply, thrown));
        }
    }

    private static String outcome(@Nullable Reply reply, @Nullable Throwable thrown) {
        if (thrown instanceof CancellationException) {
            return "the caller left before the outcome was known";
        }
        if (reply instanceof Reply.Deleted deleted) {
            return deleted.rows() + (deleted.done() ? " rows, done" : " rows so far");
        }
        return (thrown == null ? reply : Reply.Failure.of(thrown)) instanceof Reply.Failure failure
                ? failure.code().wireName() + ", " + oneLine(failure.message())
                : "done";
    }

    /** Names and filters are the caller's text, which must not pass for another line of the log. */
    private static String oneLine(String text) {
        String shown = text.length() <= 2 * KEPT_AT_EACH_END
                ? text
                : text.substring(0, KEPT_AT_EACH_END) + " ... " + text.substring(text.length() - KEPT_AT_EACH_END);
        return LINE_BREAKING.matcher(shown).replaceAll(" ");
    }
}
