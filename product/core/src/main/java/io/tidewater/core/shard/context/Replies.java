package io.tidewater.core.shard.context;

import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.Outcome;

/** Tells a caller what its log record came to. */
public final class Replies {
    private Replies() {}

    public static Reply of(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Done _ -> new Reply.Done();
            case Outcome.Opened opened -> new Reply.Opened(opened.stream());
            case Outcome.Held held -> new Reply.Transaction(held.transaction(), held.table());
            case Outcome.Sealed sealed ->
                new Reply.Sealed(sealed.tableId(), sealed.tablets(), sealed.generation(), null);
            case Outcome.Refused refused -> Reply.Failure.of(refused.code(), refused.message());
        };
    }
}
