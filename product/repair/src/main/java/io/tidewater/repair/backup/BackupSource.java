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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of a backup's last finished run with a follower's changes after it, or those of a run that is {@linkplain #chosen chosen}. */
public final class BackupSource implements Source {
    private final ObjectStore backup;
    private final Workshop shop;
    private final Runs runs;
    private final Runs.Run run;

    /** Whether the user asked for just this run, so that no later one may stand in for it. */
    private final boolean isChosen;

    /** Present if the run has changes after it. */
    private final @Nullable Followed followed;

    private record Followed(Contents.Frozen contents, long asOfMillis, List<String> losses) {}

    private BackupSource(
            ObjectStore backup, Workshop shop, Runs runs, Runs.Run run, boolean isChosen, @Nullable Followed followed) {
        this.followed = followed;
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
                .thenCompose(last -> withChanges(
                        backup,
                        shop,
                        runs,
                        last.orElseThrow(() -> new TidewaterException(
                                ErrorCode.BAD_REQUEST,
                                "no backup to " + backup.locationOf("")
                                        + " has finished yet. Run `tidewater backup` again, and let it end"))));
    }

    /** A later run deletes the changes that it includes, so what is read counts only if none has finished meanwhile. */
    private static CompletableFuture<Source> withChanges(ObjectStore backup, Workshop shop, Runs runs, Runs.Run run) {
        return Changes.newest(backup, run)
                .thenCompose(newest -> newest.equals(Changes.placeOf(run))
                        ? Futures.completed(Optional.<Followed>empty())
                        : Contents.load(backup, run, newest, shop)
                                .thenApply(held ->
                                        Optional.of(new Followed(held.freeze(), held.asOfMillis(), held.losses()))))
                .thenCompose(followed -> runs.lastFinished()
                        .thenCompose(now -> now.filter(later -> later.number() > run.number())
                                        .isPresent()
                                ? latest(backup, shop)
                                : Futures.completed(
                                        new BackupSource(backup, shop, runs, run, false, followed.orElse(null)))));
    }

    /** The runs that can be restored, newest first. */
    public List<Runs.Run> keptRuns() {
        return KeptRuns.of(run);
    }

    /** The tables of the kept run with this number. */
    public BackupSource chosen(long number) {
        return new BackupSource(backup, shop, runs, keptBy(run, number), true, null);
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
        return followed == null ? run.entry().source() : run.entry().source().asOf(followed.asOfMillis);
    }

    @Override
    public CompletableFuture<Boolean> isAsItWasFor(Runs.Run restore) {
        return Futures.completed(restore.entry().source().equals(provenance()));
    }

    /** A run that finishes meanwhile may delete what only this one needed. That fails the restore of a chosen run. */
    @Override
    public CompletableFuture<Optional<Source>> successor() {
        return Index.lastFinished(backup, runs).thenCompose(last -> {
            if (isChosen) {
                last.ifPresent(newest -> keptBy(newest, run.number()));
                return Futures.completed(Optional.empty());
            }
            return last.filter(newest -> newest.number() > run.number())
                    .map(newest -> withChanges(backup, shop, runs, newest).thenApply(Optional::of))
                    .orElseGet(() -> Futures.completed(Optional.empty()));
        });
    }

    @Override
    public CompletableFuture<Void> copyTo(Sink sink) {
        if (followed != null) {
            followed.losses.forEach(what -> sink.lose(new Loss(List.of(), what)));
            sink.keep(followed.contents.live().namespaces());
            return shop.batches()
                    .each(Index.inParts(followed.contents.live()), part -> sink.copy(new Part(backup, part)))
                    .thenRun(() -> {});
        }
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
                                        .thenApply(part -> droppedIn(part, dates.asOfMillis(), name))))
                .thenApply(all -> Stream.concat(latelyDropped(name), all.stream())
                        .filter(each -> !each.table.tables().isEmpty())
                        .skip(nth - 1L)
                        .findFirst()
                        .map(Source.class::cast))
                .exceptionallyCompose(failure -> successor()
                        .thenCompose(later -> later.map(source -> source.dropped(name, nth))
                                .orElseGet(() -> Futures.failed(failure))));
    }

    private Stream<Dropped> latelyDropped(TableName name) {
        return Stream.ofNullable(followed)
                .flatMap(changes -> changes.contents.droppedSince(Changes.placeOf(run)).stream())
                .map(dropped -> droppedIn(dropped.part(), dropped.asOfMillis(), name));
    }

    private Dropped droppedIn(IndexPart part, long asOfMillis, TableName name) {
        return new Dropped(
                this,
                provenance().asOf(asOfMillis),
                new Part(
                        backup,
                        Index.only(part, table -> table.definition().name().equals(name))));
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
                    sink.lose(new Loss(List.of(), lossOfPart(run, failure)));
                    return Futures.done();
                })
                .thenCompose(copied -> copied);
    }

    static String lossOfPart(Runs.Run run, Throwable failure) {
        return "some of the backup's " + Words.counted(run.result().tables(), "table") + " are left out, since "
                + Unreadable.from(failure).getMessage();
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
