package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.core.port.Removal;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.keys.StandingRows;
import io.tidewater.lake.maintenance.RowFinder.Share;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.scan.OpenFile;
import io.tidewater.lake.stamp.FileStamps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** Judges some files of one partition spec for a removal, and parts the doomed rows from the rest in those that have both. Used once. */
final class Splitting {
    /** A file's doomed rows. */
    private record Found(DataFile file, BitSet rows) {}

    /** Where one of the two kinds of rows goes. */
    private record Side(DataFileEncoder encoder, FileRewriter rewriter) {}

    private final LakeStore store;
    private final StandingRows standing;
    private final Removal removal;
    private final RowFinder finder;
    private final RowFinder pressing;
    private final Sink sink;
    private final Executor executor;
    private final Side spared;
    private final Side doomed;
    private final Set<String> whollyDoomed = new HashSet<>();
    private final Set<String> split = new HashSet<>();

    Splitting(
            LakeStore store,
            TableDefinition table,
            PartitionSpec spec,
            StandingRows standing,
            Removal removal,
            String keyPrefix,
            Sink sink,
            Executor executor) {
        this.store = store;
        this.standing = standing;
        this.removal = removal;
        this.finder = new RowFinder(TableSpecs.only(spec), removal.rows(), sink::giveWay, executor);
        this.pressing = new RowFinder(TableSpecs.only(spec), removal.pressing(), sink::giveWay, executor);
        this.sink = sink;
        this.executor = executor;
        Function<String, Side> side = stem -> {
            var encoder = new DataFileEncoder(spec, keyPrefix + stem, table.schemaId());
            return new Side(encoder, new FileRewriter(table, standing, encoder, sink, executor));
        };
        this.spared = side.apply("c");
        this.doomed = side.apply("x");
    }

    /** Settles what it can without a read, and gives the files that need one, without their statistics. */
    List<DataFile> suspectsAmong(Entries files) {
        var suspects = new ArrayList<DataFile>();
        for (DataFile file : files) {
            switch (doomedShareOf(file)) {
                case ALL -> whollyDoomed.add(file.location());
                case UNKNOWN -> suspects.add(file.copyWithoutStats());
                case NONE -> {}
            }
        }
        return suspects;
    }

    private Share doomedShareOf(DataFile file) {
        String damaged = removal.damagedFile();
        if (damaged != null) {
            return objectsOf(file).stream()
                            .anyMatch(location -> damaged.equals(location) || damaged.equals(store.keyOf(location)))
                    ? Share.UNKNOWN
                    : Share.NONE;
        }
        FileStamps stamps = FileStamps.of(file);
        if (removal.findings().spared().contains(file.location())
                || !removal.stamps().containsAnyBetween(stamps.oldest(), stamps.newest())) {
            return Share.NONE;
        }
        Share matching = finder.shareOf(file);
        if (removal.findings().doomed().contains(file.location())
                || (matching == Share.ALL && stamps.newest() <= removal.stamps().through())) {
            return Share.ALL;
        }
        return matching == Share.NONE || pressing.shareOf(file) == Share.NONE ? Share.NONE : Share.UNKNOWN;
    }

    /** Reads these files, and splits those that need it. */
    CompletableFuture<Void> sift(List<DataFile> suspects) {
        return LakeStore.inTurns(suspects, removal.damagedFile() == null ? this::examine : this::giveUp)
                .thenComposeAsync(
                        all -> {
                            CompletableFuture<Void> done = Futures.done();
                            for (Found found : all) {
                                String location = found.file.location();
                                if (found.rows.isEmpty()) {
                                    removal.findings().spared().add(location);
                                } else if (found.rows.cardinality() == found.file.recordCount()) {
                                    removal.findings().doomed().add(location);
                                    whollyDoomed.add(location);
                                } else {
                                    split.add(location);
                                }
                            }
                            List<Found> mixed = all.stream()
                                    .filter(found -> split.contains(found.file.location()))
                                    .toList();
                            CompletableFuture<List<OpenFile>> opened =
                                    LakeStore.inTurns(mixed, found -> openToRewrite(found.file));
                            for (int i = 0; i < mixed.size(); i++) {
                                int index = i;
                                done = done.thenCompose(_ -> opened)
                                        .thenCompose(files -> split(files.get(index), mixed.get(index).rows));
                            }
                            return done;
                        },
                        executor);
    }

    private CompletableFuture<Found> examine(DataFile file) {
        return sink.giveWay()
                .thenCompose(_ -> OpenFile.withFooter(store, file))
                .thenCompose(open -> finder.rowsIn(open)
                        .thenCompose(rows -> rows.isEmpty()
                                ? Futures.completed(new Found(file, rows))
                                : open.fetchStamps()
                                        .thenApplyAsync(
                                                stamps -> {
                                                    rows.and(stamps.get().rowsWith(removal.stamps()::contains));
                                                    return new Found(file, rows);
                                                },
                                                executor)));
    }

    /** Without its delete file, nobody can tell which of a data file's rows stand. */
    private List<String> objectsOf(DataFile file) {
        return Stream.concat(Stream.of(file.location()), standing.deleteFileOf(file).stream())
                .toList();
    }

    /** Dooms all of a file's rows, but only once a reading of it has failed. */
    private CompletableFuture<Found> giveUp(DataFile file) {
        String key = store.keyOf(file.location());
        return store.fetchAll(objectsOf(file).stream().map(store::keyOf).toList())
                .handle((_, failure) -> {
                    if (failure == null) {
                        throw new TidewaterException(
                                ErrorCode.BAD_REQUEST, key + " is not damaged, so its rows were not given up");
                    }
                    if (TidewaterException.from(failure).code() != ErrorCode.CORRUPT) {
                        throw TidewaterException.from(failure);
                    }
                    var all = new BitSet();
                    all.set(0, Math.toIntExact(file.recordCount()));
                    return new Found(file, all);
                });
    }

    /** A file that is read whole has its checksum checked, and its untouched row groups copied. */
    private CompletableFuture<OpenFile> openToRewrite(DataFile file) {
        String key = store.keyOf(file.location());
        return sink.giveWay()
                .thenCompose(_ -> file.fileSizeInBytes() <= Sifter.ROUND_BYTES
                        ? store.fetch(key).thenApply(bytes -> new OpenFile(store, key, file, bytes))
                        : OpenFile.withFooter(store, file));
    }

    private CompletableFuture<Void> split(OpenFile file, BitSet doomedRows) {
        var others = (BitSet) doomedRows.clone();
        others.flip(0, Math.toIntExact(file.file().recordCount()));
        return spared.rewriter.rewrite(file, others).thenCompose(_ -> doomed.rewriter.rewrite(file, doomedRows));
    }

    boolean wasSplit(DataFile file) {
        return split.contains(file.location());
    }

    boolean hasSplitAny() {
        return !split.isEmpty();
    }

    /** Among the files that it was given, and once it has finished among those that it made. */
    Set<String> doomedLocations() {
        return whollyDoomed;
    }

    boolean hasDoomedAny() {
        return !whollyDoomed.isEmpty();
    }

    /** Gives the files that it has made, once all are stored. */
    CompletableFuture<List<io.tidewater.api.table.DataFile>> finish() {
        var made = new ArrayList<io.tidewater.api.table.DataFile>();
        for (var file : spared.encoder.finish().files()) {
            made.add(file);
            removal.findings().spared().add(store.locationOf(file.key()));
        }
        for (var file : doomed.encoder.finish().files()) {
            made.add(file);
            removal.findings().doomed().add(store.locationOf(file.key()));
            whollyDoomed.add(store.locationOf(file.key()));
        }
        var unstored = new ArrayList<Upload>(spared.encoder.take());
        unstored.addAll(doomed.encoder.take());
        return sink.store(unstored).thenApply(_ -> made);
    }
}
