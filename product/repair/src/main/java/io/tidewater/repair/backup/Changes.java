package io.tidewater.repair.backup;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.backup.Change;
import io.tidewater.core.format.backup.ChangePlace;
import io.tidewater.core.format.backup.LogEnd;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The changes that a follower has stored after a run. They form a log: each takes the next number with put-if-absent. */
final class Changes {
    private Changes() {}

    /** The last change that a finished run includes, or the start of its own chain. */
    static ChangePlace placeOf(Runs.Run finished) {
        return Objects.requireNonNullElse(finished.result().through(), new ChangePlace(finished.number(), 0));
    }

    /** Whether the run has changes after it, or may get some. A follower stores an empty one before it copies anything. */
    static CompletableFuture<Boolean> mayFollow(ObjectStore backup, Optional<Runs.Run> last) {
        if (last.isEmpty() || last.get().result().through() != null) {
            return Futures.completed(last.isPresent());
        }
        return backup.list(placeOf(last.get()).folder(), "", 1).thenApply(keys -> !keys.isEmpty());
    }

    /** The place of the newest change, or the run's own if it has none. */
    static CompletableFuture<ChangePlace> newest(ObjectStore backup, Runs.Run finished) {
        ChangePlace start = placeOf(finished);
        return backup.list(start.folder(), start.key(), Integer.MAX_VALUE)
                .thenApply(keys -> keys.reversed().stream()
                        .flatMap(key ->
                                ChangePlace.of(key).filter(place -> place.key().equals(key)).stream())
                        .findFirst()
                        .orElse(start));
    }

    /** How far the backup has read each log. A run can replace a damaged change, and then goes by the last run. */
    static CompletableFuture<List<LogEnd>> newestLogEnds(ObjectStore backup, Optional<Runs.Run> last, Workshop shop) {
        if (last.isEmpty()) {
            return Futures.completed(List.of());
        }
        List<LogEnd> ofRun = last.get().result().logEnds();
        return newest(backup, last.get())
                .thenCompose(place -> place.equals(placeOf(last.get()))
                        ? Futures.completed(ofRun)
                        : read(backup, place.key(), Change.class, shop)
                                .thenApply(Change::logEnds)
                                .exceptionally(failure -> {
                                    var _ = Unreadable.from(failure);
                                    return ofRun;
                                }));
    }

    /** A change, and all its parts. */
    record Whole(ChangePlace place, Change head, List<Change.Part> parts) {
        static Whole of(
                ChangePlace place,
                String id,
                long asOfMillis,
                List<Change.Part> parts,
                List<TableName> gone,
                List<SavedNamespace> rules,
                List<LogEnd> logEnds) {
            List<Change.Part> all = parts.isEmpty() ? List.of(Change.Part.EMPTY) : parts;
            return new Whole(
                    place, new Change(id, asOfMillis, all.getFirst(), all.size() - 1, gone, rules, logEnds), all);
        }

        byte[] encodeHead() {
            return Envelope.BACKUP.write(head, Levels.NEWEST);
        }
    }

    /** Fails as {@link Unreadable} if any of it is missing or damaged. */
    static CompletableFuture<Whole> read(ObjectStore backup, ChangePlace place, Workshop shop) {
        return read(backup, place.key(), Change.class, shop)
                .thenCompose(head -> Futures.all(IntStream.range(0, head.parts())
                                .mapToObj(
                                        part -> read(backup, place.keyOfPart(head.id(), part), Change.Part.class, shop))
                                .toList())
                        .thenApply(rest -> new Whole(
                                place,
                                head,
                                Stream.concat(Stream.of(head.first()), rest.stream())
                                        .toList())));
    }

    private static <T> CompletableFuture<T> read(ObjectStore backup, String key, Class<T> type, Workshop shop) {
        return Unreadable.ifDamaged(
                key,
                backup.get(key).thenApplyAsync(bytes -> Envelope.BACKUP.read(key, bytes, type), shop.background()));
    }

    /** Stores all that must be there before the change's head is. */
    static CompletableFuture<?> storeParts(ObjectStore backup, Whole change, Workshop shop) {
        return Futures.all(IntStream.range(0, change.head.parts())
                .mapToObj(part -> Futures.supplyAsync(
                                () -> Envelope.BACKUP.write(change.parts.get(part + 1), Levels.NEWEST),
                                shop.background())
                        .thenCompose(
                                bytes -> shop.upload(backup, change.place.keyOfPart(change.head.id(), part), bytes)))
                .toList());
    }

    /** Deletes the changes that a finished run includes or has replaced. */
    static CompletableFuture<Void> deleteThoseIn(Runs.Run finished, ObjectStore backup) {
        return backup.list(Change.FOLDER)
                .thenCompose(keys -> backup.delete(keys.stream()
                        .filter(key -> ChangePlace.of(key)
                                .filter(place -> place.precedesOrIs(placeOf(finished)))
                                .isPresent())
                        .toList()));
    }
}
