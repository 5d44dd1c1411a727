package io.tidewater.server.access;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who asks to change a table's definition or to remove its data, and how that ends. The first line is written before the
 * call goes on, so that a node that dies cannot leave a change without one.
 */
public final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    /** A longer field is cut in its middle. */
    private static final int KEPT_AT_EACH_END = 1_000;

    private static final Pattern LINE_BREAKING = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

    private static final Pattern NAME_OR_VALUE =
            Pattern.compile("(\"[^\"]*\"|[\\p{L}_][\\p{L}\\d_]*)|'[^']*'?|\\d[\\w.]*");

    private AuditLog() {}

    /** Gives the future of {@code send}, which may also refuse by throwing. */
    public static <F extends CompletableFuture<? extends Reply>> F around(Call<?> call, Grant grant, Supplier<F> send) {
        if (call instanceof Call.CommitIfUnchanged checked) {
            return around(checked.commit(), grant, send);
        }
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
        ObjectNode fields = Wire.JSON.valueToTree(call);
        List<String> filters =
                Stream.of("where", "replace").filter(fields::hasNonNull).toList();
        filters.forEach(name -> fields.put(name, shapeOf(fields.get(name).asText())));
        // Each is cut by itself, so that a long field cannot hide another.
        String asked = fields.properties().stream()
                .map(field -> oneLine("\"" + field.getKey() + "\":" + field.getValue()))
                .collect(Collectors.joining(",", "{", "}"));
        LOG.info("{} asks for {}", grant.bearer(), asked);
        BiConsumer<@Nullable Reply, @Nullable Throwable> ended = (reply, thrown) ->
                LOG.info("{} asked for {}: {}", grant.bearer(), asked, outcome(reply, thrown, filters.isEmpty()));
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
                    Call.PublishEveryMerge _,
                    Call.DropTable _,
                    Call.BeginDelete _,
                    Call.DeleteRows _ -> true;
            default -> false;
        };
    }

    /** A filter's values may name the customer whom it erases. */
    private static String shapeOf(String filter) {
        return NAME_OR_VALUE
                .matcher(filter)
                .replaceAll(found -> found.group(1) == null ? "?" : "$1")
                .replaceAll("\\p{javaWhitespace}+", " ");
    }

    /** @param explained false where the message may quote a filter */
    private static String outcome(@Nullable Reply reply, @Nullable Throwable thrown, boolean explained) {
        if (thrown instanceof CancellationException) {
            return "the caller left before the outcome was known";
        }
        return (thrown == null ? reply : Reply.Failure.of(thrown)) instanceof Reply.Failure failure
                ? failure.code().wireName() + (explained ? ", " + oneLine(failure.message()) : "")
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
