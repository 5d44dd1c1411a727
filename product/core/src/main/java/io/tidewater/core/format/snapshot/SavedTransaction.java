package io.tidewater.core.format.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.core.format.Since;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a table's home remembers under one transaction name.
 *
 * @param token the holder's, or 0 if there is none
 * @param commits the number of the last commit
 * @param committers the latest holders that committed, oldest first. A holder whose reply was lost learns its outcome here
 * @param forgottenThrough commits through this one were made by holders that are no longer listed
 * @param stopped the table has lost rows that the cursor may count, so the name cannot be opened
 * @param contents of those committers' commits that had parts
 */
public record SavedTransaction(
        String name,
        long token,
        long commits,
        long rows,
        @Nullable String cursor,
        List<PastCommitter> committers,
        long forgottenThrough,
        boolean stopped,
        @Since(4) @Nullable List<CommitContents> contents) {
    public SavedTransaction {
        // An absent list is read as an empty one, which level 3 may not write.
        contents = contents == null || contents.isEmpty() ? null : contents;
    }

    public SavedTransaction(
            String name,
            long token,
            long commits,
            long rows,
            @Nullable String cursor,
            List<PastCommitter> committers,
            long forgottenThrough,
            boolean stopped) {
        this(name, token, commits, rows, cursor, committers, forgottenThrough, stopped, null);
    }

    /**
     * Tells a repeat of a commit from another one with its number.
     *
     * @param schemaId that of the rows in the commit's record, or {@link #OF_PARTS} if it has none
     * @param hash of those rows' values, or of the parts' names and the filter that they replace by
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"schema_id", "hash"})
    public record CommitDigest(int schemaId, long hash) {
        private static final int OF_PARTS = -1;

        /** Of a commit that has only a cursor. */
        public static final CommitDigest EMPTY = of(List.of(), null);

        public static CommitDigest of(List<Part> parts, @Nullable Long replaces) {
            return new CommitDigest(
                    OF_PARTS,
                    Objects.requireNonNullElse(replaces, 0L)
                            + parts.stream()
                                    .mapToLong(part -> UUID.nameUUIDFromBytes(
                                                    part.toString().getBytes(UTF_8))
                                            .getMostSignificantBits())
                                    .sum());
        }

        public boolean namesParts() {
            return schemaId == OF_PARTS;
        }
    }

    /** A holder, and the last commit that it made. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"token", "number", "at_millis", "digest", "cursor_hash"})
    public record PastCommitter(long token, long number, long atMillis, CommitDigest digest, long cursorHash) {}

    public static SavedTransaction unused(String name) {
        return new SavedTransaction(name, 0, 0, 0, null, List.of(), 0, false);
    }

    public SavedTransaction heldBy(long holder) {
        return new SavedTransaction(
                name, holder, commits, rows, cursor, committers, forgottenThrough, stopped, contents);
    }

    public @Nullable CommitContents contentsOf(long number) {
        return contents == null
                ? null
                : contents.stream()
                        .filter(each -> each.number() == number)
                        .findFirst()
                        .orElse(null);
    }

    /** For a table that has lost rows. Nothing says whose they were. */
    public SavedTransaction stoppedIfItHasRows() {
        return rows == 0 ? this : asStopped();
    }

    public SavedTransaction asStopped() {
        return new SavedTransaction(name, 0, commits, rows, cursor, List.of(), commits, true);
    }

    public TransactionState state() {
        return new TransactionState(name, token, commits, rows, cursor);
    }
}
