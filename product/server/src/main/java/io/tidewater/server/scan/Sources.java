package io.tidewater.server.scan;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.pack.GenerationReader;
import java.util.List;

/**
 * Where a scan's rows lie: in the base table, in merged files that it does not hold yet, and in generations.
 *
 * @param pin the id of the base table's version, as in a pinned name
 * @param since the sequence above which rows are wanted, which is 0 unless only a receipt is read
 */
record Sources(
        TableDefinition table,
        BaseTable base,
        String pin,
        List<DataFile> merged,
        List<Generation> generations,
        long since) {
    /** Packed rows that a scan fetches ahead. */
    static final long HELD_BYTES = 32 << 20;

    /** What the generations take while the scan holds them: their logged rows, and the packed ones fetched ahead. */
    long heldBytes() {
        long logged = generations.stream()
                .flatMap(generation -> generation.logged().stream())
                .mapToLong(Generation.LoggedRows::sizeBytes)
                .sum();
        var packed = generations.stream().mapToLong(Sources::packedBytes).summaryStatistics();
        return logged + Math.min(packed.getSum(), Math.max(HELD_BYTES, packed.getMax()));
    }

    static long packedBytes(Generation generation) {
        return GenerationReader.rangesOf(List.of(generation)).stream()
                .mapToLong(Generation.PackRange::length)
                .sum();
    }
}
