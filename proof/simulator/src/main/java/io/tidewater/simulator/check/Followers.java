package io.tidewater.simulator.check;

import io.tidewater.api.checkpoint.Position;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads each receipt since earlier ones of its table's name, and holds the result against the difference of their rows. */
final class Followers {
    private final World world;
    private final Archive archive;
    private final Map<TableName, List<Seen>> seen = new HashMap<>();

    private record Seen(Receipt receipt, long sequence, BitSet rows) {}

    Followers(World world, Archive archive) {
        this.world = world;
        this.archive = archive;
    }

    void follow(Receipt receipt, Metadata version) {
        long[] ids = archive.idsIn(version.files());
        var now = new Seen(receipt, version.sequence(), new BitSet());
        Arrays.stream(ids).forEach(id -> now.rows.set((int) id));
        List<Seen> earlier = seen.computeIfAbsent(receipt.table(), _ -> new ArrayList<>());
        earlier.add(now);
        // Itself, the last few, and ever fewer of those from long ago.
        for (int back = 1; back <= earlier.size(); back += 1 + back / 2) {
            compare(earlier.get(earlier.size() - back), now, version, ids);
        }
    }

    private void compare(Seen from, Seen to, Metadata version, long[] ids) {
        Receipt receipt = to.receipt;
        String read = "the read of " + receipt.position() + " since " + from.receipt.position();
        boolean leadsUp = from.receipt.tableId().equals(receipt.tableId()) && from.sequence <= to.sequence;
        long since;
        try {
            since = Position.sequenceOf(
                    from.receipt.position(), receipt.table(), receipt.tableId(), version.sequence(), 0);
        } catch (TidewaterException refusal) {
            world.coverage().count("a position was refused");
            failUnless(!leadsUp, read + " was refused: " + refusal.getMessage());
            return;
        }
        failUnless(leadsUp, read + " was not refused");
        var got = new BitSet();
        Arrays.stream(version.lineage().rowsAfter(since)).forEach(row -> got.set((int) ids[row]));
        var wanted = (BitSet) to.rows.clone();
        wanted.andNot(from.rows);
        failUnless(got.equals(wanted), read + " gave rows " + got + ", not " + wanted);
        if (version.cutsAFile(since)) {
            world.coverage().count("a position lay inside a compacted file");
        }
    }

    private void failUnless(boolean holds, String how) {
        if (!holds) {
            world.fail(Promise.ConsecutiveReadsHoldEveryRowOnce.broken(how));
        }
    }
}
