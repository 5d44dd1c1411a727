package io.tidewater.repair.backup;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.repair.copy.Reservation;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The tables of one finished run of a backup: the last, unless another is {@linkplain #chosen chosen}. */
public final class BackupSource implements Source {
    private final ObjectStore backup;
    private final Workshop shop;
    private final Runs runs;
    private final Runs.Run run;

    /** Whether the user asked for just this run, so that no later one may stand in for it. */
    private final boolean isChosen;

    private BackupSource(ObjectStore backup, Workshop shop, Runs runs, Runs.Run run, boolean isChosen) {
        this.backup = backup;
        this.shop = shop;
        this.runs = runs;
        this.run = run;
        this.isChosen = isChosen;
    }

    /** Nothing if the prefix is not a backup's. */
    public static CompletableFuture<Optional<Source>> open(ObjectStore backup, Workshop shop) {
        return Reservation.has(backup, Backup.RESERVATION)
                .thenCompose(reserved -> reserved ? Futures.completed(true) : Backup.showsRuns(backup))
                .thenCompose(isBackup ->
                        isBackup ? latest(backup, shop).thenApply(Optional::of) : Futures.completed(Optional.empty()));
    }

    private static CompletableFuture<Source> latest(ObjectStore backup, Workshop shop) {
        var runs = new Runs(backup, Backup.RUNS);
        return Index.lastFinished(backup, runs)
                .thenApply(last -> new BackupSource(
                        backup,
                        shop,
                        runs,
                        last.orElseThrow(() -> new TidewaterException(
                                ErrorCode.BAD_REQUEST,
                                "no backup to " + backup.locationOf("")
                                        + " has finished yet. Run `tidewater backup` again, and let it end")),
                        false));
    }

    /** The runs that can be restored, newest first. */
    public List<Runs.Run> keptRuns() {
        return KeptRuns.of(run);
    }

    /** The tables of the kept run with this number. */
    public BackupSource chosen(long number) {
        return new BackupSource(backup, shop, runs, keptBy(run, number), true);
    }

    private Runs.Run keptBy(Runs.Run last, long number) {
        return KeptRuns.of(last).stream()
                .filter(kept -> kept.number() == number)
                .findAny()
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "run " + number + " is not one that " + backup.locationOf("")
                                + " still keeps. `tidewater restore --list-runs` shows those"));
    }

    @Override
    public Provenance provenance() {
        return run.entry().source();
    }

    @Override
    public CompletableFuture<Boolean> isAsItWasFor(Runs.Run restore) {
        return Futures.completed(restore.entry().source().equals(provenance()));
    }

    /** A run that finishes meanwhile may delete what only this one needed. That fails the restore of a chosen run. */
    @Override
    public CompletableFuture<Optional<Source>> successor() {
        return Index.lastFinished(backup, runs).thenApply(last -> {
            if (isChosen) {
                last.ifPresent(newest -> keptBy(newest, run.number()));
                return Optional.empty();
            }
            return last.filter(newest -> newest.number() > run.number())
                    .map(newest -> new BackupSource(backup, shop, runs, newest, false));
        });
    }

    @Override
    public CompletableFuture<Void> copyTo(Sink sink) {
        return shop.batches()
                .each(IntStream.range(0, run.result().parts()).boxed().toList(), part -> copyPart(part, sink))
                .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<Optional<Source>> dropped(TableName name, int nth) {
        return Futures.done()
                .thenRun(this::requireNotes)
                .thenCompose(_ -> shop.batches()
                        .each(
                                run.result().droppedParts(),
                                dates -> Index.read(backup, run, dates.part(), shop)
                                        .thenApply(part -> new Dropped(
                                                this,
                                                provenance().asOf(dates.asOfMillis()),
                                                new Part(
                                                        backup,
                                                        Index.only(
                                                                part,
                                                                table -> table.definition()
                                                                        .name()
                                                                        .equals(name)))))))
                .thenApply(all -> all.stream()
                        .filter(each -> !each.table.tables().isEmpty())
                        .skip(nth - 1L)
                        .findFirst()
                        .map(Source.class::cast))
                .exceptionallyCompose(failure -> successor()
                        .thenCompose(later -> later.map(source -> source.dropped(name, nth))
                                .orElseGet(() -> Futures.failed(failure))));
    }

    private void requireNotes() {
        if (Index.lacksItsNotes(run)) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    backup.locationOf(IndexPart.keyOfNotes(run.number()))
                            + " lists the backup's dropped tables, and is missing or damaged. Put that object back");
        }
    }

    private record Dropped(Source whole, Provenance provenance, Batch table) implements Source {
        @Override
        public CompletableFuture<Optional<Source>> successor() {
            return whole.successor();
        }

        @Override
        public CompletableFuture<Void> copyTo(Sink sink) {
            return sink.copy(table);
        }

        @Override
        public CompletableFuture<Boolean> isAsItWasFor(Runs.Run restore) {
            return Futures.completed(false);
        }
    }

    private CompletableFuture<Void> copyPart(int number, Sink sink) {
        return Index.read(backup, run, number, shop)
                .handle((part, failure) -> {
                    if (failure == null) {
                        sink.keep(part.namespaces());
                        return sink.copy(new Part(backup, part));
                    }
                    sink.lose(new Loss(
                            List.of(),
                            "some of the backup's " + Words.counted(run.result().tables(), "table")
                                    + " are left out, since "
                                    + Unreadable.from(failure).getMessage()));
                    return Futures.done();
                })
                .thenCompose(copied -> copied);
    }

    /** The tables of one part of an index, read from the copies that it names. */
    static final class Part implements Batch {
        private final ObjectStore backup;
        private final List<TableImage> tables;
        private final Map<String, Copy> copies = new HashMap<>();

        Part(ObjectStore backup, IndexPart part) {
            this.backup = backup;
            tables = part.tables().stream().map(Index::imageOf).toList();
            part.copies().forEach(copy -> copies.put(copy.original(), copy));
        }

        @Override
        public List<TableImage> tables() {
            return tables;
        }

        @Override
        public CompletableFuture<byte[]> fetch(String key) {
            return backup.get(copyOf(key).key());
        }

        @Override
        public CompletableFuture<byte[]> fetchRange(String key, long offset, int length) {
            return backup.getRange(copyOf(key).key(), offset, length);
        }

        @Override
        public int sizeOfPack(String key) {
            return copyOf(key).packBytes();
        }

        /** A backup has no other version of a table. */
        @Override
        public CompletableFuture<List<String>> listFolders(TableDefinition table) {
            return Futures.completed(List.of());
        }

        @Override
        public boolean isLost(TableName table, String key) {
            return true;
        }

        Copy copyOf(String key) {
            return Objects.requireNonNull(copies.get(key), key);
        }
    }
}
