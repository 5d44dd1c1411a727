package io.tidewater.core.shard.state;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.snapshot.CommitContents;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.SavedTransaction.PastCommitter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's transaction names, and the checks that make each commit count once, and only for the name's holder (rule R16). */
public final class Transactions {
    // These are part of the format, since they decide what logged records come to.
    private static final int ENTRY_BYTES = 400;
    private static final int COMMITTER_BYTES = 80;
    private static final int CONTENTS_BYTES = 64;
    private static final int CURSOR_STEP = 256;
    private static final int COMMITTERS_AT_ANY_AGE = 8;
    private static final int MOST_COMMITTERS = 128;
    private static final long REMEMBERED_MILLIS = Duration.ofHours(1).toMillis();

    private final TableName table;
    private final TreeMap<String, SavedTransaction> entries = new TreeMap<>();

    /** How many own rows each name's last commit had. It decides only replies, so a snapshot does not keep it. */
    private final Map<String, Long> lastRows = new HashMap<>();

    private long sizeBytes;

    Transactions(TableName table, List<SavedTransaction> saved) {
        this.table = table;
        saved.forEach(this::put);
    }

    public List<SavedTransaction> entries() {
        return List.copyOf(entries.values());
    }

    /** Those of {@link #entries} that are jobs'. */
    public List<SavedTransaction> ofJobs() {
        return List.copyOf(entries.subMap(JobName.PREFIX, JobName.PREFIX + Character.MAX_VALUE)
                .values());
    }

    /** A name that is not known has no holder and no commits. */
    public SavedTransaction named(String name) {
        return Objects.requireNonNullElseGet(entries.get(name), () -> SavedTransaction.unused(name));
    }

    /** If an earlier copy of this commit may be stored, the schema in which it most likely is. */
    OptionalInt schemaOfFirstCopy(AppendKind.Commit commit, int sentSchemaId) {
        SavedTransaction entry = named(commit.transaction());
        for (PastCommitter past : entry.committers()) {
            if (past.token() == commit.token() && past.number() >= commit.number()) {
                return OptionalInt.of(
                        past.digest().namesParts()
                                ? sentSchemaId
                                : past.digest().schemaId());
            }
        }
        return commit.number() <= entry.forgottenThrough() ? OptionalInt.of(sentSchemaId) : OptionalInt.empty();
    }

    /** Nothing if the commit may go ahead. Otherwise what it has come to: an earlier copy is stored, or none can be. */
    public Optional<Outcome> settled(CommitAttempt commit, FormerSchemas schemas) {
        SavedTransaction entry = entries.get(commit.name());
        if (entry == null) {
            return Optional.of(refuse(ErrorCode.NO_SUCH_TRANSACTION, commit.name(), "was deleted or never opened"));
        }
        // Before the token, since the holder may have been fenced after its commit and before the reply reached it.
        for (PastCommitter past : entry.committers()) {
            if (past.token() == commit.token() && past.number() == commit.number()) {
                return Optional.of(answer(
                        commit,
                        hasAnotherCount(commit, entry)
                                ? DuplicateVerdict.OTHER
                                : commit.likenessTo(past, entry, schemas)));
            }
        }
        // That number is stored, but not what it held. Success would drop the rows of a caller that reuses a handle.
        if (entry.committers().stream()
                .anyMatch(past -> past.token() == commit.token() && past.number() > commit.number())) {
            return Optional.of(
                    refuse(
                            ErrorCode.COMMIT_FORGOTTEN,
                            commit.name(),
                            "has later commits by this holder, and no longer knows whether commit " + commit.number()
                                    + " was this one. Nothing more was stored. Each commit takes the handle or number that follows the last"));
        }
        if (entry.token() != commit.token()) {
            return Optional.of(
                    commit.number() <= entry.forgottenThrough()
                            ? refuse(
                                    ErrorCode.COMMIT_FORGOTTEN,
                                    commit.name(),
                                    "no longer knows whether commit " + commit.number()
                                            + " was this holder's. Open it again, and go by its cursor")
                            : refuse(
                                    ErrorCode.TRANSACTION_FENCED,
                                    commit.name(),
                                    "has been opened by another holder, so this commit was not stored"));
        }
        return commit.number() == entry.commits() + 1
                ? Optional.empty()
                : Optional.of(refuse(
                        ErrorCode.COMMIT_CONFLICT,
                        commit.name(),
                        "continues with commit " + (entry.commits() + 1) + ", not " + commit.number()));
    }

    /** About how much memory they take. */
    long sizeBytes() {
        return sizeBytes;
    }

    /** Gives the refusal, if there is one. A record that names another holder than the present one changes nothing. */
    Optional<Outcome> hold(LogRecord.Hold hold, long quota) {
        SavedTransaction entry = named(hold.name());
        if (entry.stopped()) {
            return Optional.of(refuse(
                    ErrorCode.TRANSACTION_FENCED,
                    hold.name(),
                    "was stopped after a loss, because its cursor may not match the rows that the table holds. Find out which rows are there, run `tidewater transaction delete "
                            + table + " " + hold.name() + "`, and commit the cursor that fits them"));
        }
        if (!entries.containsKey(hold.name())
                && (entries.size() >= Limits.MAX_TRANSACTIONS_PER_TABLE || sizeBytes >= quota)) {
            return Optional.of(noRoom(hold.name()));
        }
        if (entry.token() == hold.replaces()) {
            put(entry.heldBy(hold.token()));
        }
        return Optional.empty();
    }

    boolean mayAdopt(LogRecord.AdoptedTransaction transaction) {
        SavedTransaction old = named(transaction.name());
        return old.token() == 0 && old.commits() <= transaction.commits();
    }

    void adopt(LogRecord.AdoptedTransaction from) {
        put(new SavedTransaction(
                from.name(), 0, from.commits(), from.rows(), from.cursor(), List.of(), from.commits(), from.stopped()));
    }

    Outcome forget(LogRecord.Forget forget) {
        SavedTransaction entry = entries.get(forget.name());
        if (entry != null && entry.token() != forget.token()) {
            return refuse(
                    ErrorCode.TRANSACTION_FENCED, forget.name(), "has been opened again since, so it was not deleted");
        }
        if (entry != null) {
            entries.remove(entry.name());
            lastRows.remove(entry.name());
            sizeBytes -= sizeOf(entry);
        }
        return Outcome.DONE;
    }

    /** Like {@link #settled}, for the commit's record, which must also be within the quota. */
    Optional<Outcome> refusalFor(CommitAttempt commit, long quota, FormerSchemas schemas) {
        return settled(commit, schemas)
                .or(() -> sizeBytes >= quota
                                && cursorBytes(commit.cursor())
                                        > cursorBytes(named(commit.name()).cursor())
                        ? Optional.of(noRoom(commit.name()))
                        : Optional.empty());
    }

    /** Takes a commit that has no {@link #refusalFor obstacle}. */
    void take(CommitAttempt commit, long rows, long atMillis) {
        SavedTransaction old = named(commit.name());
        CommitContents own = commit.contents();
        lastRows.compute(old.name(), (_, _) -> own == null ? null : own.rows());
        var committers = new ArrayList<>(old.committers());
        committers.removeIf(past -> past.token() == commit.token());
        committers.add(
                new PastCommitter(commit.token(), commit.number(), atMillis, commit.digest(), commit.cursorHash()));
        long forgottenThrough = old.forgottenThrough();
        while (committers.size() > MOST_COMMITTERS
                || (committers.size() > COMMITTERS_AT_ANY_AGE
                        && atMillis - committers.getFirst().atMillis() > REMEMBERED_MILLIS)) {
            forgottenThrough = committers.removeFirst().number();
        }
        // Contents need level 4, and an empty commit can be made at any level. Its digest says all.
        List<CommitContents> contents = committers.stream()
                .filter(past ->
                        past.digest().namesParts() && !past.digest().equals(SavedTransaction.CommitDigest.EMPTY))
                .flatMap(past -> Stream.ofNullable(
                        past.token() == commit.token() ? commit.contents() : old.contentsOf(past.number())))
                .toList();
        put(new SavedTransaction(
                old.name(),
                old.token(),
                commit.number(),
                old.rows() + rows,
                commit.cursor() == null ? old.cursor() : commit.cursor(),
                List.copyOf(committers),
                forgottenThrough,
                false,
                contents));
    }

    /** See {@link Reconciler}. */
    void replaceAll(UnaryOperator<SavedTransaction> change) {
        entries().stream().map(change).forEach(this::put);
    }

    private boolean hasAnotherCount(CommitAttempt repeat, SavedTransaction entry) {
        CommitContents sent = repeat.contents();
        return sent != null
                && repeat.endsInNulls()
                && repeat.number() == entry.commits()
                && lastRows.getOrDefault(entry.name(), sent.rows()) != sent.rows();
    }

    private Outcome answer(CommitAttempt repeat, DuplicateVerdict verdict) {
        return switch (verdict) {
            case SAME -> Outcome.DONE;
            case OTHER ->
                refuse(
                        ErrorCode.COMMIT_CONFLICT,
                        repeat.name(),
                        "already has other rows or another cursor as commit " + repeat.number()
                                + ", so these were not stored. Each commit takes the handle or number that follows the last");
            case UNKNOWN ->
                refuse(
                        ErrorCode.COMMIT_FORGOTTEN,
                        repeat.name(),
                        "already has commit " + repeat.number()
                                + " by this holder, and cannot tell whether it had these rows. Nothing more was stored. Open it again, and go by its cursor");
        };
    }

    private void put(SavedTransaction entry) {
        SavedTransaction old = entries.put(entry.name(), entry);
        sizeBytes += sizeOf(entry) - (old == null ? 0 : sizeOf(old));
    }

    private static long sizeOf(SavedTransaction entry) {
        List<CommitContents> contents = entry.contents();
        return ENTRY_BYTES
                + entry.name().length()
                + cursorBytes(entry.cursor())
                + (long) COMMITTER_BYTES * entry.committers().size()
                + (contents == null ? 0 : (long) CONTENTS_BYTES * contents.size());
    }

    /** In steps, so that a cursor that gains a digit is hardly ever refused for it. */
    private static long cursorBytes(@Nullable String cursor) {
        return cursor == null ? 0 : (long) cursor.length() / CURSOR_STEP * CURSOR_STEP;
    }

    private Outcome noRoom(String name) {
        return refuse(
                ErrorCode.LIMIT_EXCEEDED,
                name,
                "finds no room: the table's " + entries.size() + " transaction names, of at most "
                        + Limits.MAX_TRANSACTIONS_PER_TABLE + ", take " + sizeBytes
                        + " bytes of its node's memory. Delete those that are finished");
    }

    private Outcome refuse(ErrorCode code, String name, String why) {
        String subject =
                JobName.ofTransaction(name).map(job -> "job " + job).orElse("transaction \"" + name + "\" of " + table);
        return new Outcome.Refused(code, subject + " " + why);
    }
}
