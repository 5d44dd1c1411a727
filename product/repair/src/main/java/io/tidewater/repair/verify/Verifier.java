package io.tidewater.repair.verify;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.repair.copy.Runs;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Audits a cluster's bucket while no node runs. It only reads. */
public final class Verifier {
    private static final int SHARDS_AT_ONCE = 4;

    private Verifier() {}

    /**
     * Blocks, and tells {@code progress} of each stage. Damage is reported in the findings. A store that does not answer
     * is an exception, and so is one without a readable cluster object, since all else is found through that.
     */
    public static Findings verify(ObjectStore store, Consumer<String> progress) {
        int roots = await(ClusterFile.open(store)).roots();
        List<ShardId> firstShards = new ShardMap(roots).shards();
        var faults = new Faults();

        progress.accept("listing the bucket");
        var inventory = new Inventory(store, firstShards);

        for (String key : await(new Runs(store, Runs.OF_A_RESTORE).keys())) {
            if (await(store.find(key)).filter(Envelope::isDamaged).isPresent()) {
                faults.note("object " + key + " is damaged. It only records a past restore, so delete it", false);
            }
        }

        progress.accept("replaying logs");
        List<ShardState> manifests = new LogCheck(store, roots, inventory, faults).run(firstShards);

        manifests.forEach(state -> state.ledger().epochs().forEach(inventory::disown));

        progress.accept("reading packs");
        faults.checkEach(manifests, SHARDS_AT_ONCE, state -> new PackCheck(store, inventory, faults).run(state));

        progress.accept("reading base tables");
        var tables = new TableCheck(store, manifests, inventory, faults);
        tables.run();

        inventory.endangered().forEach(key -> faults.add("object %s is in use, but is due to be deleted", key));
        List<String> found = faults.list();
        // An idle node empties trash without writing to a log.
        boolean changed = Stream.of(Keys.SHARDS, Keys.TRASH)
                .anyMatch(folder -> !Set.copyOf(await(store.list(folder))).equals(inventory.under(folder)));
        boolean certain = !faults.mayHideReferences() && !changed;
        List<String> unknown = certain ? inventory.strays() : List.of();
        boolean repaired = manifests.stream().anyMatch(Reconciler::wasRepaired);
        return new Findings(
                found.isEmpty(),
                changed,
                found,
                inventory.size(),
                manifests.size(),
                tables.tables.intValue(),
                tables.baseRows.sum(),
                tables.unpublishedRows.sum(),
                inventory.trash(),
                certain ? inventory.orphans() : List.of(),
                repaired ? List.of() : unknown,
                repaired ? unknown : List.of());
    }
}
