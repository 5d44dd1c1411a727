package io.tidewater.simulator.check;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletes and replacements that clients have asked for. Every removed row must be due to one, and each must remove what it promises. */
public final class Removals {
    private final World world;
    private final Ledger ledger;
    private final Map<TableName, List<Asked>> asked = new HashMap<>();
    private final Map<String, BitSet> removed = new HashMap<>();

    /** One delete or replacement. */
    public final class Asked {
        private final LongPredicate matches;
        private final @Nullable Batch commit;
        private final long began = world.steps();

        /** Rows that are stored after this step are safe from it. */
        private long fixedAt = Batch.NEVER;

        private Asked(LongPredicate matches, @Nullable Batch commit) {
            this.matches = matches;
            this.commit = commit;
        }

        /** The delete's first call has been answered. */
        public void begun() {
            fixedAt = world.steps();
        }

        /** The delete has succeeded, and says that it removed so many rows. */
        public void finished(String tableId, long rows) {
            if (!ledger.losses().touchedSince(tableId, began) && !ledger.mayBeDropped(tableId)) {
                BitSet gone = removed.getOrDefault(tableId, new BitSet());
                requireGone(Promise.DeletesRemoveEarlierRows, tableId, gone);
                long[] own = gone.stream().filter(this::mayTake).asLongStream().toArray();
                long onlyOwn = Arrays.stream(own)
                        .filter(id -> takersOf(id).count() == 1)
                        .count();
                if (rows < onlyOwn || rows > own.length) {
                    world.fail(Promise.DeletesRemoveEarlierRows.broken(
                            "a delete counted " + rows + " rows, and removed from " + onlyOwn + " to " + own.length));
                }
            }
        }

        private boolean mayTake(long id) {
            Batch batch = ledger.batchOf(id);
            return matches.test(id)
                    && (commit == null
                            ? batch.storedAt <= fixedAt
                            : commit.storedAt != Batch.NEVER
                                    && !batch.equals(commit)
                                    && batch.storedAt <= commit.storedAt);
        }

        private void requireGone(Promise promise, String tableId, BitSet gone) {
            for (Batch batch : ledger.batchesOf(tableId)) {
                if (batch.acknowledgedAt < began && !batch.isLost()) {
                    LongStream.range(batch.firstId(), batch.firstId() + batch.rows)
                            .filter(id -> matches.test(id) && !gone.get((int) id))
                            .forEach(
                                    id -> world.fail(promise.broken("row " + id + " of " + batch + " is still there")));
                }
            }
        }
    }

    Removals(World world, Ledger ledger) {
        this.world = world;
        this.ledger = ledger;
    }

    /** A client is about to begin a delete, or with a {@code commit} to send that as a replacement. */
    public Asked ask(TableName table, LongPredicate matches, @Nullable Batch commit) {
        var removal = new Asked(matches, commit);
        asked.computeIfAbsent(table, _ -> new ArrayList<>()).add(removal);
        return removal;
    }

    /** The store's state has removed these rows, and holds these batches. */
    void stored(TableDefinition table, LongStream ids, BitSet held) {
        BitSet before = removed.getOrDefault(table.id(), new BitSet());
        var gone = new BitSet();
        ids.forEach(id -> gone.set((int) id));
        removed.put(table.id(), gone);
        gone.stream().filter(id -> !before.get(id)).forEach(id -> {
            world.coverage().count("a row was removed");
            if (takersOf(id).findAny().isEmpty()) {
                world.fail(
                        Promise.OnlyAskedRowsAreRemoved.broken("row " + id + " of " + ledger.batchOf(id) + " is gone"));
            }
        });
        for (Asked each : asked.getOrDefault(table.name(), List.of())) {
            if (each.commit != null
                    && held.get(each.commit.number)
                    && !ledger.losses().touchedSince(table.id(), each.began)) {
                each.requireGone(Promise.ReplacesAreAtomic, table.id(), gone);
            }
        }
    }

    private Stream<Asked> takersOf(long id) {
        return asked.getOrDefault(ledger.batchOf(id).session.table, List.of()).stream()
                .filter(each -> each.mayTake(id));
    }
}
