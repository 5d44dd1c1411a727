package io.tidewater.core.port;

import io.tidewater.api.bytes.Body;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Parquet and Iceberg, as the protocol needs them. The lake reads from the store but never writes to it or deletes from
 * it: it returns the objects to upload, each under a key that starts with the given {@code keyPrefix}, and the core
 * commits them. Thread-safe; futures complete on any thread, and no method but {@link #join} works on the caller's.
 */
public interface Lake {
    /** Decoded rows that {@link #join} holds while it sorts them into many partitions. Past this, each gets another file. */
    long SORTING_BYTES = 64 << 20;

    BlockCodec blocks();

    /**
     * Makes data files of the blocks: one for each schema and partition. The iterator works on its caller's thread, and
     * gives at least one step, each of which is quick and has few enough bytes to hold while it is uploaded.
     *
     * @param pieces how many such calls make up the merge, and so share the memory for its list of files
     */
    Iterator<Encoded> join(TableDefinition table, List<Block> blocks, String keyPrefix, int pieces, Effort effort);

    /** The first, empty version of a base table. A bad partitioning fails as {@link ErrorCode#BAD_REQUEST}. */
    CompletableFuture<Version> create(TableDefinition table, String keyPrefix, long nowMillis);

    /**
     * The version that the change makes of {@code parent}.
     *
     * @param table as it is in the parent
     */
    CompletableFuture<Version> commit(
            TableDefinition table, BaseTable parent, TableChange change, String keyPrefix, long nowMillis, Sink sink);

    /** Why a round is due, if one is. It is quick, and reads nothing. */
    Upkeep upkeepOf(TableDefinition table, BaseTable base);

    /** Whether any stock reader may get wrong rows from this version. It is as quick. */
    boolean mayBeMisread(TableDefinition table, BaseTable base);

    /**
     * Does the slow part of one bounded round of maintenance, while appends go on.
     *
     * @param surelyMillis a time that has come by both the node's clock and the store's. Markers expire by it (rule R7)
     */
    CompletableFuture<Rewrite> rewrite(
            TableDefinition table,
            BaseTable base,
            Joining joining,
            String keyPrefix,
            long nowMillis,
            long surelyMillis,
            Sink sink);

    /** What this version's data files add up to. It reads only metadata. */
    CompletableFuture<Totals> totalsOf(BaseTable base);
    /**
     * Does the slow part of one bounded round of a removal, while appends go on: splits files until each is wholly doomed or not
     * at all. It fails on a damaged file.
     *
     * @param drops whether the change also drops the doomed files, or leaves them for a {@link TableChange.Replacement}
     */
    CompletableFuture<Sifted> sift(
            TableDefinition table,
            BaseTable base,
            Removal removal,
            boolean drops,
            String keyPrefix,
            long nowMillis,
            Sink sink);

    /** How many rows of these files, which no version lists yet, do not pass the filter. */
    CompletableFuture<Long> countOutside(TableDefinition table, List<DataFile> files, Filter filter);

    /** Counts the rows that pass the filter in an earlier version. It gives nothing if that has expired, or is another table's. */
    CompletableFuture<Optional<RowsRead>> countIn(TableDefinition table, String metadataKey, Filter filter);

    /** The longest that snapshots still reach rows after they were removed. */
    Duration purgeDelay();

    /** Every key that this version reaches, its own included. */
    CompletableFuture<List<String>> keysOf(BaseTable base);

    /** The keys that a scan of this version reads after its manifest list. */
    CompletableFuture<List<String>> filesOf(BaseTable base);

    /** Starts reading what a commit on this version will need. */
    void prefetch(BaseTable base);

    /** What {@link #join} does with the values that no pack has compressed. */
    enum Effort {
        COMPRESS,
        /** Leaves them raw. That is several times quicker, and the files are larger until maintenance writes them again. */
        COPY
    }

    /** How readily a round writes a partition's larger files again, to join smaller ones to them. */
    enum Joining {
        /** More commits are coming, which would soon undo the work. */
        SPARINGLY,
        /** The table has stopped getting commits. */
        AT_REST,
        /** A user has asked for it. */
        ALL
    }

    enum Upkeep {
        NONE,
        /** It has raw pages or small files that should not stay for ever. If commits go on, their next round will see to that. */
        SETTLING,
        /** Small files, manifests or old snapshots have gathered. */
        TIDYING,
        /** Stock readers may misread some files until they are written again. Such a round also tidies. */
        RENEWAL
    }

    /** Uploads objects ahead of the rest, for work whose objects could not all be held at once. Any thread may call it. */
    interface Sink {
        CompletableFuture<Void> store(List<Upload> objects);

        /** Completes when long work may take its next step, and fails if it is to stop. */
        default CompletableFuture<Void> giveWay() {
            return Futures.done();
        }
    }

    record Totals(long rows, long bytes, long files) {}

    /** An object to store. Only those from {@link #join} can have a body that needs {@linkplain Body#release releasing}. */
    record Upload(String key, Body body) {
        public Upload(String key, byte[] bytes) {
            this(key, Body.of(bytes));
        }

        /** This copies a body that is not an array. */
        public byte[] bytes() {
            return body.toArray();
        }
    }

    record Encoded(List<DataFile> files, List<Upload> uploads) {}

    /**
     * A version that is ready to be uploaded and published.
     *
     * @param obsolete keys that the parent reaches and that neither this version nor any later one will
     * @param removedRows how many of the parent's rows it lacks
     */
    record Version(BaseTable base, List<Upload> uploads, List<String> obsolete, long removedRows) {}

    /** What a round of maintenance has made. Once it is uploaded, the lake that made it takes it in a {@link TableChange.Replace}. */
    interface Rewrite {
        List<Upload> uploads();

        /** Whether files are left that the round had no room for. */
        boolean more();
    }

    /** What a round of a removal has made, for a {@link TableChange.Remove}. */
    interface Sifted extends Rewrite {
        /** Whether there is anything to publish. */
        boolean changesFiles();
    }
}
