package io.tidewater.core.manifest;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.record.Keeping;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A tablet in a snapshot.
 *
 * @param schemas indexes into the snapshot's schemas, since thousands of tables may share one
 */
record SavedTablet(
        TableName table,
        String tableId,
        int index,
        int tablets,
        List<Integer> schemas,
        List<String> partitionBy,
        @Nullable Integer folderSalt,
        boolean autoColumns,
        int autoColumnsVersion,
        @Nullable Home home,
        @Nullable Keeping keeping,
        List<Streams.Entry> streams,
        List<FormerWriters.FormerWriter> formerWriters,
        long lastToken,
        long retiredThrough,
        List<Merge> merges,
        List<Generation> generations,
        long openGeneration,
        long lastWriteMillis) {
    static SavedTablet of(Tablet tablet, Map<Schema, Integer> schemaIndexes) {
        TableDefinition table = tablet.definition();
        Generations rows = tablet.generations();
        List<Integer> schemas = table.schemas().stream()
                .map(schema -> schemaIndexes.computeIfAbsent(schema, _ -> schemaIndexes.size()))
                .toList();
        return new SavedTablet(
                table.name(),
                table.id(),
                tablet.index(),
                table.tablets(),
                schemas,
                table.partitionBy(),
                table.folderSalt(),
                table.autoColumns(),
                table.autoColumnsVersion(),
                tablet.isHome() ? tablet.home() : null,
                tablet.keeping().version() == 0 ? null : tablet.keeping(),
                tablet.streams().entries(),
                tablet.streams().formerWriters(),
                tablet.streams().lastToken(),
                rows.retiredThrough(),
                List.copyOf(rows.merges()),
                rows.unmerged(),
                rows.open(),
                tablet.lastWriteMillis());
    }

    SavedTablet withoutRows() {
        return new SavedTablet(
                table,
                tableId,
                index,
                tablets,
                schemas,
                partitionBy,
                folderSalt,
                autoColumns,
                autoColumnsVersion,
                home,
                keeping,
                streams,
                formerWriters,
                lastToken,
                retiredThrough,
                merges,
                generations.stream().map(Generation::withoutRows).toList(),
                openGeneration,
                lastWriteMillis);
    }

    Tablet restore(List<Schema> allSchemas, Holdings holdings) {
        var definition = new TableDefinition(
                table,
                tableId,
                tablets,
                schemas.stream().map(allSchemas::get).toList(),
                partitionBy,
                folderSalt,
                autoColumns,
                autoColumnsVersion);
        return new Tablet(
                        definition,
                        index,
                        new Streams(streams, formerWriters, lastToken),
                        new Generations(holdings, retiredThrough, merges, generations, openGeneration),
                        home)
                .writtenAt(lastWriteMillis)
                .restoring(keeping);
    }
}
