package io.tidewater.simulator.check;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.lake.stamp.Stamps;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Reads a table since the positions that were given out under its name. Those rows and the position's own must make it up. */
final class Positions {
    private final World world;
    private final Losses losses;
    private final Map<TableName, List<Given>> given = new HashMap<>();
    private final Set<String> versions = new HashSet<>();

    private record Given(Receipt receipt, long askedAtStep, long step, long[] ids) {}

    Positions(World world, Losses losses) {
        this.world = world;
        this.losses = losses;
    }

    /** Notes a receipt, and says whether it is the first of its version. */
    boolean given(Receipt receipt, long askedAtStep, Supplier<long[]> ids) {
        return versions.add(receipt.metadataLocation())
                && given.computeIfAbsent(receipt.table(), _ -> new ArrayList<>())
                        .add(new Given(receipt, askedAtStep, world.steps(), ids.get()));
    }

    /** The home's base table is this version, with these rows. It must take what the table of that id gave before that step. */
    void check(Tablet home, Metadata version, long[] ids, String tableId, long step) {
        TableDefinition table = home.definition();
        BaseTable base = home.home().base();
        Stamps stamps = version.allStamps();
        long[] all = Arrays.stream(ids).sorted().toArray();
        List<Given> earlier = given.getOrDefault(table.name(), List.of());
        // The last few, and ever fewer of those from long ago.
        for (int back = 1; back <= earlier.size(); back += 1 + back / 2) {
            Given from = earlier.get(earlier.size() - back);
            String read = "reading " + table.name() + " since " + from.receipt.position();
            long since;
            try {
                since = base.sequenceOf(table, from.receipt.position(), base.position(table));
            } catch (TidewaterException refusal) {
                boolean own = from.receipt.tableId().equals(tableId);
                world.coverage().count(own ? "an undone position was refused" : "another table's position was refused");
                if (own && from.step < step && !losses.touchedSince(tableId, from.askedAtStep)) {
                    world.fail(Promise.SinceGivesExactlyTheNewRows.broken(read + " failed: " + refusal.getMessage()));
                }
                continue;
            }
            long[] fresh =
                    stamps.after(since).stream().mapToLong(row -> ids[row]).toArray();
            if (!Arrays.equals(
                    all,
                    LongStream.concat(Arrays.stream(from.ids), Arrays.stream(fresh))
                            .sorted()
                            .toArray())) {
                world.fail(Promise.SinceGivesExactlyTheNewRows.broken(read + ", which held " + Arrays.toString(from.ids)
                        + ", gave " + Arrays.toString(fresh) + " of " + Arrays.toString(all)));
            }
        }
    }
}
