package io.tidewater.lake.keys;

import io.tidewater.lake.iceberg.Entries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;

/**
 * A data file of a table with a primary key.
 *
 * @param file without its statistics
 * @param newestStamp that of its newest row. A file that no version lists yet may have 0
 */
record KeyedFile(DataFile file, KeyRange range, long newestStamp) {

    static List<KeyedFile> allOf(KeyColumns columns, Entries listed, ToLongFunction<DataFile> newestStamp) {
        var files = new ArrayList<KeyedFile>();
        listed.forEach(file -> files.add(
                new KeyedFile(file.copyWithoutStats(), KeyRange.of(columns, file), newestStamp.applyAsLong(file))));
        return files;
    }

    String location() {
        return file.location();
    }

    long rows() {
        return file.recordCount();
    }
}
