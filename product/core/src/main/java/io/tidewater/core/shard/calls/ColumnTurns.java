package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Of the posts that race for an unused key and bring different columns, lets one go ahead. The others wait, and then find the key
 * used. No row depends on a turn, so turns are not logged (journal/bugs/server/racing-posts-add-columns.md). Runs on the loop.
 */
final class ColumnTurns {
    /** Well within a post's own time, so that one which waits behind a failed rival is still stored. */
    private static final Duration LENGTH = Duration.ofSeconds(20);

    private record Key(String tableId, String key) {}

    private record Turn(int columnsHash, long beganNanos) {}

    private final SequencedMap<Key, Turn> turns = new LinkedHashMap<>();

    /** Fails as {@link ErrorCode#BUSY} while other columns have the turn. */
    void take(String tableId, String key, int columnsHash, long nowNanos) {
        while (!turns.isEmpty() && nowNanos - turns.firstEntry().getValue().beganNanos() > LENGTH.toNanos()) {
            turns.pollFirstEntry();
        }
        Turn turn = turns.computeIfAbsent(new Key(tableId, key), _ -> new Turn(columnsHash, nowNanos));
        if (turn.columnsHash() != columnsHash) {
            throw new TidewaterException(
                    ErrorCode.BUSY, "a post with other columns is under way with this Idempotency-Key");
        }
    }
}
