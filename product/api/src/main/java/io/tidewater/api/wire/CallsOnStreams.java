package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.KeyState;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.CommittedState;
import io.tidewater.api.transaction.TransactionState;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The calls that append rows, and manage the streams that they come through. Name them through {@link Call}. */
public interface CallsOnStreams {
    /**
     * Opens a stream and fences its previous writer.
     *
     * @param writer drawn at random for each open, so that a repeat of this call fences nobody
     * @param epoch the open is refused if the stream has seen a higher one; 0 for none
     * @param replaces the token of the only writer that it may fence, or 0 for none. Without it, any writer
     */
    @JsonTypeName("open_stream")
    record OpenStream(
            TableName table,
            String tableId,
            int tablet,
            String stream,
            String writer,
            long epoch,
            @Nullable Long replaces)
            implements Call.ToTablet<Reply.Opened> {
        public OpenStream(TableName table, String tableId, int tablet, String stream, String writer, long epoch) {
            this(table, tableId, tablet, stream, writer, epoch, null);
        }

        public OpenStream replacing(long token) {
            return new OpenStream(table, tableId, tablet, stream, writer, epoch, token);
        }
    }

    /**
     * Asks what a tablet knows of a post's key, or of a post without one. It stores nothing.
     *
     * @param columnsHash of the columns that the post is about to add. For a while, another for the same unused key gets {@code busy}
     */
    @JsonTypeName("find_key")
    record FindKey(
            TableName table,
            String tableId,
            int tablet,
            @Nullable String key,
            @Nullable Integer columnsHash) implements Call.ToTablet<Reply.Key> {}

    @JsonTypeName("list_streams")
    record ListStreams(TableName table, String tableId, int tablet) implements Call.ToTablet<Reply.Streams> {}

    @JsonTypeName("delete_stream")
    record DeleteStream(TableName table, String tableId, int tablet, String stream, long token)
            implements Call.ToTablet<Reply.Done> {}

    /**
     * Appends one atomic batch of rows. The fields are named for a stream's batch, and {@link #kind} reads them for what they mean in
     * this call. Appends to a stream that share a request are logged in order.
     *
     * @param purpose absent for a stream's batch
     * @param bearer names the access token that it came with, so that the owner can share a table's room among tokens. The node
     *     that receives it sets this, whatever a client has sent
     */
    @JsonTypeName("append")
    record Append(
            TableName table,
            String tableId,
            int tablet,
            String stream,
            long token,
            long offset,
            long sequence,
            int schemaId,
            @Nullable String cursor,
            RowFormat format,
            byte[] rows,
            @Nullable Purpose purpose,
            @Nullable Long schemaHash,
            @Nullable String bearer)
            implements Call.ToTablet<Reply.Appended> {
        /** Says on the wire which {@link AppendKind} this is. */
        public enum Purpose {
            COMMIT,
            PART,
            POST;

            @JsonValue
            public String wireName() {
                return name().toLowerCase(Locale.ROOT);
            }
        }

        /** As a client sends it. */
        public Append(
                TableName table,
                String tableId,
                int tablet,
                String stream,
                long token,
                long offset,
                long sequence,
                int schemaId,
                @Nullable String cursor,
                RowFormat format,
                byte[] rows,
                @Nullable Purpose purpose,
                @Nullable Long schemaHash) {
            this(
                    table,
                    tableId,
                    tablet,
                    stream,
                    token,
                    offset,
                    sequence,
                    schemaId,
                    cursor,
                    format,
                    rows,
                    purpose,
                    schemaHash,
                    null);
        }

        /** A stream's batch. */
        public Append(
                TableName table,
                String tableId,
                int tablet,
                String stream,
                long token,
                long offset,
                long sequence,
                int schemaId,
                @Nullable String cursor,
                RowFormat format,
                byte[] rows) {
            this(table, tableId, tablet, stream, token, offset, sequence, schemaId, cursor, format, rows, null, null);
        }

        public static Append of(
                TableName table,
                String tableId,
                int tablet,
                AppendKind kind,
                int schemaId,
                RowFormat format,
                byte[] rows) {
            if (kind instanceof AppendKind.Commit commit) {
                return new Append(
                        table,
                        tableId,
                        tablet,
                        commit.transaction(),
                        commit.token(),
                        0,
                        commit.number(),
                        schemaId,
                        commit.cursor(),
                        format,
                        rows,
                        Purpose.COMMIT,
                        null);
            }
            if (kind instanceof AppendKind.PartBatch part) {
                return new Append(
                        table,
                        tableId,
                        tablet,
                        part.partId(),
                        part.holder(),
                        0,
                        part.index(),
                        schemaId,
                        null,
                        format,
                        rows,
                        Purpose.PART,
                        part.schemaHash());
            }
            if (kind instanceof AppendKind.Post post) {
                return new Append(
                        table,
                        tableId,
                        tablet,
                        post.sender(),
                        post.clock(),
                        post.sentAtMillis(),
                        post.number(),
                        schemaId,
                        post.key(),
                        format,
                        rows,
                        Purpose.POST,
                        null);
            }
            var batch = (AppendKind.Batch) kind;
            return new Append(
                    table,
                    tableId,
                    tablet,
                    batch.stream(),
                    batch.token(),
                    batch.offset(),
                    batch.sequence(),
                    schemaId,
                    batch.cursor(),
                    format,
                    rows);
        }

        /** Which request this is. The inverse of {@link #of}. */
        public AppendKind kind() {
            if (purpose == null) {
                return new AppendKind.Batch(stream, token, offset, sequence, cursor);
            }
            return switch (purpose) {
                case COMMIT -> new AppendKind.Commit(stream, token, sequence, cursor);
                case PART -> new AppendKind.PartBatch(stream, token, sequence, schemaHash);
                case POST -> new AppendKind.Post(stream, sequence, offset, token, cursor);
            };
        }

        /** The same text or Arrow rows, to be read by another schema's names. */
        public Append inSchema(int other) {
            return new Append(
                    table, tableId, tablet, stream, token, offset, sequence, other, cursor, format, rows, purpose, null,
                    bearer);
        }

        /** Another batch of the same writer, schema and format. */
        public Append withBatch(long newOffset, long newSequence, @Nullable String newCursor, byte[] newRows) {
            return new Append(
                    table,
                    tableId,
                    tablet,
                    stream,
                    token,
                    newOffset,
                    newSequence,
                    schemaId,
                    newCursor,
                    format,
                    newRows,
                    purpose,
                    schemaHash,
                    bearer);
        }

        public Append sentBy(@Nullable String other) {
            return Objects.equals(bearer, other)
                    ? this
                    : new Append(
                            table,
                            tableId,
                            tablet,
                            stream,
                            token,
                            offset,
                            sequence,
                            schemaId,
                            cursor,
                            format,
                            rows,
                            purpose,
                            schemaHash,
                            other);
        }
    }

    /**
     * Gives a tablet the streams, transactions and keys of the table that it is being restored from. It is refused, and changes nothing, if
     * one of those names has been opened here or has been given a later state. Tokens are not taken over.
     *
     * @param stoppedTransactions the names of those that were stopped after a loss. A stopped stream has the highest epoch
     * @param committed the batches of recent parts
     */
    @JsonTypeName("adopt_writers")
    record AdoptWriters(
            TableName table,
            String tableId,
            int tablet,
            List<StreamState> streams,
            List<TransactionState> transactions,
            List<String> stoppedTransactions,
            @Nullable List<KeyState> keys,
            @Nullable List<CommittedState> committed)
            implements Call.ToTablet<Reply.Done> {}

    /**
     * Asks any node to fit rows to a schema by the value rules, for a client that has no copy of them. Nothing is stored.
     *
     * @param table where the rows are bound, which the caller must be allowed to write
     * @param tagged the rows are tagged JSON, not an Arrow stream
     * @param setAside reads on past a row that does not fit
     * @param unrounded if fitting rounds a number to a float, the reply has every float as a double, with its digits
     * @param findColumns if the rows have columns that the schema lacks, the reply has only those
     * @param declared the program itself gave Arrow, whose text is no number if that would lose its leading zeros
     * @param cutNanoseconds a time is cut to microseconds instead of being refused
     * @param gainedIds the schema's doubles that writers brought, which refuse to round
     */
    @JsonTypeName("convert_rows")
    record ConvertRows(
            TableName table,
            Schema schema,
            boolean tagged,
            boolean setAside,
            boolean unrounded,
            byte[] rows,
            boolean findColumns,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean declared,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cutNanoseconds,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Integer> gainedIds)
            implements Call<Reply.Converted> {}
}
