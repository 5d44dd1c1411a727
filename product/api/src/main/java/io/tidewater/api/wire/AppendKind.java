package io.tidewater.api.wire;

import org.jspecify.annotations.Nullable;

/**
 * The four requests that travel as a {@link Call.Append}. They share that call so that their rows are admitted, checked and relayed
 * alike, and each gives its fields another meaning. Only this type and {@link Call.Append#kind} know those meanings.
 */
public sealed interface AppendKind {
    /**
     * A stream's batch, which may be empty to move only the cursor.
     *
     * @param sequence rises with each batch under one token, so that a late repeat of an empty batch cannot move the cursor back
     * @param cursor is saved with the batch. Without one, the saved cursor stays
     */
    record Batch(
            String stream,
            long token,
            long offset,
            long sequence,
            @Nullable String cursor) implements AppendKind {}

    /** All the rows of a transaction's commit, with its cursor. It goes to the table's home. */
    record Commit(
            String transaction,
            long token,
            long number,
            @Nullable String cursor) implements AppendKind {}

    /**
     * One batch of a staged part. It goes to the table's home.
     *
     * @param holder the token of the only holder who may commit the part, or 0 if any may
     * @param index counts the part's batches from 0
     * @param schemaHash the hash of the schema that the sender means by its id. An accepted loss fences every token, but a part may have none
     */
    record PartBatch(
            String partId,
            long holder,
            long index,
            @Nullable Long schemaHash) implements AppendKind {}

    /**
     * Rows of no stream. With a key they are stored once, at that key's tablet. Without one, any tablet recognises a repeat by its
     * sender and number, for a few minutes. Only a repeat may be in an earlier schema than the table's last.
     *
     * @param sentAtMillis when its first copy was sent, or 0 if that is not known
     * @param clock the id of the owner's {@link Reply.Clock} by which that is told, or 0 for the store's
     */
    record Post(
            String sender,
            long number,
            long sentAtMillis,
            long clock,
            @Nullable String key) implements AppendKind {}
}
