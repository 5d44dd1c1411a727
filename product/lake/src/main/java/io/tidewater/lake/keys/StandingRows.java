package io.tidewater.lake.keys;

import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.stamp.Stamps;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;

/**
 * Tells one round of maintenance, or of a removal, which rows of its version stand. The round copies only those (rule K5). In a table
 * without a key every row stands, and each method has its default. Thread-safe.
 */
public interface StandingRows {

    /** A file is rewritten once one in so many of its rows would be left behind. So a row is copied about twice for each change. */
    int WORN_DIVISOR = 3;

    StandingRows ALL = new StandingRows() {};

    /** The file's size in rows, as it counts when a round chooses which files to join. It reads nothing. */
    default long weightOf(DataFile file) {
        return file.recordCount();
    }

    /** Whether so few of its rows would be copied that it is worth rewriting for that alone. */
    default boolean isWorn(DataFile file) {
        return false;
    }

    /** The version's manifests that list such a file. */
    default List<Manifest> manifestsWith(Predicate<DataFile> wanted) {
        return List.of();
    }

    default Optional<String> deleteFileOf(DataFile file) {
        return Optional.empty();
    }

    /** The rows to copy, in a new set, or nothing if the table has no key. Expired markers are not among them. */
    default CompletableFuture<Optional<BitSet>> toCopy(DataFile file, Stamps stamps) {
        return Futures.completed(Optional.empty());
    }

    /** How many rows {@link #toCopy} has given for these files. */
    default long copiedOf(List<DataFile> files) {
        return Summary.Amount.of(files).rows();
    }

    /**
     * What the round's turn must know, once these inputs have been copied to these outputs.
     *
     * @param unstored any outputs that the store does not have yet
     */
    default CompletableFuture<Moves> moved(List<DataFile> inputs, Entries outputs, List<Upload> unstored) {
        return Futures.completed(Moves.NONE);
    }

    /** Saves the table's next commit a read of a manifest that the round has made. */
    default void noteListed(Manifests.Written manifest) {}
}
