package io.tidewater.core.format.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command in a shard's log. Whether it is valid is decided when it is applied, by the owner and by every replay
 * alike, so nobody has to reason about records that are still in flight.
 *
 * <p>A field named {@code upload} is the number, within the record's own epoch, of the objects that it introduces.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
@JsonSubTypes({
    @JsonSubTypes.Type(value = LogRecord.Claim.class, name = "claim"),
    @JsonSubTypes.Type(value = LogRecord.Split.class, name = "split"),
    @JsonSubTypes.Type(value = LogRecord.Creating.class, name = "creating"),
    @JsonSubTypes.Type(value = LogRecord.Create.class, name = "create"),
    @JsonSubTypes.Type(value = LogRecord.Install.class, name = "install"),
    @JsonSubTypes.Type(value = LogRecord.Reinstall.class, name = "reinstall"),
    @JsonSubTypes.Type(value = LogRecord.Remove.class, name = "remove"),
    @JsonSubTypes.Type(value = LogRecord.Installed.class, name = "installed"),
    @JsonSubTypes.Type(value = LogRecord.Drop.class, name = "drop"),
    @JsonSubTypes.Type(value = LogRecord.Open.class, name = "open"),
    @JsonSubTypes.Type(value = LogRecord.Delete.class, name = "delete"),
    @JsonSubTypes.Type(value = LogRecord.Append.class, name = "append"),
    @JsonSubTypes.Type(value = LogRecord.Uploaded.class, name = "uploaded"),
    @JsonSubTypes.Type(value = LogRecord.Hold.class, name = "hold"),
    @JsonSubTypes.Type(value = LogRecord.Forget.class, name = "forget"),
    @JsonSubTypes.Type(value = LogRecord.ForgetKeys.class, name = "forget-keys"),
    @JsonSubTypes.Type(value = LogRecord.Staged.class, name = "staged"),
    @JsonSubTypes.Type(value = LogRecord.Unstaged.class, name = "unstaged"),
    @JsonSubTypes.Type(value = LogRecord.Reserve.class, name = "reserve"),
    @JsonSubTypes.Type(value = LogRecord.Decide.class, name = "decide"),
    @JsonSubTypes.Type(value = LogRecord.Seal.class, name = "seal"),
    @JsonSubTypes.Type(value = LogRecord.MakeCut.class, name = "make-cut"),
    @JsonSubTypes.Type(value = LogRecord.Placed.class, name = "placed"),
    @JsonSubTypes.Type(value = LogRecord.Merged.class, name = "merged"),
    @JsonSubTypes.Type(value = LogRecord.Published.class, name = "published"),
    @JsonSubTypes.Type(value = LogRecord.Retired.class, name = "retired"),
    @JsonSubTypes.Type(value = LogRecord.Packed.class, name = "packed"),
    @JsonSubTypes.Type(value = LogRecord.Adopted.class, name = "adopted"),
    @JsonSubTypes.Type(value = LogRecord.Ruled.class, name = "ruled"),
    @JsonSubTypes.Type(value = LogRecord.Filed.class, name = "filed"),
    @JsonSubTypes.Type(value = LogRecord.Swept.class, name = "swept"),
    @JsonSubTypes.Type(value = LogRecord.Released.class, name = "released"),
    @JsonSubTypes.Type(value = LogRecord.Quota.class, name = "ration")
})
public sealed interface LogRecord {
    /** The only record of an object that is never deleted, and after which its segment holds nothing. */
    sealed interface Fence extends LogRecord {}

    /** A record for a tablet that must exist. */
    sealed interface OfTablet extends LogRecord {
        TabletRef tablet();
    }

    /** This run of the node at {@code address} owns the shard from here. Its object is a link: see {@link LogObject}. */
    record Claim(String address, String run) implements Fence {}

    /** The log ends here, and the shard's two children carry on. */
    record Split() implements Fence {}

    /** This upload goes to the folders of a table that does not exist yet, where no sweep would otherwise look. */
    record Creating(String folders, long upload) implements LogRecord {}

    /** Creates a table's home tablet. */
    record Create(SavedDefinition definition, SavedBase base, long upload) implements LogRecord {
        public Create(TableDefinition definition, BaseTable base, long upload) {
            this(SavedDefinition.of(definition), SavedBase.of(base), upload);
        }
    }

    /** Creates another of a table's tablets, or gives it newer schemas. The definition's start at {@code firstSchemaId}. */
    record Install(SavedDefinition definition, int index, int firstSchemaId) implements LogRecord {
        public Install(TableDefinition definition, int index, int firstSchemaId) {
            this(SavedDefinition.of(definition), index, firstSchemaId);
        }
    }

    /**
     * An {@link Install} that no tombstone stops, since the home has just said that the table exists.
     */
    record Reinstall(SavedDefinition definition, int index, int firstSchemaId) implements LogRecord {
        public Reinstall(TableDefinition definition, int index, int firstSchemaId) {
            this(SavedDefinition.of(definition), index, firstSchemaId);
        }
    }

    /** Forgets a dropped table's tablet and leaves a tombstone. At the home, {@code files} are the base table's. */
    record Remove(TableName table, String tableId, int index, List<String> files) implements LogRecord {}

    /** At the home: every tablet now has this many schemas. */
    record Installed(TabletRef tablet, int schemas) implements OfTablet {}

    /**
     * At the home: the table is gone, and its tablets are to be removed.
     *
     * @param restoring if present, the record is refused unless the table is still being restored from that source
     */
    record Drop(TabletRef tablet, @Since(4) @Nullable String restoring) implements OfTablet {
        public Drop(TabletRef tablet) {
            this(tablet, null);
        }
    }

    /** Only in format 1 is {@code once} false: a writer that has been replaced could then open the stream again. */
    record Open(TabletRef tablet, String stream, String writer, long epoch, boolean once) implements OfTablet {
        public Open(TabletRef tablet, String stream, String writer, long epoch) {
            this(tablet, stream, writer, epoch, true);
        }
    }

    record Delete(TabletRef tablet, String stream, long token) implements OfTablet {}

    /**
     * One validated batch in the native encoding. Stored as an array, because nearly every record is one of these.
     *
     * @param digest absent if there are no rows, and before format 3
     * @param commit it is all of commit number {@code sequence} of the transaction named {@code stream}
     * @param keyUntilMillis makes it the post named {@code stream}, which is remembered until then
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({
        "tablet",
        "stream",
        "token",
        "offset",
        "sequence",
        "schema_id",
        "cursor",
        "rows",
        "batch",
        "digest",
        "commit",
        "key_until_millis"
    })
    @JsonSerialize(using = AppendWriter.class)
    @JsonDeserialize(using = AppendReader.class)
    record Append(
            TabletRef tablet,
            String stream,
            long token,
            long offset,
            long sequence,
            int schemaId,
            @Nullable String cursor,
            int rows,
            byte[] batch,
            @Nullable SavedDigest digest,
            boolean commit,
            @Nullable Long keyUntilMillis)
            implements OfTablet {
        /** A stream's batch. */
        public Append(
                TabletRef tablet,
                String stream,
                long token,
                long offset,
                long sequence,
                int schemaId,
                @Nullable String cursor,
                int rows,
                byte[] batch,
                @Nullable SavedDigest digest) {
            this(tablet, stream, token, offset, sequence, schemaId, cursor, rows, batch, digest, false, null);
        }

        public Append withToken(long other) {
            return new Append(
                    tablet,
                    stream,
                    other,
                    offset,
                    sequence,
                    schemaId,
                    cursor,
                    rows,
                    batch,
                    digest,
                    commit,
                    keyUntilMillis);
        }

        /** See {@link SavedDigest#counting}. */
        public Append withRowsCounted() {
            return digest == null ? this : withDigest(digest.counting(rows));
        }

        public Append withDigest(SavedDigest other) {
            return new Append(
                    tablet,
                    stream,
                    token,
                    offset,
                    sequence,
                    schemaId,
                    cursor,
                    rows,
                    batch,
                    other,
                    commit,
                    keyUntilMillis);
        }

        public Append asPost(String name, long untilMillis) {
            return new Append(tablet, name, 0, 0, 0, schemaId, null, rows, batch, digest, false, untilMillis);
        }

        public boolean posted() {
            return keyUntilMillis != null;
        }

        public Append withoutBatch() {
            return new Append(
                    tablet,
                    stream,
                    token,
                    offset,
                    sequence,
                    schemaId,
                    cursor,
                    rows,
                    new byte[0],
                    digest,
                    commit,
                    keyUntilMillis);
        }
    }

    /**
     * A large batch, which is stored as a pack of its own.
     *
     * @param append as it would have been logged, but with an empty batch
     * @param batchBytes the size of the batch that it stands for
     * @param inOrder whether its rows must stay behind those that were logged before it
     */
    record Uploaded(
            Append append,
            int batchBytes,
            String key,
            long upload,
            int sizeBytes,
            @Since(5) @Nullable Boolean inOrder) implements OfTablet {
        @Override
        public TabletRef tablet() {
            return append.tablet();
        }
    }

    /** At the home: a transaction's name passes from the holder with the token {@code replaces} to another. */
    record Hold(TabletRef tablet, String name, long token, long replaces) implements OfTablet {}

    /** At the home: deletes a transaction's name. */
    record Forget(TabletRef tablet, String name, long token) implements OfTablet {}

    /** Forgets the posts that were to be remembered no longer than this. */
    record ForgetKeys(TabletRef tablet, long throughMillis) implements OfTablet {}

    /** At the home: a batch's files are stored, and stay until they are committed or unstaged. */
    record Staged(TabletRef tablet, StagedBatch batch, long upload, int batchBytes) implements OfTablet {}

    /** At the home: no commit may have this batch any more, so its list and its {@code files} are garbage. */
    record Unstaged(TabletRef tablet, StagedBatch batch, List<String> files) implements OfTablet {}

    /**
     * At the home of a job's output: the job's transaction passes to a holder, as by a {@link Hold}, and these parts become its own.
     *
     * @param commits how many the transaction must have
     * @param committer the holder that must have made the last of them, or 0 if there is none
     */
    @Since(5)
    record Reserve(
            TabletRef tablet,
            String name,
            long token,
            long replaces,
            long commits,
            long committer,
            List<ReservedPart> parts)
            implements OfTablet {}

    record ReservedPart(String id, int batches) {}

    /**
     * At the table that keeps a job: decides a commit, which the job's outputs then make in any case.
     *
     * @param cursor a {@link SavedJob}
     * @param digest tells a repeat from another commit with this number
     */
    @Since(5)
    record Decide(TabletRef tablet, String name, long token, long number, String cursor, long digest)
            implements OfTablet {}

    record Seal(TabletRef tablet) implements OfTablet {}

    /**
     * Seals, and remembers the place under a delete's id.
     *
     * @param storeMillis the time by the store's clock, since the log object's is the node's own
     */
    record MakeCut(
            TabletRef tablet, String id, @Since(4) @Nullable Long storeMillis) implements OfTablet {}

    /** At the home: the tablet with this index has made that cut after this generation. */
    record Placed(TabletRef tablet, String id, int index, long generation) implements OfTablet {}

    /** Commits a merge whose files are stored. */
    record Merged(TabletRef tablet, SavedMerge merge, long upload) implements OfTablet {
        public Merged(TabletRef tablet, Merge merge, long upload) {
            this(tablet, SavedMerge.of(merge), upload);
        }
    }

    /**
     * At the home: moves the base table from the version whose metadata is {@code parent}.
     *
     * @param added the merges that the new version adds, in order for each tablet
     * @param schema the table's next schema, if it changes
     * @param obsolete keys that no version from this one on reaches
     * @param commit the staged parts that the new version adds, and the cursor that goes with them
     * @param rules the table's next rules, if they change
     */
    record Published(
            TabletRef tablet,
            String parent,
            SavedBase base,
            List<Span> added,
            @Nullable Schema schema,
            List<String> obsolete,
            List<Long> uploads,
            @Nullable StagedCommit commit,
            @Nullable SavedRules rules,
            @Nullable Removed removed)
            implements OfTablet {
        public Published(
                TabletRef tablet,
                String parent,
                BaseTable base,
                List<Span> added,
                @Nullable Schema schema,
                List<String> obsolete,
                List<Long> uploads) {
            this(tablet, parent, SavedBase.of(base), added, schema, obsolete, uploads, null, null, null);
        }
    }

    /** Away from the home: the base table holds this tablet's generations through this one. */
    record Retired(TabletRef tablet, long through) implements OfTablet {}

    /**
     * Moves rows into a stored pack: those logged at or before {@code through}. In format 1 a pack could instead hold the
     * rows of the packs that it {@code replaces}.
     */
    record Packed(String key, long upload, int sizeBytes, long through, List<String> replaces, List<PackEntry> entries)
            implements LogRecord {}

    /** The oldest so many keys of each kind of garbage are now listed in trash objects. */
    record Filed(int packs, int files) implements LogRecord {}

    /**
     * Orphans under one epoch's {@code uploads} prefix were deleted.
     *
     * @param numbers uploads that need no further look
     * @param last the whole epoch needs no further look
     */
    record Swept(String uploads, List<Long> numbers, boolean last) implements LogRecord {}

    /** No descendant of this split shard uses its packs any more. */
    record Released(String ancestor) implements LogRecord {}

    /** Sets a namespace's rules, unless the shard has later ones. */
    record Ruled(SavedNamespace namespace) implements LogRecord {}

    /** Takes over the streams, transactions and keys of the table that this one is being restored from, all or none. */
    record Adopted(
            TabletRef tablet,
            List<AdoptedStream> streams,
            List<AdoptedTransaction> transactions,
            List<SavedKey> keys,
            @Since(4) @Nullable List<AdoptedBatch> committed)
            implements OfTablet {
        public Adopted {
            // An absent list is read as an empty one, which a log at level 3 must not have.
            committed = committed == null || committed.isEmpty() ? null : committed;
        }
    }

    record AdoptedBatch(
            long place, long hash, @Since(5) @Nullable Integer schemaId) {}

    record AdoptedStream(
            String name, long nextOffset, @Nullable String cursor, long epoch) {}

    record AdoptedTransaction(
            String name, long commits, long rows, @Nullable String cursor, boolean stopped) {}

    /** From here a tablet whose streams take this many bytes gets no new stream and no longer cursor. Absent for no limit. */
    record Quota(@Nullable Long bytes) implements LogRecord {}

    /** So many rows were removed, for the delete that made this cut if there is one. */
    record Removed(@Nullable String cut, long rows) {}

    /** Generations {@code from} to {@code to} of one tablet. */
    record Span(int tablet, long from, long to) {
        public static Span of(Merge merge) {
            return new Span(merge.tablet(), merge.from(), merge.to());
        }
    }

    /** Where one generation's rows lie in a pack. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"tablet", "generation", "offset", "length"})
    record PackEntry(TabletRef tablet, long generation, int offset, int length) {}
}
