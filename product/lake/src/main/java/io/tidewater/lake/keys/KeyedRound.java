package io.tidewater.lake.keys;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.stamp.Stamps;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;

/** The {@link StandingRows} of a version of a table with a primary key. */
final class KeyedRound implements StandingRows {

    /** Most commits write a delete file for each small file. Those requests cost more than copying so many bytes in every round. */
    private static final long ALWAYS_JOINED_BYTES = 1 << 20;

    /** @param forgottenThrough the newest stamp of an expired marker that was not copied, or 0 */
    private record Copied(BitSet superseded, long rows, long forgottenThrough) {}

    private final DeleteEdits.Tools lake;
    private final TableDefinition table;
    private final KeyedVersion version;
    private final long expiredThrough;
    private final Executor executor;
    private final Set<String> worn;
    private final Map<String, Copied> copied = new ConcurrentHashMap<>();

    /** @param expiredThrough markers with stamps up to this one are not copied */
    KeyedRound(
            DeleteEdits.Tools lake,
            TableDefinition table,
            KeyedVersion version,
            long expiredThrough,
            Executor executor) {
        this.lake = lake;
        this.table = table;
        this.version = version;
        this.expiredThrough = expiredThrough;
        this.executor = executor;
        this.worn = version.files().stream()
                .filter(file -> WORN_DIVISOR * rowsToLeaveOf(file) >= file.rows())
                .map(KeyedFile::location)
                .collect(Collectors.toSet());
    }

    private long rowsToLeaveOf(KeyedFile file) {
        DeleteEntry entry = version.deletes().entryOf(file.file());
        return entry == null
                ? 0
                : file.newestStamp() <= expiredThrough
                        ? entry.counts().rows()
                        : entry.counts().superseded();
    }

    @Override
    public long weightOf(DataFile file) {
        if (file.fileSizeInBytes() < ALWAYS_JOINED_BYTES) {
            return 1;
        }
        DeleteEntry entry = version.deletes().entryOf(file);
        return file.recordCount() - (entry == null ? 0 : entry.counts().superseded());
    }

    @Override
    public boolean isWorn(DataFile file) {
        return worn.contains(file.location());
    }

    @Override
    public List<Manifest> manifestsWith(Predicate<DataFile> wanted) {
        return version.byManifest().entrySet().stream()
                .filter(listed ->
                        listed.getValue().stream().map(KeyedFile::file).anyMatch(wanted))
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public Optional<String> deleteFileOf(DataFile file) {
        return Optional.ofNullable(version.deletes().entryOf(file)).map(DeleteEntry::location);
    }

    @Override
    public CompletableFuture<Optional<BitSet>> toCopy(DataFile file, Stamps stamps) {
        return version.deletes().hiddenIn(file).thenApply(hidden -> {
            BitSet expired = stamps.rowsWith(stamp -> stamp <= expiredThrough);
            expired.and(hidden.markers());
            BitSet rows = hidden.standingAmong(file.recordCount());
            rows.andNot(expired);
            long forgotten = expired.isEmpty() ? 0 : stamps.select(expired).newest();
            copied.put(file.location(), new Copied(hidden.superseded(), rows.cardinality(), forgotten));
            return Optional.of(rows);
        });
    }

    @Override
    public long copiedOf(List<DataFile> files) {
        return files.stream().mapToLong(file -> copyOf(file).rows).sum();
    }

    private Copied copyOf(DataFile file) {
        return Objects.requireNonNull(copied.get(file.location()), "a file that was not copied");
    }

    /** It reads the outputs' keys now, so that the round's turn and the commits after it need not. */
    @Override
    public CompletableFuture<Moves> moved(List<DataFile> inputs, Entries outputs, List<Upload> unstored) {
        KeyColumns columns = KeyColumns.of(table);
        Map<String, Upload> held = unstored.stream()
                .collect(Collectors.toMap(upload -> lake.store().locationOf(upload.key()), upload -> upload));
        Function<KeyedFile, CompletableFuture<FileKeys>> keysOf = file -> {
            Upload upload = held.get(file.location());
            return upload == null
                    ? lake.keys().keysOf(columns, file.file())
                    : Futures.supplyAsync(
                            () -> lake.keys().add(columns, upload.key(), file.rows(), upload.bytes()), executor);
        };
        return LakeStore.inTurns(
                        KeyedFile.allOf(columns, outputs, _ -> 0),
                        2,
                        file -> keysOf.apply(file).thenApply(keys -> new Moves.Output(file, keys.markers())))
                .thenApply(made -> new Moves(
                        inputs.stream()
                                .map(file -> new Moves.Input(file, copyOf(file).superseded))
                                .toList(),
                        made,
                        inputs.stream()
                                .mapToLong(file -> copyOf(file).forgottenThrough)
                                .max()
                                .orElse(0)));
    }

    @Override
    public void noteListed(Manifests.Written manifest) {
        lake.versions().read(table, manifest.manifest(), manifest.upload().bytes());
    }
}
