package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.Iterators;
import io.tidewater.core.Projections;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.lake.iceberg.FileSchemas;
import io.tidewater.lake.maintenance.Policy.Plan;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.parquet.ParquetReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/** One round's work on data files: it joins small ones, and writes again those that stock readers misread. Used once. */
final class Compaction {
    /**
     * @param unfit outdated files that cannot be written again, being too large or damaged
     * @param more whether files are left to join that the round had no room for
     */
    record Result(List<DataFile> removed, Encoded added, List<DataFile> unfit, boolean more) {}

    private final LakeStore store;
    private final TableDefinition table;
    private final Plan plan;
    private final List<DataFile> renewed;
    private final List<DataFile> outdated;
    private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
    private final List<DataFile> removed = new ArrayList<>();

    Compaction(LakeStore store, TableDefinition table, List<DataFile> files) {
        this.store = store;
        this.table = table;
        this.plan = Policy.plan(files);
        int needed = FileSchemas.oldestThatServes(table);
        this.outdated = files.stream()
                .filter(file -> FileSchemas.idIn(file.location()) < needed)
                .toList();
        this.renewed = Policy.filesToRenew(
                outdated.stream().filter(Policy::fitsInMemory).toList(), plan);
    }

    /** A damaged file that would only be renewed is left out, so that it does not stop the table's maintenance. */
    CompletableFuture<?> fetch() {
        return LakeStore.inTurns(
                Stream.concat(plan.inputs().stream(), renewed.stream()).toList(),
                file -> store.fetch(keyOf(file))
                        .thenApply(bytes -> contents.put(file.location(), bytes) == null)
                        .exceptionally(failure -> {
                            TidewaterException cause = TidewaterException.from(failure);
                            if (cause.code() != ErrorCode.CORRUPT || !renewed.contains(file)) {
                                throw cause;
                            }
                            return false;
                        }));
    }

    /** Takes seconds, once the files are fetched. */
    Result run(DataFileEncoder encoder) {
        var widths = new Widths(table, file -> open(file).storedSchema().highestId());
        plan.groups().forEach(planned -> widths.divide(planned).forEach(group -> write(group, encoder)));
        boolean more = plan.more() && !removed.isEmpty();
        var joined = new HashSet<>(removed);
        var unfit = new ArrayList<DataFile>();
        for (DataFile file : outdated) {
            boolean failed = contents.containsKey(file.location())
                    ? !joined.contains(file) && !write(widths.alone(file), encoder)
                    : !Policy.fitsInMemory(file) || renewed.contains(file);
            if (failed) {
                unfit.add(file);
            }
        }
        contents.clear();
        return new Result(removed, encoder.finish(), unfit, more);
    }

    private boolean write(Widths.Group group, DataFileEncoder encoder) {
        Schema schema = group.schemaId() == 0
                ? table.schemas().getFirst()
                : FileSchemas.padded(
                        group.files().stream()
                                .map(file -> open(file).storedSchema())
                                .distinct()
                                .toList(),
                        table.schemas().get(group.schemaId()));
        Iterator<RowBatch> rows = Iterators.flatMap(
                Iterators.flatMap(group.files().iterator(), file -> open(file).batches(schema, bytesOf(file))),
                batch -> Projections.inSlices(batch, schema));
        return encoder.addPartition(Policy.partitionOf(group.files().getFirst()), group.schemaId(), schema, rows)
                && removed.addAll(group.files());
    }

    private ParquetReader open(DataFile file) {
        return ParquetReader.ofDataFile(keyOf(file), file.recordCount(), bytesOf(file));
    }

    private byte[] bytesOf(DataFile file) {
        return Objects.requireNonNull(contents.get(file.location()));
    }

    private String keyOf(DataFile file) {
        return store.keyOf(file.location());
    }
}
