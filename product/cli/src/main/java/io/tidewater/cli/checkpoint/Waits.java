package io.tidewater.cli.checkpoint;

import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.client.checkpoint.CheckpointListener;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the latest reason why each table's checkpoint waits, and shows it. */
public final class Waits implements CheckpointListener {
    /** A log, unlike a terminal, keeps every line. */
    private static final Duration BETWEEN_LOG_LINES = Duration.ofSeconds(5);

    private final Terminal terminal;
    private final Map<TableName, String> reasons = new ConcurrentHashMap<>();
    private String logged = "";
    private Duration nextLogLine = Duration.ofSeconds(2);

    Waits(Terminal terminal) {
        this.terminal = terminal;
    }

    /** Finishes the sentence "The tablet is ...". */
    public static String describe(Reply.Progress progress) {
        String state = switch (progress.state()) {
            case QUEUED -> "queued behind " + Words.counted(progress.place(), "tablet");
            case RUNNING -> "merging";
            case COMMITTING -> "uploading and committing";
            case FAILING -> "failing to merge";
            case DONE -> "merged";
        };
        return progress.cause() == null ? state : state + ": " + progress.cause();
    }

    @Override
    public void sealed(Ticket ticket) {
        reasons.put(ticket.table(), "sealed, and waiting for its merge");
    }

    @Override
    public void progressed(TableName table, int tablet, Reply.Progress progress) {
        reasons.put(table, describe(progress));
    }

    @Override
    public void retrying(TableName table, int tablet, TidewaterException cause) {
        String state = cause.code() == ErrorCode.MOVED ? "changing owner" : "being retried";
        reasons.put(table, state + ": " + cause.getMessage());
    }

    String describe(List<TableName> unfinished) {
        TableName first = unfinished.getFirst();
        String others =
                unfinished.size() == 1 ? "" : " (" + Words.counted(unfinished.size() - 1, "more table") + " to go)";
        return first + " is " + reasons.getOrDefault(first, "waiting for its owner to seal it") + others;
    }

    void show(List<TableName> unfinished, Duration waited) {
        if (unfinished.isEmpty()) {
            return;
        }
        String reason = describe(unfinished);
        String line = Units.duration(waited) + ": " + reason;
        if (terminal.watched().err()) {
            terminal.progress(line);
        } else if (!reason.equals(logged) && waited.compareTo(nextLogLine) >= 0) {
            terminal.note(line);
            logged = reason;
            nextLogLine = waited.plus(BETWEEN_LOG_LINES);
        }
    }
}
