package io.tidewater.core.port;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Partitioning;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Base tables, as a backup and a restore need them. Only a version's current snapshot is copied. Its objects may lie
 * under another URL than they were written for. Thread-safe; futures complete on any thread.
 */
public interface BaseCopier {
    /** Reads each object that describes the version's rows, once. */
    CompletableFuture<Outline> outline(String metadataKey, Origin origin);

    /**
     * Stores a first version of {@code table}, with this version's files, their sequence numbers and its timeline. The
     * same arguments give the same objects. A run that finds a file lost writes other bytes, so keys must depend on those too.
     */
    CompletableFuture<BaseTable> relocate(BaseTable base, Origin origin, TableDefinition table, Target target);

    /** Throws {@code CORRUPT} if these are not the bytes that were stored under this key of a base table. */
    void check(String key, byte[] bytes);

    /** The positions of the rows that stand in a data file, markers included, given the bytes of its delete file. */
    BitSet standingIn(File data, byte[] deleteFile);

    /** Whether the key is that of a version's metadata. */
    boolean isVersion(String key);

    /** Where a version's objects are read. */
    interface Origin {
        CompletableFuture<byte[]> fetch(String key);
    }

    /** Where they go. Any thread may call it. */
    interface Target {
        /** The object's key at the target. It keeps the end of the name, which says what the object holds. */
        String keyFor(String originalKey);

        String locationOf(String key);

        CompletableFuture<Void> store(String key, byte[] bytes);

        /** Copies the file to {@link #keyFor} its key. False if it is lost, and is to be left out. */
        CompletableFuture<Boolean> copy(File file);

        /** Returns if the files of so many rows are to be left out, since their listing cannot be read. */
        void doWithout(long rows, Throwable failure);
    }

    /**
     * A data file, or the delete file that hides so many rows of one.
     *
     * @param deletes a data file's delete file, which only a table with a primary key has
     */
    record File(
            String key, long rows, long sizeBytes, @Nullable File deletes) {
        public File(String key, long rows, long sizeBytes) {
            this(key, rows, sizeBytes, null);
        }

        /** The rows of a data file that readers get. */
        public long visibleRows() {
            return deletes == null ? rows : rows - deletes.rows;
        }
    }

    /**
     * What a version holds.
     *
     * @param base without its timeline, which only the home knows
     * @param position absent in formats 1 and 2
     * @param generations by tablet, the last that it holds
     * @param schemas every schema that its table had had
     */
    record Outline(
            BaseTable base,
            long sequence,
            Optional<Position> position,
            Map<Integer, Long> generations,
            List<Schema> schemas,
            List<Partitioning> partitionings,
            List<File> files) {

        /** The data files and their delete files. */
        public List<File> allFiles() {
            return files.stream()
                    .flatMap(file -> Stream.concat(Stream.of(file), Stream.ofNullable(file.deletes())))
                    .toList();
        }
    }
}
