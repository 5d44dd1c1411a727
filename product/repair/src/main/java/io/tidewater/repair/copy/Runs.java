package io.tidewater.repair.copy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.format.backup.RunResult;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The runs of a backup or of a restore into one prefix, as a small log. A run begins by taking the next number, and
 * finishes by taking the one after, so a run that another has followed can never finish, however late its requests land.
 */
public final class Runs {
    /** Where a restored cluster keeps those that made it. */
    public static final String OF_A_RESTORE = "restore/";

    /** A run, by the number under which it began. */
    public record Run(long number, RunEntry entry) {
        public RunResult result() {
            return Objects.requireNonNull(entry.result());
        }
    }

    /** Another run has begun to write to the same prefix. */
    public static final class Superseded extends TidewaterException {
        private static final long serialVersionUID = 1;

        Superseded(String prefix) {
            super(
                    ErrorCode.UNAVAILABLE,
                    "another run has begun to write to " + prefix + ", and takes over from this one");
        }
    }

    private final ObjectStore store;
    private final String folder;

    public Runs(ObjectStore store, String folder) {
        this.store = store;
        this.folder = folder;
    }

    /** The run of the newest entry. */
    public CompletableFuture<Optional<Run>> last() {
        return lastNumber()
                .thenCompose(number -> number == 0
                        ? Futures.completed(Optional.empty())
                        : read(number).thenCompose(found -> found.isPresent() ? Futures.completed(found) : last()));
    }

    public CompletableFuture<Optional<Run>> lastFinished() {
        return lastNumber().thenCompose(last -> finishedThrough(last, last));
    }

    /**
     * Entries are deleted only below one that finishes a run, so a gap means that there is a newer one. A superseded run can
     * fill such a gap with its own result, so what is read counts only if no entry has been added meanwhile.
     */
    private CompletableFuture<Optional<Run>> finishedThrough(long number, long last) {
        if (number == 0) {
            return Futures.completed(Optional.empty());
        }
        return read(number).thenCompose(found -> {
            if (found.isPresent() && found.get().entry.result() == null) {
                return finishedThrough(number - 1, last);
            }
            return lastNumber().thenCompose(newest -> {
                if (newest > last) {
                    return finishedThrough(newest, newest);
                }
                return found.isPresent()
                        ? Futures.completed(found)
                        : entryBeforeGap(number).thenCompose(before -> finishedThrough(before, last));
            });
        });
    }

    /**
     * Fails if one of the lost entries that end at this number may have finished a run. Such an entry has left that run's index, or
     * deleted the entries before it.
     */
    private CompletableFuture<Long> entryBeforeGap(long gapEnd) {
        return keys().thenCombine(store.list(IndexPart.FOLDER), (entries, index) -> {
            long before = entries.stream()
                    .mapToLong(Keys::numberIn)
                    .filter(number -> number < gapEnd)
                    .max()
                    .orElseThrow(() -> missing(gapEnd));
            for (long run = gapEnd - 1; run >= before; run--) {
                String parts = IndexPart.keysOf(run);
                if (index.stream().anyMatch(key -> key.startsWith(parts))) {
                    throw missing(run + 1);
                }
            }
            return before;
        });
    }

    private TidewaterException missing(long number) {
        return new TidewaterException(
                ErrorCode.CORRUPT, "the object " + store.locationOf(keyOf(number)) + " is missing");
    }

    /** The keys of the entries, oldest first. */
    public CompletableFuture<List<String>> keys() {
        return store.list(folder)
                .thenApply(keys -> keys.stream()
                        .filter(key -> key.matches(folder + "\\d{12}"))
                        .toList());
    }

    public CompletableFuture<Optional<Run>> read(long number) {
        String key = keyOf(number);
        return store.find(key)
                .thenApply(found -> found.map(bytes -> Envelope.BACKUP.read(key, bytes, RunEntry.class))
                        .map(entry -> new Run(entry.result() == null ? number : number - 1, entry)));
    }

    /** Nothing if another entry has followed {@code last} first. */
    public CompletableFuture<Optional<Run>> begin(Optional<Run> last, RunEntry entry) {
        long number = 1
                + last.map(run -> run.entry.result() == null ? run.number : run.number + 1)
                        .orElse(0L);
        // The number may have been free only because its entry was deleted.
        return store.create(keyOf(number), Envelope.BACKUP.write(entry))
                .thenCompose(rival -> rival.isPresent() ? Futures.completed(true) : hasEntryAfter(number))
                .thenApply(beaten -> beaten ? Optional.empty() : Optional.of(new Run(number, entry)));
    }

    /** Fails if another run has begun since. */
    public CompletableFuture<Run> finish(Run run, Provenance source, RunResult result) {
        var entry = new RunEntry(run.entry.id(), run.entry.beganAtMillis(), run.entry.from(), source, result);
        return store.create(keyOf(run.number + 1), Envelope.BACKUP.write(entry, Levels.NEWEST))
                .thenApply(rival -> {
                    if (rival.isPresent()) {
                        throw superseded();
                    }
                    return new Run(run.number, entry);
                });
    }

    public CompletableFuture<Boolean> hasEntryAfter(long number) {
        return store.list(folder, keyOf(number), 1).thenApply(later -> !later.isEmpty());
    }

    public TidewaterException superseded() {
        return new Superseded(store.locationOf(""));
    }

    /** Deletes the entries before the one that finished this run. */
    public CompletableFuture<Void> trimThrough(Run finished) {
        return store.list(folder)
                .thenCompose(keys -> store.delete(keys.stream()
                        .filter(key -> Keys.numberIn(key) <= finished.number)
                        .toList()));
    }

    private CompletableFuture<Long> lastNumber() {
        return store.list(folder).thenApply(keys -> keys.isEmpty() ? 0 : Keys.numberIn(keys.getLast()));
    }

    private String keyOf(long number) {
        return folder + String.format(Locale.ROOT, "%012d", number);
    }
}
