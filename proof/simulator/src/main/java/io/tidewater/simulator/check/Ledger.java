package io.tidewater.simulator.check;

import static io.tidewater.simulator.check.Batch.MOST_ROWS;
import static io.tidewater.simulator.check.Batch.NEVER;

import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.WriterTokens;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What every client has sent and been told. Each set of rows that anyone sees is held against it. It knows nothing of
 * how the server works, and orders events by the world's step count. Removed rows count as held: {@link Removals} judges those.
 */
public final class Ledger {
    private final World world;
    private final Losses losses;
    private final JobRuns jobs;
    private final Commits commits;
    private final Positions positions;
    private final Removals removals;
    private final KeyedRows keyed;
    private final List<Batch> batches = new ArrayList<>();
    private final List<Session> sessions = new ArrayList<>();
    private final Map<String, List<Batch>> batchesByTable = new HashMap<>();
    private final Set<String> condemned = new HashSet<>();
    private final Set<String> givenUp = new HashSet<>();

    public Ledger(World world) {
        this.world = world;
        this.jobs = new JobRuns(world, this);
        this.losses = new Losses(world);
        this.commits = new Commits(world, this);
        this.positions = new Positions(world, losses);
        this.removals = new Removals(world, this);
        this.keyed = new KeyedRows(world, this);
    }

    public Removals removals() {
        return removals;
    }

    public KeyedRows keyed() {
        return keyed;
    }

    Batch batchOf(long rowId) {
        return batches.get((int) (rowId / MOST_ROWS));
    }

    Positions positions() {
        return positions;
    }

    public Commits commits() {
        return commits;
    }

    public JobRuns jobs() {
        return jobs;
    }

    public Losses losses() {
        return losses;
    }

    /** Somebody is about to drop the table, so from now on it may be gone. */
    public void condemn(String tableId) {
        condemned.add(tableId);
    }

    /** An accepted loss has taken the table. If its creation is repeated, it is judged like any other that lost all its rows. */
    void giveUp(String tableId, long firstLostStep) {
        givenUp.add(tableId);
        left(tableId, new long[0], firstLostStep, (_, _) -> true);
    }

    public boolean mayHaveDroppedAny() {
        return !condemned.isEmpty();
    }

    public boolean mayBeDropped(String tableId) {
        return condemned.contains(tableId) || givenUp.contains(tableId);
    }

    public Session opened(TableDefinition table, long began, StreamState stream) {
        var session = new Session(table, began, stream);
        sessions.add(session);
        checkOffset(session);
        return session;
    }

    public Batch send(Session session, int rows, boolean savesCursor) {
        var batch = new Batch(batches.size(), rows, savesCursor, session, session.last, world.steps());
        session.last = rows > 0 ? batch : session.last;
        batches.add(batch);
        batchesOf(session.tableId).add(batch);
        return batch;
    }

    /** The rows of a post, which no offset counts. */
    public Batch post(TableDefinition table, String key, int rows) {
        return send(Session.ofTransaction(table, world.steps(), "of post " + key), rows, false);
    }

    public void acknowledged(Batch batch) {
        batch.acknowledgedAt = world.steps();
        if (batch.isLost() || batch.isSurelyStored()) {
            return;
        }
        if (!mayBeDropped(batch.session.tableId)) {
            world.fail(Promise.AcknowledgedRowsAppearOnce.broken(batch + " was acknowledged, but is not stored"));
        } else if (losses.touchedSince(batch.session.tableId, batch.session.began)) {
            // Its tablet had yet to hear of a drop. The loss may have brought the table back, with or without it.
            batch.acknowledgedAt = NEVER;
        }
    }

    /** The rows that the store would give a node that started now. */
    void stored(Tablet home, long[] ids, Metadata version) {
        String tableId = home.definition().id();
        givenUp.remove(tableId);
        BitSet held = batchesIn(tableId, ids, "the store");
        requireNoneLost(held, "the store");
        held.stream().mapToObj(batches::get).forEach(batch -> batch.storedAt = Math.min(batch.storedAt, world.steps()));
        require(Promise.AcknowledgedRowsAppearOnce, tableId, held, batch -> batch.storedAt != NEVER, "the store");
        commits.check(home, tableId, held, NEVER, "the store");
        removals.stored(home.definition(), version.removedIds(), held);
        keyed.stored(home.definition(), version);
    }

    /**
     * A loss has been accepted, and the table is left with these rows.
     *
     * @param firstLostStep when the first of the lost objects was stored
     * @param mayGo whether the operator was warned that rows of this tablet, stored at this step, might go
     */
    void left(String tableId, long[] ids, long firstLostStep, BiPredicate<Integer, Long> mayGo) {
        var held = new BitSet();
        Arrays.stream(ids).forEach(id -> held.set((int) (id / MOST_ROWS)));
        for (Batch batch : batchesOf(tableId)) {
            // The base table may have lost a version, whose rows the tablets still hold.
            batch.readFromBaseAt = NEVER;
            if (batch.rows == 0) {
                // The home's loss undoes a drop. Another tablet that had heard of it comes back without streams.
                boolean mayBeGone = batch.acknowledgedAt >= firstLostStep
                        || (batch.session.tablet != 0 && condemned.contains(tableId));
                batch.lostAt = mayBeGone ? world.steps() : batch.lostAt;
            } else if (batch.storedAt == NEVER) {
                // If it was acknowledged, that was after a drop which the loss has undone.
                batch.acknowledgedAt = NEVER;
            } else if (batch.isSurelyStored() && !held.get(batch.number)) {
                if (!mayBeDropped(tableId) && !mayGo.test(batch.session.tablet, batch.storedAt)) {
                    world.fail(
                            Promise.AcknowledgedRowsAppearOnce.broken("accept-loss gave up " + batch + " unannounced"));
                }
                world.coverage().count("a batch was given up");
                batch.lostAt = world.steps();
            }
        }
    }

    /** The rows that a successful scan gave. One that spans an accepted loss may also hold rows that were given up. */
    public void scanned(String tableId, long began, long[] ids) {
        BitSet held = losses.touchedSince(tableId, began)
                ? batchesIn(tableId, ids, "a scan across a loss")
                : readBy("a scan", tableId, ids);
        require(Promise.AcknowledgedRowsAppearOnce, tableId, held, batch -> batch.acknowledgedAt < began, "a scan");
        require(Promise.ReadsNeverGoBack, tableId, held, batch -> batch.readAt < began, "a scan");
    }

    /** The rows of a version of the base table, which was asked for at the step {@code began}. */
    public void scannedBase(String tableId, long began, long[] ids) {
        if (losses.touchedSince(tableId, began)) {
            batchesIn(tableId, ids, "the base table across a loss");
            return;
        }
        BitSet held = readBy("the base table", tableId, ids);
        require(Promise.ReadsNeverGoBack, tableId, held, batch -> batch.readFromBaseAt < began, "the base table");
        held.stream()
                .mapToObj(batches::get)
                .forEach(batch -> batch.readFromBaseAt = Math.min(batch.readFromBaseAt, world.steps()));
    }

    /** The rows of a receipt, for a checkpoint that began at the step {@code began} and had its ticket by {@code sealed}. */
    public void checkpointed(String tableId, long began, long sealed, long[] ids) {
        BitSet held = batchesIn(tableId, ids, "a receipt");
        for (Batch batch : batchesOf(tableId)) {
            if (batch.rows > 0 && batch.acknowledgedAt < began && batch.lostAt > sealed && !held.get(batch.number)) {
                world.fail(Promise.CheckpointCoversEarlierWrites.broken("a receipt lacks " + batch));
            }
        }
        scannedBase(tableId, began, ids);
    }

    /** The rows of a table that was restored from a backup which began at the step {@code began}. Gives their batches. */
    BitSet restored(String tableId, long began, long[] ids) {
        BitSet held = batchesIn(tableId, ids, "a restored table");
        require(Promise.RestoresAreExact, tableId, held, batch -> batch.acknowledgedAt < began, "a restored table");
        return held;
    }

    /** The id that the next row to be sent will have. */
    public long nextRowId() {
        return (long) batches.size() * MOST_ROWS;
    }

    /** The id of the table that this row was sent to. */
    public String tableOf(long rowId) {
        return batches.get((int) (rowId / MOST_ROWS)).session.tableId;
    }

    /** Earlier tokens are fenced for good, so what each open said must still be true at the end. */
    public void checkOffsets() {
        sessions.forEach(this::checkOffset);
    }

    private void checkOffset(Session session) {
        if (mayBeDropped(session.tableId)
                || losses.touchedSince(session.tableId, session.began)
                || !losses.isSound(session.table, session.opened.name())) {
            return;
        }
        List<Batch> earlier = batchesOf(session.tableId).stream()
                .filter(batch -> batch.session.precedes(session))
                .sorted(Comparator.comparingLong(batch -> WriterTokens.counterIn(batch.session.opened.token())))
                .toList();
        long rows = 0;
        var cursors = new ArrayList<@Nullable String>();
        cursors.add(null);
        for (Batch batch : earlier) {
            rows += batch.isSurelyStored() ? batch.rows : 0;
            if (batch.savesCursor && batch.isSurelyStored()) {
                cursors.clear();
                cursors.add(batch.cursor());
            } else if (batch.rows == 0 && (batch.previous == null || batch.previous.isSurelyStored())) {
                cursors.add(batch.cursor());
            }
        }
        if (rows != session.opened.nextOffset() || !cursors.contains(session.opened.cursor())) {
            world.fail(Promise.OffsetsAreExact.broken("earlier writers stored " + rows + " rows, ending with one of "
                    + cursors + ", yet " + session + " opened as " + session.opened));
        }
    }

    private BitSet readBy(String reader, String tableId, long[] ids) {
        BitSet held = batchesIn(tableId, ids, reader);
        requireNoneLost(held, reader);
        held.stream().mapToObj(batches::get).forEach(batch -> {
            batch.readAt = Math.min(batch.readAt, world.steps());
            if (batch.storedAt == NEVER && !mayBeDropped(tableId)) {
                world.fail(Promise.ReadsNeverGoBack.broken(reader + " holds " + batch + ", which is not stored"));
            }
        });
        return held;
    }

    private void requireNoneLost(BitSet held, String holder) {
        held.stream()
                .mapToObj(batches::get)
                .filter(batch -> batch.isLost() && !mayBeDropped(batch.session.tableId))
                .forEach(batch -> world.fail(
                        Promise.LostClaimCommitsNothing.broken(holder + " holds " + batch + ", which was given up")));
    }

    /** The numbers of the batches that these rows make up, each of which must be there whole and once. */
    private BitSet batchesIn(String tableId, long[] ids, String holder) {
        var rows = new BitSet();
        var held = new BitSet();
        for (long id : ids) {
            Batch batch = id >= 0 && id / MOST_ROWS < batches.size() ? batches.get((int) (id / MOST_ROWS)) : null;
            if (batch == null || id % MOST_ROWS >= batch.rows || !batch.session.tableId.equals(tableId)) {
                world.fail(Promise.NoInventedRows.broken(holder + " holds row " + id + " for table " + tableId));
            } else if (rows.get((int) id)) {
                world.fail(Promise.AcknowledgedRowsAppearOnce.broken(holder + " holds a row of " + batch + " twice"));
            } else {
                rows.set((int) id);
                held.set(batch.number);
            }
        }
        held.stream().mapToObj(batches::get).forEach(batch -> {
            Promise atomic = batch.session.transaction ? Promise.CommitsAreAtomic : Promise.BatchesAreAtomic;
            if (rows.nextClearBit((int) batch.firstId()) < batch.firstId() + batch.rows) {
                world.fail(atomic.broken(holder + " holds only a part of " + batch));
            } else if (batch.previous != null && !batch.previous.isLost() && !held.get(batch.previous.number)) {
                world.fail(atomic.broken(holder + " holds " + batch + " but not the one before it"));
            }
        });
        return held;
    }

    private void require(Promise promise, String tableId, BitSet held, Predicate<Batch> due, String holder) {
        for (Batch batch : batchesOf(tableId)) {
            if (batch.rows > 0 && !batch.isLost() && due.test(batch) && !held.get(batch.number)) {
                world.fail(promise.broken(holder + " lacks " + batch));
            }
        }
    }

    List<Batch> batchesOf(String tableId) {
        return batchesByTable.computeIfAbsent(tableId, _ -> new ArrayList<>());
    }
}
