package io.tidewater.core.shard.state;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.format.snapshot.SavedTablet;
import io.tidewater.core.format.snapshot.Snapshot;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rules for the records that change one tablet: whether each is valid, and what it does. They are part of the stored format, and
 * docs/format.md lists them. Only {@link ShardState#apply} calls this, once it has found the tablet.
 */
final class TabletRecords {
    private final ShardState state;
    private final Schemas schemas;
    private final TableNames names;
    private final ActiveTablets active;
    private final RecentBatches recent;
    private final Garbage garbage;
    private final PackReferences packReferences;
    private final UploadLedger ledger;

    // Those of the log object that is being applied.
    private long position;
    private long writtenAtMillis;

    private long rowsAdded;

    TabletRecords(ShardState state, Schemas schemas) {
        this.state = state;
        this.schemas = schemas;
        this.names = state.names();
        this.active = state.active();
        this.recent = state.recentBatches();
        this.garbage = state.garbage();
        this.packReferences = state.packReferences();
        this.ledger = state.ledger();
    }

    /** The records that follow are this object's. */
    void begin(LogObject object) {
        position = object.position();
        writtenAtMillis = object.writtenAtMillis();
    }

    /** See {@link ShardState#rowsAdded}. */
    long rowsAdded() {
        return rowsAdded;
    }

    Outcome apply(LogRecord.OfTablet record, Tablet tablet) {
        Outcome shut = UnfinishedRestores.refusalFor(record, tablet.definition());
        if (shut != null) {
            return shut;
        }
        switch (record) {
            case LogRecord.Append append -> {
                return append(append, ByteBuffer.wrap(append.batch()), tablet);
            }
            case LogRecord.Uploaded uploaded -> {
                return append(uploaded.append(), uploaded.batchBytes(), tablet, () -> {
                    ledger.commit(uploaded.upload());
                    packReferences.add(new Snapshot.Pack(uploaded.key(), uploaded.sizeBytes()));
                    tablet.generations().add(uploaded, writtenAtMillis);
                });
            }
            case LogRecord.Open open -> {
                int proper =
                        HashSpace.tabletOf(open.stream(), tablet.definition().tablets());
                return proper == tablet.index()
                        ? tablet.streams().open(open, writtenAtMillis, quotaBytes())
                        : new Outcome.Refused(
                                ErrorCode.BAD_REQUEST,
                                "stream \"" + open.stream() + "\" belongs to tablet " + proper + ", not "
                                        + tablet.index());
            }
            case LogRecord.Delete delete -> {
                return tablet.streams().delete(delete, writtenAtMillis);
            }
            case LogRecord.Hold hold -> {
                return tablet.transactions()
                        .hold(hold, quotaBytes())
                        .orElseGet(() -> new Outcome.Held(
                                tablet.transactions().named(hold.name()).state(), tablet.definition()));
            }
            case LogRecord.Adopted adopted -> {
                return adopt(adopted, tablet);
            }
            case LogRecord.Forget forget -> {
                return tablet.transactions().forget(forget);
            }
            case LogRecord.Reserve reserve -> {
                return JobRecords.reserve(reserve, tablet, quotaBytes());
            }
            case LogRecord.Decide decide -> {
                return JobRecords.decide(decide, tablet, quotaBytes(), writtenAtMillis);
            }
            case LogRecord.ForgetKeys forget -> tablet.keys().forgetThrough(forget.throughMillis());
            case LogRecord.Staged staged -> {
                return stage(staged, tablet);
            }
            case LogRecord.Unstaged unstaged -> {
                if (tablet.staged().remove(unstaged.batch())) {
                    garbage.addFile(unstaged.batch().listKey());
                    unstaged.files().forEach(garbage::addFile);
                }
            }
            case LogRecord.Seal _ -> {
                tablet.generations().seal();
                return new Outcome.Sealed(
                        tablet.definition().id(),
                        tablet.definition().tablets(),
                        tablet.generations().sealedThrough());
            }
            case LogRecord.MakeCut cut -> tablet.cut(cut, writtenAtMillis);
            case LogRecord.Placed placed -> tablet.place(placed);
            case LogRecord.Merged merged -> {
                if (merged.merge().to()
                        > tablet.cuts().lastBeside(merged.merge().from())) {
                    return outOfTurn("a merge across a cut", tablet);
                }
                if (!tablet.generations().merge(merged.merge().restore())) {
                    return outOfTurn("a merge", tablet);
                }
                ledger.commit(merged.upload());
            }
            case LogRecord.Published published -> {
                StagedCommit commit = published.commit();
                Outcome obstacle = commit == null ? null : refusalFor(commit, tablet);
                if (obstacle != null) {
                    return obstacle;
                }
                if (!tablet.publish(published, schemas)) {
                    return outOfTurn("a version", tablet);
                }
                if (commit != null) {
                    tablet.transactions().take(CommitAttempt.of(commit), commit.rows(), writtenAtMillis);
                    for (StagedBatch batch : commit.batches()) {
                        tablet.staged().commit(batch, writtenAtMillis, quotaBytes());
                        garbage.addFile(batch.listKey());
                    }
                }
                published.uploads().forEach(ledger::commit);
                published.obsolete().forEach(garbage::addFile);
            }
            case LogRecord.Retired retired -> tablet.generations().retire(retired.through());
            case LogRecord.Installed installed -> tablet.markInstalled(installed.schemas());
            case LogRecord.Drop _ -> {
                tablet.drop();
                names.remove(tablet.ref().table());
            }
        }
        return Outcome.DONE;
    }

    /** The version of a repeat is refused too, since an earlier one has its rows. */
    private @Nullable Outcome refusalFor(StagedCommit commit, Tablet home) {
        if (!commit.batches().stream().allMatch(home.staged()::has)) {
            return new Outcome.Refused(ErrorCode.BUSY, "a part of " + home + " was committed or removed meanwhile");
        }
        return home.transactions()
                .refusalFor(CommitAttempt.of(commit), quotaBytes(), home.formerSchemas())
                .map(outcome -> outcome instanceof Outcome.Refused ? outcome : outOfTurn("a commit", home))
                .orElse(null);
    }

    /** A second copy's upload is not committed, so its files are orphans. */
    private Outcome stage(LogRecord.Staged staged, Tablet home) {
        Optional<Outcome> settled = home.staged().settled(staged.batch(), home.formerSchemas());
        if (settled.isPresent()) {
            return settled.get();
        }
        if (home.staged().sizeBytes() >= quotaBytes()) {
            return new Outcome.Refused(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the node of " + home
                            + " has no room to remember more staged parts. Commit some, drop tables or add nodes");
        }
        home.staged().add(staged.batch());
        active.count(home, staged.batch().rows(), staged.batchBytes(), writtenAtMillis);
        ledger.commit(staged.upload());
        return Outcome.DONE;
    }

    private Outcome commit(LogRecord.Append small, int bytes, Tablet home, Runnable addRows) {
        var attempt = CommitAttempt.of(small);
        return home.transactions()
                .refusalFor(attempt, quotaBytes(), home.formerSchemas())
                .or(() -> home.formerSchemas().refusalFor(small.schemaId()).filter(_ -> small.rows() > 0))
                .orElseGet(() -> {
                    home.transactions().take(attempt, small.rows(), writtenAtMillis);
                    return store(small, bytes, home, addRows);
                });
    }

    /** Takes an append whose rows are in the log object, whichever way that is encoded. */
    Outcome append(LogRecord.Append append, ByteBuffer batch, Tablet tablet) {
        return append(
                append,
                batch.remaining(),
                tablet,
                () -> tablet.generations().add(append, batch, position, writtenAtMillis));
    }

    private Outcome append(LogRecord.Append append, int bytes, Tablet tablet, Runnable addRows) {
        if (append.commit()) {
            return commit(append, bytes, tablet, addRows);
        }
        if (append.posted()) {
            return tablet.keys()
                    .take(append, tablet, quotaBytes())
                    .orElseGet(() -> store(append, bytes, tablet, addRows));
        }
        return switch (tablet.streams().append(append, quotaBytes(), tablet.formerSchemas(), recent)) {
            case Streams.Refused refused -> refused.failure();
            case Streams.Duplicate duplicate -> new Outcome.Done(duplicate.unverified());
            case Streams.Fresh _ -> store(append, bytes, tablet, addRows);
        };
    }

    private Outcome adopt(LogRecord.Adopted writers, Tablet tablet) {
        if (writers.streams().stream()
                .anyMatch(stream ->
                        HashSpace.tabletOf(stream.name(), tablet.definition().tablets()) != tablet.index())) {
            return new Outcome.Refused(ErrorCode.BAD_REQUEST, "one of those streams does not belong to " + tablet);
        }
        if (!writers.streams().stream().allMatch(tablet.streams()::mayAdopt)
                || !writers.transactions().stream().allMatch(tablet.transactions()::mayAdopt)) {
            return new Outcome.Refused(
                    ErrorCode.STREAM_FENCED,
                    "a stream or a transaction of " + tablet.ref().table()
                            + " is in use, or further on than the source's. Stop its writers, drop the table, and restore it again");
        }
        if (tablet.writerBytes() >= quotaBytes()) {
            return new Outcome.Refused(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the node of " + tablet + " has no room for more streams. Drop tables or add nodes");
        }
        writers.streams().forEach(tablet.streams()::adopt);
        writers.transactions().forEach(tablet.transactions()::adopt);
        writers.keys().forEach(tablet.keys()::addIfNew);
        if (writers.committed() != null) {
            for (LogRecord.AdoptedBatch batch : writers.committed()) {
                Integer schemaId = batch.schemaId();
                boolean isKnown = schemaId != null
                        && schemaId >= 0
                        && schemaId < tablet.definition().schemas().size();
                tablet.staged()
                        .remember(new SavedTablet.CommittedBatch(
                                batch.place(), batch.hash(), writtenAtMillis, isKnown ? schemaId : null));
            }
        }
        return Outcome.DONE;
    }

    private Outcome store(LogRecord.Append append, int bytes, Tablet tablet, Runnable addRows) {
        if (append.rows() > 0) {
            addRows.run();
            rowsAdded += append.rows();
            active.count(tablet, append.rows(), bytes, writtenAtMillis);
        }
        return Outcome.DONE;
    }

    private long quotaBytes() {
        return state.quotaBytes();
    }

    private static Outcome outOfTurn(String what, Tablet tablet) {
        return new Outcome.Refused(ErrorCode.INTERNAL, what + " of " + tablet + " does not follow from the last one");
    }
}
