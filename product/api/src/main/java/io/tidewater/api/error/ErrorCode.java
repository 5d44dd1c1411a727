package io.tidewater.api.error;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a request failed. The lower-case names are stable and the same in every client. */
public enum ErrorCode {
    /** The request is malformed or contradicts itself. */
    BAD_REQUEST(400, Remedy.FIX_REQUEST),
    /** A batch does not fit its table's schema. The stream's offset has not moved. */
    BAD_ROWS(400, Remedy.FIX_REQUEST),
    /** The request is past a stated limit. */
    LIMIT_EXCEEDED(413, Remedy.FIX_REQUEST),
    UNAUTHENTICATED(401, Remedy.FIX_REQUEST),
    FORBIDDEN(403, Remedy.FIX_REQUEST),
    /** No table has this name, or the table with this id was dropped. */
    NO_SUCH_TABLE(404, Remedy.FIX_REQUEST),
    NO_SUCH_STREAM(404, Remedy.FIX_REQUEST),
    /** The name was never opened, or has been deleted with all that was known of its commits. */
    NO_SUCH_TRANSACTION(404, Remedy.FIX_REQUEST),
    NO_SUCH_JOB(404, Remedy.FIX_REQUEST),
    /** A commit names a part that is not staged, or not any more. */
    NO_SUCH_PART(404, Remedy.FIX_REQUEST),
    TABLE_EXISTS(409, Remedy.FIX_REQUEST),
    /** The schema changed after the caller read it. */
    SCHEMA_CONFLICT(409, Remedy.FIX_REQUEST),
    /** Another writer has opened the stream, or holds it with a higher writer epoch. */
    STREAM_FENCED(409, Remedy.FIX_REQUEST),
    /** Another holder has opened the transaction's name. This commit is not stored, and never will be. */
    TRANSACTION_FENCED(409, Remedy.FIX_REQUEST),
    /** A commit's number is not the next, and it is no repeat of the last. */
    COMMIT_CONFLICT(409, Remedy.FIX_REQUEST),
    /**
     * This copy of a write changed nothing, and the node cannot tell whether an earlier one did. Sending it again will not settle
     * that: read the cursor, the offset or the rules.
     */
    COMMIT_FORGOTTEN(410, Remedy.FIX_REQUEST),
    /** The batch starts beyond the stream's next offset. */
    OFFSET_GAP(409, Remedy.FIX_REQUEST),
    /** The batch starts below the stream's next offset and ends above it. */
    OFFSET_OVERLAP(409, Remedy.FIX_REQUEST),
    /** The table has other rows under this post's key. */
    KEY_REUSED(422, Remedy.FIX_REQUEST),
    /** The tablet can remember no more posts until some expire, which takes longer than a node may hold a request. */
    TOO_MANY_KEYS(429, Remedy.FIX_REQUEST),
    /** The ticket names generations that were never sealed, or the delete is one that the table does not remember. */
    BAD_TICKET(400, Remedy.FIX_REQUEST),
    /** The position is not one that leads up to the receipt: it is another table's, later, or undone by a restore. */
    BAD_POSITION(400, Remedy.FIX_REQUEST),
    /** A commit has replaced rows since the position, and the reader has not said that it expects that. */
    ROWS_REPLACED(409, Remedy.FIX_REQUEST),
    /** The rows that a commit would replace are no longer those that its job read. The commit is not stored. */
    ROWS_CHANGED(409, Remedy.FIX_REQUEST),
    /** An output does not hold exactly the commits that its job has made to it, so going on would skip or double rows. */
    OUTPUT_CHANGED(409, Remedy.FIX_REQUEST),
    /** A queue or the backlog is full. */
    BUSY(429, Remedy.WAIT),
    /** The node is taking the shard over. It may never finish, and another node may have. */
    REPLAYING(503, Remedy.FIND_OWNER),
    /** The node does not own the shard. A write that was under way may have been stored: send it again unchanged. */
    MOVED(421, Remedy.FIND_OWNER),
    /** A node or the store did not answer. The outcome is unknown: send the request again unchanged. */
    UNAVAILABLE(503, Remedy.FIND_OWNER),
    /** A stored object is damaged, missing, or in a newer format. */
    CORRUPT(500, Remedy.CALL_OPERATOR),
    INTERNAL(500, Remedy.CALL_OPERATOR);

    /** What the caller does next. */
    public enum Remedy {
        FIX_REQUEST,
        WAIT,
        FIND_OWNER,
        CALL_OPERATOR
    }

    private final int httpStatus;
    private final Remedy remedy;

    ErrorCode(int httpStatus, Remedy remedy) {
        this.httpStatus = httpStatus;
        this.remedy = remedy;
    }

    public int httpStatus() {
        return httpStatus;
    }

    public Remedy remedy() {
        return remedy;
    }

    public boolean retryable() {
        return remedy == Remedy.WAIT || remedy == Remedy.FIND_OWNER;
    }

    @JsonValue
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
