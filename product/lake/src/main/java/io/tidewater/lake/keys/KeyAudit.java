package io.tidewater.lake.keys;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.time.Futures;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.lake.deletes.HiddenRows;
import io.tidewater.lake.object.LakeStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.apache.iceberg.DataFile;

/** Checks rules K1 and K4 in one version of a table with a primary key, past the node's caches. Its methods block. Used once. */
public final class KeyAudit {

    /** Each file's keys are wanted twice in a row, and then in each sweep. */
    private static final long CACHE_BYTES = 64 << 20;

    private static final Budget MEMORY = Budget.of(MemoryUse.KEYS, 0);

    private final KeyColumns columns;
    private final Resolver.Resources resources;
    private final List<Resolver.Newer> standing = new ArrayList<>();

    public KeyAudit(LakeStore store, PrimaryKey key, Schema schema) {
        Executor threads = ForkJoinPool.commonPool();
        this.columns = new KeyColumns(key, key.columnsIn(schema));
        this.resources = new Resolver.Resources(new KeyCache(store, threads, CACHE_BYTES), MEMORY, threads);
    }

    /** Takes a whole data file. Fails as {@link ErrorCode#CORRUPT} unless its markers are just its standing rows that delete their key. */
    public void add(DataFile file, byte[] content, HiddenRows hidden) {
        BitSet rows = hidden.standingAmong(file.recordCount());
        var markers = (BitSet) resources
                .keys()
                .add(columns, LakeStore.keyIn(file.location()), file.recordCount(), content)
                .markers()
                .clone();
        markers.and(rows);
        if (!markers.equals(hidden.markers())) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, file.location() + " has other markers than its delete file hides");
        }
        standing.add(new Resolver.Newer(new KeyedFile(file, new KeyRange(null, null), 0), rows));
    }

    /** How many standing rows have a key for which another row stands too. There should be none. */
    public long countDoubles() {
        if (standing.isEmpty()) {
            return 0;
        }
        var resolver = new Resolver(
                resources, columns, KeyTable.Rule.LAST, standing, List.of(), _ -> Futures.completed(HiddenRows.NONE));
        return Futures.await(resolver.run()).superseded().values().stream()
                .mapToLong(BitSet::cardinality)
                .sum();
    }
}
