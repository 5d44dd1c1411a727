package io.tidewater.server.access;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who asks to change a table's definition or to remove its data, and how that ends. The first line is written before the
 * call goes on, so that a node that dies cannot leave a change without one.
 */
public final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    /** A longer call is cut in its middle. */
    private static final int KEPT_AT_EACH_END = 1_000;

    private static final Pattern LINE_BREAKING = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

    private AuditLog() {}

    /** Gives the future of {@code send}, which may also refuse by throwing. */
    public static <F extends CompletableFuture<? extends Reply>> F around(Call<?> call, Grant grant, Supplier<F> send) {
        if (call instanceof Call.BringColumns bring) {
            // A writer asks about every batch with an unknown column, so only what may have changed the table is
            // logged.
            F reply = send.get();
            var _ = reply.thenAccept(answer -> {
                if (answer instanceof Reply.Table table
                        && table.definition().rules().gainsColumns()
                        && table.definition().schemaId() > bring.schemaId()) {
                    LOG.info(
                            "{} brought {} the columns {}",
                            grant.bearer(),
                            bring.table(),
                            oneLine(bring.columns().toString()));
                }
            });
            return reply;
        }
        if (!isLogged(call)) {
            return send.get();
        }
        String asked = oneLine(Wire.JSON.valueToTree(call).toString());
        LOG.info("{} asks for {}", grant.bearer(), asked);
        BiConsumer<@Nullable Reply, @Nullable Throwable> ended =
                (reply, thrown) -> LOG.info("{} asked for {}: {}", grant.bearer(), asked, outcome(reply, thrown));
        try {
            F reply = send.get();
            var _ = reply.whenComplete(ended);
            return reply;
        } catch (RuntimeException refused) {
            ended.accept(null, refused);
            throw refused;
        }
    }

    private static boolean isLogged(Call<?> call) {
        return switch (call) {
            case Call.ChangeTable change -> !change.dryRun();
            case Call.CreateTable create ->
                create.rules() != null && create.rules().retention() != null;
            case Call.CommitParts commit -> commit.replace() != null;
            case Call.SetDefaultRetention _,
                    Call.LimitNamespace _,
                    Call.DropTable _,
                    Call.BeginDelete _,
                    Call.DeleteRows _ -> true;
            default -> false;
        };
    }

    private static String outcome(@Nullable Reply reply, @Nullable Throwable thrown) {
        if (thrown instanceof CancellationException) {
            return "the caller left before the outcome was known";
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
