package io.tidewater.lake.deletes;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.iceberg.Summary;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/** The delete files of one version, by the locations of their data files. Immutable. */
public final class DeleteIndex {

    private final DeleteReader reader;
    private final Map<String, DeleteEntry> byDataFile = new LinkedHashMap<>();

    DeleteIndex(DeleteReader reader, List<DeleteEntry> entries) {
        this.reader = reader;
        for (DeleteEntry entry : entries) {
            if (byDataFile.put(entry.dataLocation(), entry) != null) {
                throw new TidewaterException(ErrorCode.CORRUPT, entry.dataLocation() + " has two delete files");
            }
        }
    }

    public Map<String, DeleteEntry> byDataFile() {
        return Collections.unmodifiableMap(byDataFile);
    }

    public @Nullable DeleteEntry entryOf(DataFile data) {
        return byDataFile.get(data.location());
    }

    /** Fails as {@link ErrorCode#CORRUPT} if the file's delete file is missing or damaged. */
    public CompletableFuture<HiddenRows> hiddenIn(DataFile data) {
        DeleteEntry entry = entryOf(data);
        return entry == null ? Futures.completed(HiddenRows.NONE) : reader.hiddenBy(entry, data);
    }

    /** It reads nothing. */
    public Summary.Hidden total() {
        Summary.Hidden total = Summary.Hidden.NONE;
        for (DeleteEntry entry : byDataFile.values()) {
            total = total.plus(entry.counts());
        }
        return total;
    }
}
