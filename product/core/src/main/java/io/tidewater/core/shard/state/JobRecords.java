package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedJob;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.snapshot.SavedTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the two records of a job's commit do: an output reserves its parts, and then the job's own table decides. */
public final class JobRecords {
    private JobRecords() {}

    /** The batches that an output keeps for this holder of a job. With a primary key they are in the order that the job listed (rule K2). */
    public static List<StagedBatch> reservedFor(long token, Tablet home) {
        return home.staged().batches().stream()
                .filter(batch -> batch.token() == token)
                .sorted(Comparator.comparingInt(batch -> Objects.requireNonNullElse(batch.place(), 0)))
                .toList();
    }

    /** The jobs for which an output may have reserved parts, by their holders' tokens. */
    public static Map<Long, JobName> holdersAmong(List<SavedTransaction> transactions) {
        var holders = new TreeMap<Long, JobName>();
        transactions.stream()
                .filter(entry -> entry.token() != 0)
                .forEach(
                        entry -> JobName.ofTransaction(entry.name()).ifPresent(job -> holders.put(entry.token(), job)));
        return holders;
    }

    /** Such a transaction keeps its holder through a restore, since the restored job may have decided that holder's commit. */
    public static boolean isOfAnOutput(TableName table, SavedTransaction entry) {
        return JobName.ofTransaction(entry.name()).isPresent()
                && !table.namespace().equals(JobName.RECORDS);
    }

    /** Without a cursor it still tells a repeat, by its digest. */
    public static CommitAttempt attemptOf(String name, long token, long number, @Nullable String cursor, long digest) {
        return new CommitAttempt(
                name, token, number, cursor, new SavedTransaction.CommitDigest(0, digest), null, false);
    }

    static Outcome decide(LogRecord.Decide record, Tablet home, long quota, long atMillis) {
        var attempt = attemptOf(record.name(), record.token(), record.number(), record.cursor(), record.digest());
        return home.transactions()
                .refusalFor(attempt, quota, home.formerSchemas())
                .orElseGet(() -> {
                    home.transactions().take(attempt, 0, atMillis);
                    return Outcome.DONE;
                });
    }

    /**
     * Giving a batch a token makes it another batch. So an expiry or a commit of it that is still on its way to the log finds
     * nothing to take.
     */
    static Outcome reserve(LogRecord.Reserve record, Tablet home, long quota) {
        SavedTransaction entry = home.transactions().named(record.name());
        Optional<Outcome> changed = refusalIfChanged(record, entry, home);
        if (changed.isPresent()) {
            return changed.get();
        }
        if (entry.token() != record.token() && entry.token() != record.replaces()) {
            return new Outcome.Held(entry.state(), home.definition());
        }
        var batches = new ArrayList<StagedBatch>();
        for (LogRecord.ReservedPart named : record.parts()) {
            var part = new Part(named.id(), named.batches());
            Optional<List<StagedBatch>> whole = home.staged().whole(part, record.token());
            if (whole.isEmpty()) {
                return StagedParts.noSuchPart(home.ref().table(), part);
            }
            batches.addAll(whole.get());
        }
        if (entry.token() == record.token()
                && !Set.copyOf(batches).equals(Set.copyOf(reservedFor(record.token(), home)))) {
            return new Outcome.Refused(
                    ErrorCode.COMMIT_CONFLICT,
                    "this handle has been used for other parts of " + home.ref().table() + ". Open the job again");
        }
        return home.transactions()
                .hold(new LogRecord.Hold(record.tablet(), record.name(), record.token(), record.replaces()), quota)
                .orElseGet(() -> {
                    boolean keepsOrder = home.definition().primaryKey() != null;
                    for (int place = 0; place < batches.size(); place++) {
                        home.staged()
                                .add(batches.get(place)
                                        .ownedBy(record.token(), keepsOrder ? Integer.valueOf(place) : null));
                    }
                    return new Outcome.Held(
                            home.transactions().named(record.name()).state(), home.definition());
                });
    }

    /** A job's positions hold for an output only while that has exactly the commits which the job remembers. */
    private static Optional<Outcome> refusalIfChanged(LogRecord.Reserve record, SavedTransaction entry, Tablet home) {
        JobName job = JobName.ofTransaction(record.name()).orElseThrow();
        TableName table = home.ref().table();
        boolean sameCount = entry.commits() == record.commits();
        if (entry.stopped()
                || !sameCount
                || (entry.commits() > 0 && !SavedJob.isBy(record.committer(), entry.cursor()))) {
            return Optional.of(changed(
                    "job %s has made %d commits to %s, and that table %s. One of them was dropped, restored or has lost rows, so going on could skip or double rows. Make the job's outputs again, or accept this one as it is with `tidewater %s`"
                            .formatted(
                                    job,
                                    record.commits(),
                                    table,
                                    entry.stopped()
                                            ? "may lack some"
                                            : sameCount ? "has other ones" : "has " + entry.commits(),
                                    record.commits() > 0
                                            ? "job forget " + job + " " + table
                                            : "transaction delete " + table + " " + record.name())));
        }
        // A job whose first input moves to another namespace gets another name, and would read everything again.
        return entry.commits() > 0
                ? Optional.empty()
                : home.transactions().ofJobs().stream()
                        .filter(other -> other.commits() > 0)
                        .flatMap(other -> JobName.ofTransaction(other.name()).stream())
                        .filter(other -> other.name().equals(job.name()))
                        .findFirst()
                        .map(other -> changed(table + " is written by job " + other + ", and this job is " + job
                                + ". If they are one job, open it as " + other + ". Otherwise give it another name"));
    }

    private static Outcome changed(String why) {
        return new Outcome.Refused(ErrorCode.OUTPUT_CHANGED, "nothing was committed: " + why);
    }
}
