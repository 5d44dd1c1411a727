package io.tidewater.core.shard.state;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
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
        @Nullable Home home,
        List<Streams.Entry> streams,
        List<FormerWriters.FormerWriter> formerWriters,
        long lastToken,
        long retiredThrough,
        List<Merge> merges,
        List<Generation> generations,
        long openGeneration,
        @Nullable Long ticketBase) {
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
                tablet.isHome() ? tablet.home() : null,
                tablet.streams().entries(),
                tablet.streams().formerWriters(),
                tablet.streams().lastToken(),
                rows.retiredThrough(),
                List.copyOf(rows.merges()),
                rows.unmerged(),
                rows.open(),
                tablet.numbering().equals(GenerationNumbering.FIRST)
                        ? null
                        : tablet.numbering().base());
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
                home,
                streams,
                formerWriters,
                lastToken,
                retiredThrough,
                merges,
                generations.stream().map(Generation::withoutRows).toList(),
                openGeneration,
                ticketBase);
    }

    Tablet restore(List<Schema> allSchemas, PackReferences holdings) {
        var definition = new TableDefinition(
                table, tableId, tablets, schemas.stream().map(allSchemas::get).toList(), partitionBy, folderSalt);
        var tablet = new Tablet(
                definition,
                index,
                new Streams(streams, formerWriters, lastToken),
                new Generations(holdings, retiredThrough, merges, generations, openGeneration),
                home);
        if (ticketBase != null) {
            tablet.renumber(new GenerationNumbering(ticketBase));
        }
        return tablet;
    }
}
