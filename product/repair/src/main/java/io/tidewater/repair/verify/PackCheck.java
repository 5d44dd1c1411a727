package io.tidewater.repair.verify;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.table.Generation;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.merge.PartitionedBlocks;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts one shard's unmerged rows. It goes pack by pack, since a read for each range would be thousands more. */
final class PackCheck {
    /** A pack may take hundreds of megabytes. */
    private static final int PACKS_AT_ONCE = 2;

    private record Tally(Tablet tablet, Generation generation, AtomicLong rows) {}

    private record Piece(Tally tally, Generation.PackRange range) {}

    private final ObjectStore store;
    private final Inventory inventory;
    private final Faults faults;
    private final BlockCodec codec = new PartitionedBlocks(new PartitionSpecs());
    private final Map<String, List<Piece>> piecesByPack = new HashMap<>();
    private final Set<String> soundPacks = ConcurrentHashMap.newKeySet();

    PackCheck(ObjectStore store, Inventory inventory, Faults faults) {
        this.store = store;
        this.inventory = inventory;
        this.faults = faults;
    }

    void run(ShardState state) {
        var tallies = new ArrayList<Tally>();
        for (Tablet tablet : state.tablets()) {
            for (Generation generation : tablet.generations().unmerged()) {
                tallies.add(begin(tablet, generation));
            }
        }
        faults.checkEach(state.packReferences().packs(), PACKS_AT_ONCE, this::count);
        tallies.forEach(this::compare);
    }

    private Tally begin(Tablet tablet, Generation generation) {
        var tally = new Tally(tablet, generation, new AtomicLong());
        for (Generation.LoggedRows logged : generation.logged()) {
            var schema = tablet.definition().schemas().get(logged.schemaId());
            faults.read("a logged batch of " + tablet, () -> BatchCodec.validate(schema, logged.batch()))
                    .ifPresent(tally.rows::addAndGet);
        }
        for (Generation.PackRange range : generation.packed()) {
            piecesByPack.computeIfAbsent(range.key(), _ -> new ArrayList<>()).add(new Piece(tally, range));
        }
        return tally;
    }

    private void count(Snapshot.Pack pack) {
        inventory.use(pack.key());
        byte[] bytes = await(store.get(pack.key()));
        if (bytes.length != pack.sizeBytes()) {
            faults.add("object %s has %d bytes, but is listed with %d", pack.key(), bytes.length, pack.sizeBytes());
            return;
        }
        // Blocks that no generation uses any more are checked too, since they show damage to the store.
        var _ = new CheckedRange(pack.key(), bytes);
        for (Piece piece : piecesByPack.getOrDefault(pack.key(), List.of())) {
            int start = (int) piece.range.offset();
            var range = new CheckedRange(pack.key(), Arrays.copyOfRange(bytes, start, start + piece.range.length()));
            piece.tally.rows.addAndGet(UnmergedRows.count(piece.tally.tablet.definition(), pack.key(), range, codec));
        }
        soundPacks.add(pack.key());
    }

    /** A damaged pack has been named once, and need not be again for each of its generations. */
    private void compare(Tally tally) {
        Generation generation = tally.generation;
        if (tally.rows.get() != generation.rows()
                && generation.packed().stream().allMatch(range -> soundPacks.contains(range.key()))) {
            faults.add(
                    "generation %d of %s has %d rows, but is listed with %d",
                    generation.number(), tally.tablet, tally.rows.get(), generation.rows());
        }
    }
}
