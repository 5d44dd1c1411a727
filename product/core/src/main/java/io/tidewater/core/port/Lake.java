package io.tidewater.core.port;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Parquet and Iceberg, as the protocol needs them. The lake reads from the store but never writes to it or deletes from
 * it: it returns the objects to upload, each under a key that starts with the given {@code keyPrefix}, and the core
 * commits them. Thread-safe; futures complete on any thread, and no method but {@link #encode} and {@link #join} works on the caller's.
 */
public interface Lake {
    /** Encodes batches of the table's current schema into data files, on the calling thread. */
    Encoded encode(TableDefinition table, Iterator<RowBatch> batches, String keyPrefix);

    /** About the most memory that partitioning adds to a pass over this many rows and bytes. */
    default long memoryToPartition(TableDefinition table, long rows, long bytes) {
        return 0;
    }

    BlockCodec blocks();

    /** Whether {@link #join} can make the table's data files from this many bytes of rows. */
    boolean canJoin(TableDefinition table, long bytes);

    /**
     * Copies blocks of the table's current schema into data files, on the calling thread. It takes a tenth of the time of
     * {@link #encode}, and the files are larger.
     */
    Encoded join(TableDefinition table, List<ByteBuffer> blocks, String keyPrefix);

    /** The first, empty version of a base table. A bad partitioning fails as {@link ErrorCode#BAD_REQUEST}. */
    CompletableFuture<Version> create(TableDefinition table, String keyPrefix, long nowMillis);

    /** The version after {@code parent} that also holds the merges, and names their generations in its summary. */
    CompletableFuture<Version> append(
            TableDefinition table, BaseTable parent, List<Merge> merges, String keyPrefix, long nowMillis);

    /** The version after {@code parent} whose schema is the table's current one. */
    CompletableFuture<Version> alter(TableDefinition table, BaseTable parent, String keyPrefix, long nowMillis);

    /** Does the slow part of one bounded round of maintenance, while appends go on. */
    CompletableFuture<Rewrite> rewrite(TableDefinition table, BaseTable base, String keyPrefix);

    /** Every key that this version reaches, its own included. */
    CompletableFuture<List<String>> keysOf(BaseTable base);

    /** Starts reading what a commit on this version will need. */
    void prefetch(BaseTable base);

    record Upload(String key, byte[] bytes) {}

    record Encoded(List<DataFile> files, List<Upload> uploads) {
        /** Until the commit. A file's details are copied into a manifest and a log record, through buffers that double. */
        public long heldBytes() {
            return files.stream()
                    .mapToLong(file -> file.sizeBytes() + 6L * file.details().length + (2 << 10))
                    .sum();
        }
    }

    /**
     * A version that is ready to be uploaded and published.
     *
     * @param obsolete keys that the parent reaches and that neither this version nor any later one will
     */
    record Version(BaseTable base, List<Upload> uploads, List<String> obsolete) {}

    /** Compacted files, ready to replace the ones that they were made from. */
    interface Rewrite {
        List<Upload> uploads();

        /**
         * The version after {@code parent} with the same rows in fewer files and manifests. Only appends and schema
         * changes lie between {@code parent} and the version that was rewritten.
         */
        CompletableFuture<Version> commit(TableDefinition table, BaseTable parent, String keyPrefix, long nowMillis);
    }
}
