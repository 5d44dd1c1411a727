package io.tidewater.simulator.check;

import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Checks the tables that have a primary key. Such a table's rows have one order, which keeps each batch's and each writer's own, and puts
 * a write after all that were acknowledged before it was sent. Every read is what a plain map makes of a prefix of that order.
 */
public final class KeyedRows {

    private final World world;
    private final Ledger ledger;

    /** By table id, the longest order that a stored version has had. */
    private final Map<String, long[]> orders = new HashMap<>();

    KeyedRows(World world, Ledger ledger) {
        this.world = world;
        this.ledger = ledger;
    }

    /** The table's current version is this one. */
    void stored(TableDefinition table, Metadata version) {
        if (table.primaryKey() == null || ledger.losses().touchedSince(table.id(), 0)) {
            return;
        }
        long[] order = version.keys().order();
        long[] before = orders.getOrDefault(table.id(), new long[0]);
        if (!Arrays.equals(order, before)) {
            requirePrefix(before, order, "the store");
            requireInOrder(order, "the store");
            orders.put(table.id(), order);
        }
    }

    /** A restored table is going to resolve its rows in this order. */
    void restored(long[] order) {
        if (!ledger.losses().anySince(0)) {
            requireInOrder(order, "a restored table");
            world.coverage().count("a table with a key was restored");
        }
    }

    /** A reader has found these rows in the files and generations of a plan that has this version. */
    public void read(TableDefinition table, Metadata version, long[] ids) {
        PrimaryKey key = table.primaryKey();
        if (key == null || ledger.losses().touchedSince(table.id(), 0)) {
            return;
        }
        if (!ledger.mayBeDropped(table.id())) {
            requirePrefix(version.keys().order(), orders.getOrDefault(table.id(), new long[0]), "a read");
        }
        var map = new HashMap<Long, Long>();
        for (long step : version.keys().steps()) {
            if (step < 0) {
                map.remove(Rows.keyOf(~step), ~step);
            } else if (key.keepFirst()) {
                map.putIfAbsent(Rows.keyOf(step), step);
            } else {
                map.merge(
                        Rows.keyOf(step),
                        step,
                        (old, next) -> key.versionFieldId() != null && Rows.versionOf(next) < Rows.versionOf(old)
                                ? old
                                : next);
            }
        }
        List<Long> expected = map.values().stream()
                .filter(id -> !Rows.deletes(key, id))
                .sorted()
                .toList();
        List<Long> given = Arrays.stream(version.keys().shownAmong(key, ids))
                .sorted()
                .boxed()
                .toList();
        if (!given.equals(expected)) {
            world.fail(Promise.OneRowStandsForEachKey.broken(
                    "a read of " + table.name() + " gave the rows " + given + ", and not " + expected));
        }
        world.coverage().count("a table with a key was read");
    }

    private void requirePrefix(long[] earlier, long[] later, String holder) {
        if (earlier.length > later.length || !Arrays.equals(earlier, 0, earlier.length, later, 0, earlier.length)) {
            world.fail(Promise.KeyedRowsHaveOneOrder.broken(holder + " shows that " + Arrays.toString(later)
                    + " does not carry on from " + Arrays.toString(earlier)));
        }
    }

    private void requireInOrder(long[] order, String holder) {
        var seen = new HashSet<Batch>();
        Batch lastSent = null;
        for (int i = 0; i < order.length; i++) {
            Batch batch = ledger.batchOf(order[i]);
            if (order[i] != batch.firstId()) {
                require(i > 0 && order[i - 1] == order[i] - 1, holder + " has the rows of " + batch + " out of order");
                continue;
            }
            require(
                    batch.previous == null || seen.contains(batch.previous),
                    holder + " has " + batch + " before " + batch.previous);
            require(
                    lastSent == null || batch.acknowledgedAt >= lastSent.sentAt,
                    holder + " has " + batch + " after " + lastSent + ", which was sent once it was acknowledged");
            lastSent = lastSent == null || batch.sentAt > lastSent.sentAt ? batch : lastSent;
            seen.add(batch);
        }
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            world.fail(Promise.KeyedRowsHaveOneOrder.broken(otherwise));
        }
    }
}
