package io.tidewater.lake.iceberg;

import io.tidewater.api.rows.Iterators;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;

/**
 * Data files as manifests list them, parsed one at a time whenever they are iterated. Parsed, a file's statistics take
 * ten times their stored size, about 50 KB for a wide table, and one pass may make thousands of files.
 */
public interface Entries extends Iterable<DataFile> {
    /** Small enough to hold all at once. */
    default List<DataFile> withoutStatistics() {
        var files = new ArrayList<DataFile>();
        forEach(file -> files.add(file.copyWithoutStats()));
        return files;
    }

    default Entries followedBy(Entries others) {
        return () -> Iterators.flatMap(List.of(this, others).iterator(), Entries::iterator);
    }

    default Entries filter(Predicate<DataFile> wanted) {
        return () -> Iterators.flatMap(
                iterator(), file -> (wanted.test(file) ? List.of(file) : List.<DataFile>of()).iterator());
    }
}
